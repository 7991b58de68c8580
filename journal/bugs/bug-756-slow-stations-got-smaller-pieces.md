# Bug 756: a busy nation with slow stations confirmed nothing

A model saw it in the full-size drill `return`, on shared cores, while the host also withheld half of the processor time. For over two minutes almost every order got 503. Elections caused most of those, but nations with a leader said that their stations had not taken the copy. No release has it.

**Cause.** A piece that took over half a second halved the next, down to 8 KiB, to spare thin links. A slow disk or a long way takes that long for any piece, so the copy then carried some 50 orders a second. Since [bug 502](bug-502-the-last-second.md)'s fix, every answer waits for that backlog.

**Fix.** For a nation's own stations, only the time that a piece takes beyond the last small one counts.

**Cost.** On a thin link to an own station, a piece may take half a second longer.

**Test.** `TestStationsWithSlowDisksKeepUpWithABusyNation`.

## Bug 757: the auditor blamed a repeated cancellation
In the same run a cancellation was sent with its order, and was applied first. It got 503, and its repeat got the recorded 404 after the order had been answered. That is what [bug 500](bug-500-a-late-copy-of-a-write.md)'s fix promises, but `own_orders_at_once` dated the repeat by its own sending.
It now dates a refused cancellation by its first unanswered copy. `TestOnlyARepeatOfAnUnansweredCancellationMayMissTheOrder` has that case, and two beside it that are still blamed.

## Bug 758: a piece of the copy silenced a partner on a thin link
A model that worked on blackouts saw `TestABurstOnALinkWithADeepQueueIsSoonOver` fail 4 runs of 31, and suspected its own change. A timeline showed the partner `unknown` for a moment, some 15 s after the burst had crossed, in 6 runs of 12.
The copy's backlog was then on its way, and its pieces doubled until one took over half a second. That one could take nearly a whole second, and two heartbeats waited behind it.

A partner's pieces now double only while they take under an eighth of a second more than a small one. No run of 20 showed that silence. It costs a thin link's backlog more round trips.
`TestNoPieceForAPartnerGrowsToHoldUpAHeartbeat` fails without it.
