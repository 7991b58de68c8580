# Bug 164: after a suspension, satellites and stations woke late by its length

## How it showed
A review of the fixes, by reading. In a test, a sleep then ended five minutes late after a suspension of five. A satellite would miss
each window until then, unless a contact woke it, and a station would miss its cutoffs.

## Cause
Since [bug 12](bug-12-late-runs.md) the clock counts a suspension, but `Steered.SleepUntil` set one timer for the whole sleep, and timers don't.

## Fix
A sleeper looks at the clock four times a second (`clock/steered.go`). All in one process share those wake-ups.

## Tests
`TestASleepEndsOnTimeAfterASuspension`, which feigns the kernel's count. No real machine was suspended.

## Cost
An idle satellite's process used no CPU, and now uses about a thousandth of a core, with the fix of [bug 163](bug-163-a-freeze-without-a-signal.md).

## Review
Its test fails without it. By reading, every sleep of a satellite or a station for a mission time goes through this one. The smoke drill and the trials with floods passed. We suspended no machine either.
