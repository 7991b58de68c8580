# Bug 113: an order waits to be sent to the only station that can take it up (open)

## How it showed
A lead from [the work that did not land](work-that-did-not-land.md). A nation books 4,000 orders at a partner's station, and grants one more. That is sent 8 s later.
If a cut comes first, and no contact of the nation's own comes in time, the order expires. The report is true.

## Cause
A segment is sent whole, so one that keeps changing is paced at 10 kB a second until its cutoff is close (`node/line.go`). A full share and a larger segment take about a minute.
The pace doesn't ask whether a new order has another way up.

## Fix
None yet. We weighed three on paper, and built none.
- **Renew later bookings once a full contact's cutoff has passed,** as that work did. At real speed few cutoffs fall within the wait, and in the case above there is none.
- **No pace for an order's only contact,** or a shared budget in its place. In a flood most orders are such, so whole segments would go at every tick. On a thin link they would crowd out partners' news, which has a promise of 10 s.
- **Send only what has changed.** That is the cure, but a station must then keep several signed pieces for one owner and contact, and count them against its share.

## Tests
`TestAnOrderIsSentAtOnceToTheOnlyStationThatCanTakeItUp` is expected to fail. It shows the wait, with a real ledger and courier, and plays no cut.

## Cost
None.
