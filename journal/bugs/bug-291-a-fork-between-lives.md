# Bug 291: partners went on blaming a new life for a fork

## How it showed
Two nations of three lost every disk at once. Long after both had new lives, each one's status had a `forked` incident against the other.

## Cause
A ledger that is founded again begins its log again, under the old key, and halts only when it is shown its earlier head. A partner that sees both has truly seen two histories.
An incident lasts until the process ends.

## Fix
The status leaves out a fork if one of its two heads is from before the nation's latest life (`OfFormerLife`). An incident now keeps its latest pair of heads, so a fork under the new key shows.
A routine change of key clears nothing, or a liar could ask for one.

## Tests
`TestOnlyAHeadFromBeforeANewLifeIsOfAFormerOne`, and on real processes `TestTwoOfThreeNationsThatLoseTheirDisksSayUntilWhenAndBlameNobody`.
