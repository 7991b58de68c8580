# 700: borrowed seconds that were given away went to and fro

**Found by** a model that tried to break the fixes before their release, 2 runs of 2. The fix of bugs 568 to 571 had brought it.

**Cause.** A gift's seconds were added to what its receiver owns, and taken only from its giver. So their lender owned them too, and each returned them to the other.

**Fix.** They are taken from every nation but the receiver. It costs nothing.

**Test.** `TestBorrowedSecondsThatAreGivenAwayStayWithTheirReceiver`.
