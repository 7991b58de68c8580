# Bug 158: a deployed satellite that was paused in an order's window reported it executed

## How it showed
A review of `cmd/boreal`. A satellite that was started as in `deploy/` was stopped and continued while an order ran, and did not cut it short.

## Cause
It watched for pauses only if it had a clock file, since they once mattered only to the grace of a fast clock. The fix of
[bug 26](bug-26-an-order-that-is-cut-short.md) relied on that watch. Every trial gives its satellites a clock file, so none showed it.

## Fix
A satellite always watches (`cmd/boreal/satellite.go`). Off Linux a pause still leaves no sign.

## Tests
`TestAPauseCutsAnOrderShortOnADeployedSatellite`, with a real process on UTC.

## Cost
Every satellite's process execs itself once as it starts, to block SIGCONT.

## Review
- **Broke:** the exec lost a SIGTERM that came just before it ([bug 170](bug-170-a-stop-that-the-exec-forgot.md)). A pause that sends no signal was not seen ([bug 163](bug-163-a-freeze-without-a-signal.md)).
- **Held, by reading:** the unit allows the exec. `@system-service` has `execve`, `signalfd4`, `ppoll` and `rt_sigprocmask`, and `ProtectProc=invisible` leaves `/proc/self/exe`.
  The program needs no privilege, and the process keeps its id. There are no images in `deploy/`. One without `/proc` would fail at the start, and say why. Nothing was run under systemd.
- **The test failed now and then:** it signed its only segment while the satellite started. If a second turned before the boot, the launch rightly ignored it.
  A start just before the turn showed that. Then it always failed, since a launch skips the windows of its first leeway (bug 152).
  It now waits for the boot, orders a later window, and checks the same.
