# 627: a simulated return never reached its lender

**Found by** seed 730051605 at commit 5803657b, the only one of about 15,000 new seeds that failed. It was not seen on real processes.

**How it showed.** Among four nations, nation 0 was debited for deed 0/1/5 at 18.6 s. By 283 s nation 1 had not been credited.

**Cause,** from a trace of each witness's answers. The deed needed two of three witnesses.

| witness | answered |
|---|---|
| 1 | It signed at once. |
| 2 | It kept an earmark of nation 3's on that hour until 79 s, since the link from 3 to 2 was cut and the release couldn't come. |
| 3 | It was out of the giver's reach until 73 s. |

So a third nation held the deed up for a minute, while both parties and a quorum could talk. By then witnesses had voted to revoke nation 0, and signed nothing for it, which is [bug 129](bug-129-deeds-that-nobody-signs.md).
The auditor excused an earmark only if its holder was cut off from the giver as it ordered.

**A wrong guess** was that the deed's hour had passed. Witnesses do sign for past hours.

**Fix.** No earmark begins any more ([bug 584](bug-584-a-grant-on-a-promise.md), which has the cost).

**Test.** `TestNoThirdNationCanHoldUpADeed`, and `EARMARKS` in `spec/loans.pml`. They replace the pinned seed, to which any change of rule gave another run.
