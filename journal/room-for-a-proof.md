# A grant counts only on its owner's share of the uplink

## The problem
[The large Accord](large-accord.md) missed one cutoff: an order's deeds were larger than its owner's share of its only contact.
Reading the ledger gave four ways to that end. Each is now a test in `internal/rules/ledger/proof_test.go` that failed before.
- A grant looked at its own deeds alone, and measured them against a fifth of the contact. With 32 nations a share is a 32nd.
- A proof was worked out afresh for each segment, for all that the nation had claimed and lent of that hour by then. So it grew
  after the grant.
- A segment that was too large dropped its heavy orders first, even if this was their last chance and the light ones had hours.
- Every owner sent every deed again with every order, though the satellite had them.

## The choice
- **A grant must fit the share,** together with the other orders whose last contact it is. If not, it looks further on. The
  larger segment stays, as slack.
- **An order keeps the backing that it was granted on:** how much credit the hour called for, and among how many deeds. That is
  enough for good, since every later claim or debit reaches the satellite with credits for itself and all before it. In an hour
  where a ruling has undone a deed, the proof is worked out afresh.
- **A segment takes the soonest orders first,** as many as fit, and only then the light ones.
- **A report names each giver's newest honoured deed for each hour,** whoever brought it. The owner leaves out that giver's chain
  up to there, until the satellite restarts.

## Not chosen
None of these was built.
- *Stations deal leftovers first to last chances.* A station can't check that claim, and a grant would still be a bet.
- *The satellite names only the deeds that nothing rests on.* It is shorter. But a liar could show the satellite a deed with no
  credits, and the ground one with many under the same number. We would then hold back honest givers' deeds for ever.
- *Shorter chains.* A deed's `after` is what shows the satellite every earlier debit. Without it energy could be given twice.
- *A tighter encoding.* Of a plain deed's 90 bytes or so, 64 are its signature.

## Measured
We altered the simulator for this, and did not keep that: 32 nations, the orders of two hot imagers from three hours of a small
`large`, one contact in five, and no faults. Each row is seeds 1 to 10. A proof is the deeds in one segment that went up.

| uplink | code | proof: mean, largest | segments beyond their share | granted | energy granted | expired `missed` |
|---|---|---|---|---|---|---|
| 32 kbit/s | before | 14.7, 74.7 kB | 9 | 20,779 | 20.60 MJ | 0 |
| | after | 10.3, 57.2 kB | 5 | 20,770 | 20.60 MJ | 0 |
| 12 kbit/s | before | 14.8, 69.8 kB | 241 | 20,781 | 20.61 MJ | 36 |
| | after | 11.0, 52.2 kB | 165 | 20,112 | 19.95 MJ | 0 |

At the real rate it costs no fill. The slow uplink is there to make the miss happen: all 36 were in one seed, and the cure costs 3%
of the energy. Segments still go beyond their shares, with orders that have a later chance too.

Proofs shrank less than we hoped. In the worst contact, owners still sent 616 kB of deeds between them, since each must reckon
that the others send nothing.

## The grants that don't run in `crisis`
In one run, 4 of 55,526 expired. All were the cut-off nation's, asked for 0.4 to 1.04 s after its cut, when it still counted on
partners' stations. None was for want of room. To be sure of a station, a grant would have to wait a round trip, so we left it.
