# Bug 133: after a checkpoint, the status gave too low a count of a partner's deeds

## How it showed
A reader of the documents found it as an exception with no bug behind it. A nation was away for over a week, and a partner had given nothing in the last one.
The status then showed that partner's log as caught up, with an old number for its last deed, until it gave again.

## Cause
The number came only from deeds that were read, and the checkpoint had skipped them.

## Fix
A giver says once a day which was the last deed that it published. Nobody countersigns that, so only the status uses it, and no borrower's wait does.

The same reader doubted that a skipped deed may stay `in_transit` until it is forgotten. That is the true answer: its receiver never had it, and its hour is over, so no quota is missing.
`TestANationThatReturnsFromACheckpointKnowsAllThatOneWhoStayedDoes` holds that a deed is in transit exactly if its receiver lacks it.

## Tests
`TestAPartnerThatSkipsToACheckpointKnowsHowManyDeedsWereGiven`.

## Cost
One notice a day, and a new version of the ledger. A liar can raise its own count in partners' status.

## Review
Read. A borrower waits only for deeds to itself, so the count that it goes by can't hold it up. What a thief of the giver's key said stays in the status until the giver's next daily notice, and one that has never given sends none.
The test fails without the fix. The snapshot's test now also compares the count, which is stricter. It was not tried with real processes.
