# Bug 4, on board: `--found` left on ran a cancelled order

## How it showed
An order was cancelled on board, and reported so. The satellite's disk went bad, and it started again with the same command line. A station
still had the order as first booked, and the satellite ran it.

## Cause
With `--found`, any empty disk was a launch. Every launch has the same boot id and no safe mode, so the second took the commands that
were meant for the first.

## Fix
The flag is gone. `boreal satellite found` leaves a mark in the data folder, and the next start uses it up (`satellite/found.go`). An emptied
folder has no mark, so its satellite starts in safe mode. The command refuses a folder that shows an earlier start. A start
ignores the mark if the satellite's log shows one, or if the mark is over ten minutes old, as in a copy of the folder that was put back.
Nothing can stop an operator from founding a satellite again after deleting both its folder and its log.

## Tests
`TestASatelliteIsLaunchedOnlyOnce` tries a corrupt disk, an emptied folder, and one that is founded again. With the flag, the cancelled order
ran in all three. Also `TestASatelliteThatHasFlownCannotBeFounded` and `TestAnOldFoundingLaunchesNothing`.

## Cost
A command line with `--found` is refused. The launcher runs one more command for each satellite's process, at the first start.

## Review
A second founding with no trace of the first still ran the cancelled order. So did a folder that was put back within ten minutes of its founding, if the log was gone too.
But a launch's clock is trusted. So a launch now takes no command from a segment that was written before it started, and asks the owner for a new one. It also says `no_record`
of any window before its start, where it used to say `missed` of orders that the first launch had run.

`TestASatelliteThatIsFoundedTwiceRunsNoCancelledOrder`, `TestAFolderThatIsPutBackJustAfterItsFoundingRunsNoCancelledOrder` and `TestASecondLaunchDeniesNoRunOfTheFirst` fail without that.
In the first two, the second launch now comes a second after the first: their clock used to stand still. Segments in the tests of `onboard` and `satellite` that had no date now have one.
The cost is a reply in the first contact of a satellite that is launched after its owners have booked (`TestALateLaunchAsksAgainForWhatWasBookedBeforeIt`).

A second review tried that narrowing. Each of its three parts has a test that fails without it, and no test still sends a launch undated commands. Two things broke, and were mended:
- **A launch whose clock was ahead** took no command for as long as it had been ahead ([bug 139](bug-139-a-launch-whose-clock-was-ahead.md)).
- **`TestASatelliteIsLaunchedOnlyOnce` had become weaker.** It shared the later start of the two tests above, and so passed though a log no longer stopped a second launch. Its clock stands still again.

## What is left
A second launch has no safe mode, and the first one's boot id. So it has forgotten revocations (`TestASecondLaunchRunsNothingUnderARevokedMandate`, expected to fail). It can also
run an order that the first refused, if that refusal is still on its way, and the order is then reported as refused (`TestASecondLaunchRunsNothingThatTheFirstIsBelievedToHaveRefused`, likewise).
An order that the first started early was [bug 152](bug-152-an-early-run-of-the-first-launch.md).

We tried to believe no refusal of a launch's, and to end such an order `no_record`. That test then holds. But no satellite that was founded can give a reason any more, such as `revoked` or `stale_epoch`,
and nine other tests and stories failed. It was not kept. An id for each launch should do, if a refusal counted only once the launch had echoed that its owner knows that id. That is a restart's handshake, and has not been built.

A satellite that is told that it is new, and hears one owner, sees the same in two histories:
- It is new. The owner's command should run, though no other nation is heard. That is all that founding is for.
- It has flown, and had a certificate that revokes this owner. The command must not run.

So no start that skips safe mode can check the operator's word. The one fix is never to found a satellite, and the unit in `deploy/` doesn't. Trials still do, since they last only a few contacts.
