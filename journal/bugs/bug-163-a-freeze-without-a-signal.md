# Bug 163: an order was `executed` though its satellite was frozen for its whole window

## How it showed
A review of the fixes, by reading: a frozen cgroup, as in `docker pause`, sends no signal. A process that was stopped while it watched for none then showed it.

## Cause
[Bug 26](bug-26-an-order-that-is-cut-short.md) knew a pause only by SIGCONT, or by the kernel's count of suspensions.

## Fix
A satellite also looks at the monotonic clock four times a second, and takes a long gap for a pause (`satellite/stall.go`). The clocks can't tell
a freeze from a busy host, so the gap must be as long as one that can already cost a window: a second at real speed, and nearly two on a fast clock.
Waiting for the disk leaves no gap. A shorter freeze still passes for a busy host.

## Tests
`TestAFreezeThatSendsNoSignalCutsAnOrderShort` (a real process, but no real cgroup), `TestOnlyAStallThatCouldMissAWindowIsAPause`,
`TestAWindowThatOpenedInAStallHasNoGrace` and `TestWaitingForTheDiskIsNoStall`.
On busy cores the first found a fault in the first try, which overlooked a stall if a trial stopped the clock just as it ended.

## Cost
A host that starves a satellite for that long cuts its order short, and gives no grace to a window that opened meanwhile.
The looks are four times a second, so a stall can count from a quarter of a second less. For the CPU, see [bug 164](bug-164-a-sleep-through-a-suspension.md).

## Review
Its tests fail without it. We played the smoke drill on two cores, and held its processes still with no signal.
- **Held:** busy cores cut nothing short. Beside 16 and 64 busy loops the drill passed, and the longest gap was 313 ms. Two trials with floods had none over 300 ms. We did not measure the drills at the reference size.
- **A cost:** a drill bears a shorter stall of its machine than it did. One of 2.2 s failed 3 runs of 4, on `grants_run` or on a `cut_short` that no fault explained. One of 1.5 s passed.
  Without the fix, 2.2 s passed 4 of 4, 3 s passed, and 4 s failed. The satellites' answers were true, so the auditor has no new excuse.
- **Still open:** a shorter freeze ends `executed` (`TestABriefFreezeThatSendsNoSignalCutsAnOrderShort`).

## Open again
That expected failure was deleted in `b7a446e3` with no fix, and the rest of the bug was called a limit. A model that [went through the limits](../limits-row-by-row.md) put it back.
Some freeze is always too short to see, but one of 0.9 s is seen, and is passed over only to spare orders on a busy host. An ending that gave the gap would be true in both cases. That was not tried.

## Fixed, down to a limit
At real speed any gap in which a whole look was missed is now a pause, which is half a second. The longest gap that busy cores had caused was 313 ms. At 60 times real speed the bound moves only from 1.98 s to 1.975 s.
`TestABriefFreezeThatSendsNoSignalCutsAnOrderShort` passes unchanged. An ending that gave the gap was not built: it needs a new field in receipts, and says no more than `cut_short`.

**No design sees every freeze.** A process learns of one only by running. Take a run, and another in which the process is frozen and thawed between two of the moments at which it runs. It reads the same clocks at the same moments in both, so it reports the same.
Looking more often lowers the bound, at the cost of processor time, but never to nothing, and below a busy host's gaps it would cut short orders that nothing had frozen.

**Cost.** At real speed, a host that starves a satellite for half a second cuts its order short.

## The rest is still open
A model that wrote none of this checked the proof. It holds for a freeze between two looks, and that is a limit. A freeze of 250 to 499 ms always makes a look late, so the satellite has seen it, and passes over it only to spare orders on a busy host.
An ending that gave the gap would be true in both cases, and a new field is a cost, not a proof. `TestAFreezeThatMakesALookLateDoesNotGoUnreported` is expected to fail.

We looked again at wire 14. `Run` has no field that could carry the gap, and `cut_short` for it would cost orders on a busy host, whose gaps reach 313 ms. So it waits for the next wire.
