# Bug 70: an order that ran on a satellite whose disk was then lost ends `expired no_record`

Open. No fix is possible.

## How it showed
Testers wiped satellites between a window and the next contact. The satellite's log had the run, and its owner said `expired`.

## Why no fix is possible
An order is on board. Its window lies between two contacts, and at the second the satellite has a new boot and an empty disk. Every process sees the same in two histories:
- The satellite died just before the window. The order never ran, so the brief wants it reported expired.
- It ran the order, and died just after. The brief wants it executed, and only once.

Only the lost disk differed, since nothing leaves a satellite between contacts. So both get the same answer. `executed` would be false in the first. To leave the order open, or give it a third ending, would
break the promise that an order which doesn't run is reported expired. To send it again would run it twice in the second. An old disk is no better than an empty one, and looks like a good one.

## How far it is narrowed
The reason `no_record` says that nobody knows, [at every door](bug-25-no-record.md). A window that opened well after the new boot is `missed`, unless its nation has [lost count of the time](bug-37-a-slow-nation.md).
The order keeps its quota, and a late receipt makes it `executed`.

## Tests
`TestAnOrderThatRanIsNotReportedExpired` is expected to fail. `TestEachBetterRecordOfARunCorrectsItsEnding` and `TestAWindowThatOpenedAfterTheRestartIsKnownNotToHaveRun` hold the narrowing.
