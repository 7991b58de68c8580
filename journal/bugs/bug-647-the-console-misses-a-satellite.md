# 647: an open console doesn't learn of an added satellite

**Found by** a model that tested the clients, 4 runs of 4 in Chromium. It showed another satellite's timeline, and an alarm spoke of "the other -1 satellites".

**Cause.** Only three pages read the fleet again.

**Fix.** Every page does, each 5 s, which is its cost. [Bug 539](bug-539-untrue-screens.md) ended the other satellite's timeline.

**Test.** `TestNoPageStatesWhatItsReplicaHasNotSaid/an_added_satellite`.
