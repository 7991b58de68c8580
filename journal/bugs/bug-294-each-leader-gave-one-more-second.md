# Bug 294: each new leader gave a faltering lender one more second

## How it showed
Simulator seed 36010535, at 36f51d18, broke `cut_off_keeps_granting`. An order that was due in a cut had its refusal after 10.1 s.

## Cause
The order's first sending was lost, so it came 3 s late, at 15.9 s. Its only lender was on a flapping link, and so had 5 s and four round trips
from all leaders together: until 21.5 s. But that bound had an exception, so that an order far down a batch is not refused unasked: it
never struck within a second and four round trips of when *this leader* first planned the order. The order had five leaders, each for less than or about that long.
The last took over at 21.4 s, and refused at 23.0 s. With an election every second, the order would have waited for ever.

## Fix
An order gets one deadline, when it is first planned (`deadline` in `control/patience.go`). Only the leader under which it came may
stretch that for a first call, since only that one knows that nobody has asked yet. The seed passes with this change alone.

## Options not taken
- **No exception at all.** A long batch would then have its later orders refused without an ask, just after any cut.
- **One patience of 5 s for every lender, counted across leaders.** It is the least code, but it refuses more: a lender that is only slow would lose half its time,
  and after a long election every waiting order would be refused unasked, though its lenders had been well throughout.

## Test
`TestNoRunOfElectionsPutsOffTheAnswerToAnOrderWhoseLenderFalters` holds an election every 0.8 s. The order is answered within 6 s, and without the fix after 21.6 s.
