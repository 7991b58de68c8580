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

## Review
- **The fix brought a stall.** On a link that is cut one way, the lender's heartbeats go on arriving for some seconds, and kept it in doubt though no ask reached it.
  The scenario `chaos`, seed 1, had a refusal wait 5.2 s, which broke `no_stall`. Now, after an ask has timed out, being heard counts for nothing until a replica of the lender completes
  a new handshake (`node/deaf.go`). A lender that is only slow does, and keeps its patience. `TestALenderThatIsHeardButCannotHearCountsAsSilent` fails without this, and `no_stall` held
  in that scenario with it. It costs at most one round of handshakes a second with a lender whose asks time out.
- A lender's catching up before a no had no test. `TestALenderCatchesUpBeforeItSaysNo` fails without it. Asks that come together share one such round trip.
- An order that fits its nation's own quota never gets as far as these waits. With the drill `chaos` cut down to 12 satellites, 22,000 orders and its faults on nations, every promise held, and the longest wait that
  `cut_off_keeps_granting` judged was 3.5 s of the 10 that it allows.
