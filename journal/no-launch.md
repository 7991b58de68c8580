# Every start of a satellite is a restart

## The problem
`boreal satellite found` spared one start the safe mode, on an operator's word that the satellite had never flown. If that was wrong, it ran a revoked nation's commands, and orders that
had been reported refused (bug 4). [No start that skips safe mode can check that word](bugs/bug-04-satellite-founding.md), so the command and the special boot are gone.

A trial still needs its first orders to run. A satellite in safe mode takes commands only from a live reply, and needs most nations in that contact. So a cut or a full uplink in the first orbit would cost orders.

## Options
| option | verdict |
|---|---|
| Let the clock run for an orbit before the workload | 100 wall seconds at 60 times real speed, and an hour and a half at real speed |
| The launcher signs the first segments | The ledgers would not know the boots, so their own segments would be ignored |
| Stations fly made-up contacts | They sleep for each bit, which never ends on a clock that stands still, and plans and timetables would need an exception |
| **Until the charter's start, nations call the satellites directly** | Chosen. The same reports and segments go through the same rules, so no answer rests on the flag |

`boreal node --check-out` does that, and the launcher sets it. It is off by default because real satellites are not within a node's reach. The simulator starts with no check-out, as `deploy/` does.

A first boot used to trust its own clock, which needed a rule for nations that were founded alone. That rule went too. An old ledger in that state gets a gap in its time instead, which has the same effect.
