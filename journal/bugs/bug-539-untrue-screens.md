# 539: the console states what it can't know

**Found by** a model that used the console in Chromium while replicas were paused and killed.

**Cause.** Pages began with empty lists, and kept their last answer when the question changed. So no answer looked like "none", or like the answer to the new question.

**Fix.** A change of the question drops the old answer, and a page without an answer says that it can't tell. Links, ages and counts of stations read as not known once the replica is silent.
A search shows its error, and a failed cancellation shows at once, until the order is cancelled. A failed poll is repeated within 2 s, so its alarm clears.
A station that is out of reach is not counted as in contact. The count of asks says that it is one replica's, in `boreal status` too.
Digits in a text box are text, a typed place is not rounded, the desk scrolls on a low screen, and "Not ready" is red. None of this has a cost.

**Test.** `TestNoPageStatesWhatItsReplicaHasNotSaid`. It leaves out the station's count, the quicker poll, the label of asks, the scrolling and the colour.
