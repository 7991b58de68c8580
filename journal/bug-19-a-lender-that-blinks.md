# Bug 19: an order was refused for good because a lender blinked

## How it showed
Just after a healed cut, 8 to 10 orders of 30 were refused `no_energy`, though the lender was heard and had the quota. So was any order
during a lender's stall of a second. On a busy machine this made several trials fail now and then.

## Cause
An order had one round of asks, and was then refused whatever had become of that round. Not knowing was taken for a no:
- Asks have connections of their own, which came back later than the feed's. Until then an ask used up its three tries in no time.
- A lender that was silent for a second was left out, and so was every lender at a replica that had just started.
- An ask was given up after three tries of a second, though the lender was heard and had promised its deed. Traces of starved runs showed
  this one, which remained when the first two had been mended.
- A lender's replica said that it had nothing from a copy of the ledger that might be behind.

## Fix
An ask waits for its connection. A lender that is not heard when a plan is made, or that leaves an ask unsettled, has *faltered*
(`node/vigil.go`). If it could help, the order waits for it and has another round. If the desk's five seconds run out first, it is told to try
again, and nothing is saved. The doubt ends when the lender has been silent for some four seconds, or has kept orders waiting for 20 s. That
patience grows back at a fifth of the rate, so a liar can't put a refusal off for ever. Silence does not count while the borrower is itself
missing beats. A lender catches up before it says no.

## Tests
`TestALenderThatIsHeardAgainAfterACutCanBeAsked`, `TestALenderThatStandsStillForAMomentStillLends`, `TestAnOrderIsNotRefusedWhileItsLoanIsOnItsWay`
and `TestAReplicaThatHasJustStartedWaitsToHearItsLenders`. The bounds: `TestALenderThatOnlyPromisesCannotPutOffARefusalForEver`, and those of `node/vigil_test.go`.

## Cost
In the first four seconds of a real cut, and the first six of a replica that starts during one, an order that only the other side could help waits for its
refusal. Behind a lender that promises and never gives, such an order waits for about half a minute. An ask that gets nothing costs the lender a
round trip to its siblings. No format or protocol changes.
