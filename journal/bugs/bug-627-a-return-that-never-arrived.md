# 627: a simulated return never reached its lender

**Open.** **Found by** seed 730051605, the only one of about 15,000 new seeds that failed. It was not seen on real processes.

**How it shows.** Nation 0 is debited for deed 0/1/5 at 19.5 s, while its link with nation 3 is cut one way and the link of 3 and 1 flaps. By 283 s nation 1 has not been credited, which breaks `transfers_are_whole`.

**Cause.** Not confirmed. Our guess is that an earmark for nation 3 barred the deed until its hour had passed. That would be bug 129, in a form that the auditor doesn't excuse.
The seed passes on `a16cec8c`, which says little, since any change of rule gives a seed another run.

**Test.** `TestAReturnArrivesAfterLinksThatFailedOneWay` is expected to fail.
