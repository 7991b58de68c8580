# Bug 253: the retry of a gift that had long arrived said `in_transit` again

## How it showed
A tester of the clients sent one gift again and again, with a retention of a day. It was shown as arrived, then for six hours as in transit, and then got 422. No quota moved.

## Cause
Arrivals are forgotten by the hour, and gifts' records only once a day. In between, the deed had a record and no arrival.

## Fix
A gift for an hour that is no longer kept has no record, so it gets its 422 from that hour on.

## Tests
`TestTheRetryOfAnOldGiftIsNeverInTransitAgain` fails without the fix. The tester's case now goes from arrived to 422.

## Cost
The ledger's version rose.

## Review
A reviewer ran the tester's case, which went from arrived to 422. By reading: a retry that skips its record can't give again, since its hour is past and the time can't be set back into a forgotten hour.
The test fails without the fix, and passed 20 times.
