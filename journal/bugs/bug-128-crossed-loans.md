# Bug 128: an order was refused for quota that its nation had only just lent

## How it showed
The check of promises, with no fault. Nation 1 borrows a block of nation 2's, which a moment later orders some of those seconds and some of nation 1's.
In the scenario `crossed-loans`, 26 of 36 such orders were refused for good, and none if they came a second later.

## Cause
A lender that gives too little is asked again if a deed to it is in transit. That was judged once its own loan had come, a round trip after its answer.
By then our deed had arrived, so the lender seemed to have withheld what it did not yet have.

## Fix
A round notes which deeds the lender had when the ask was planned (`lending.Before`). Any other deed to it is a reason to ask again.
A lender has six answers, and a near one could use them up while far witnesses countersign. So the last waits for the deeds in transit, for up to a second.

## Tests
`TestALenderIsAskedAgainIfOurLoanCrossedItsAnswer`, `TestALendersLastAnswerWaitsForOurLoanToReachIt`, and the scenario.

## Cost
An ask more where loans cross. A lender that gives too little, and never says that a deed has arrived, holds a round up for a second more.

## Review
`crossed-loans` held with real processes, and each test fails without its half of the fix. A lender that never owns to a deed still has only six answers.
The two changed tests only follow a new signature, and are as strict. No test covers the wait itself in `node`, only which deeds it is for.
