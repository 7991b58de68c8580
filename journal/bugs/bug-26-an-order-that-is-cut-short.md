# Bug 26: an order was `executed` though its satellite died in its first second

## How it showed
A satellite died in the first of an order's 15 seconds, and came back ten minutes later with its disk. The owner was told `executed`.

## Cause
The satellite saved one outcome, as the window opened, and reported it at once.

## Fix
It now saves the order as `cut_short` when it starts, and as `executed` when its window has passed by the uptime, so that setting the clock finishes nothing
early. Only then is there a receipt. A later boot needs no rule of its own: it reports what is on its disk. A pause of the process or a suspension of the machine during the window also cuts the order short.
The satellite's log keeps its `executed` line for the start, and gains `finished`.

The ledger ends such an order `expired cut_short`, since the brief has only two endings. Like one with `no_record`, it keeps its quota and its lane number. Its receipt is
believed from any boot, as an execution's is. An old disk may know the start and not the end, so a late receipt can still make it `executed`.

The auditor, the trials' judge and `bench/promises` now want a `finished` line for every order that is reported executed, and a start for every one that is cut short.
The first and the last also want a fault for that.

## Tests
`TestAnOrderIsCutShortIfItsSatelliteStops` (real processes, killed and paused),
`TestAnOrderThatWasCutShortIsNotReportedExecuted`, `TestAnOrderIsExecutedOnlyOnceItsWindowIsOver`, `TestEachBetterRecordOfARunCorrectsItsEnding`,
`TestAnOrderIsCutShortByAPauseInItsWindow`, `TestSettingTheClockFinishesNoOrderEarly` and `TestWaitDoesNotSayThatAnOrderThatWasCutShortDidNotRun`.

## Cost
One more commit on board for each order, unless the next begins as it ends. A receipt comes a pass later if the window outlasts the contact. The satellite's disk has format 4.
An order that did finish is `cut_short` if the satellite died before it had saved that. A hypervisor that stops all clocks leaves no sign of that (bug 12).

## Review
- **Broke:** a pause could count twice, and so cut short an order that started in the very second of the thaw. The pause is now dated before the clock is read.
  `TestAPauseIsKnownTheInstantThatItEnds` shows it. `TestOnlyASuspensionSinceTheLastMomentIsAPause` covers the suspension, which had no test.
- **Held:** a host that is only busy cuts nothing short. That takes a restart, a failed commit, a SIGCONT or a suspension (and, since [bug 163](bug-163-a-freeze-without-a-signal.md), a long stall). See also the review of [bug 25](bug-25-no-record.md#review).
- **Changed tests:** the stories only gained `finished` lines, and the auditor and the outside check demand more than before. The trials' judge, `TestOnceAndTruthfully` and the ledger's walk take
  `cut_short` for any order that started, as they took `executed`. Only the auditor and the outside check want a fault for it.
