# Bug 148: a loan that had been given back made the nation's own share need a proof

## How it showed
Tracing [bug 147](bug-147-a-stride-over-the-hours-edge.md). A partner lent some energy in a deed that came after 80 others, and the nation gave it back. An order for the nation's own share of that hour was then refused `no_pass`.
A leader gives back unused loans by itself, so a partner could do this unasked, wherever its deeds can fill the nation's share of a contact.

## Cause
An order's backing counted all of the nation's debits against its share, those that only passed a credit on too. So the order had to go up with that credit, and with all that it came after.

## Fix
An order needs no backing while what is left of the share covers it and the hour's other orders (`Backing` in `escrow/funding.go`). A debit names the credits that it passes on, so a satellite never has it without them. Energy and storage are judged apart.
An order that does need borrowed budget still brings the returned loans with it.

## Tests
`TestALoanThatWasGivenBackAddsNothingToTheProofOfTheNationsOwnShare` fails without it.

## Cost
None known. The ledger's version rose.

## Review
The test fails without the fix. With real processes, three nations made 888 gifts at random in the same twelve slots, so that many were passed on or given back, among orders that used up what they held.
One nation was killed meanwhile. All 451 granted orders ran, and no hour's energy was overspent. No partner lied in those runs.
