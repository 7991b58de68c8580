# Bug 170: a satellite that was told to stop just as it started ran on

## How it showed
The review of [bug 158](bug-158-a-pause-without-a-clock-file.md) sent SIGTERM to 300 satellites as they started. Six ran on, and systemd would have killed them after its timeout.

## Cause
The program had begun to catch signals before the satellite's exec, which forgot any that had come.

## Fix
The exec comes first (`cmd/boreal/main.go`).

## Tests
`TestASatelliteStopsHoweverSoonItIsAskedTo`, with real processes.

## Cost
None.

## Review
Its test fails without it, and passes on busy cores. By reading, a signal that comes before the handler now just ends the process, which has opened nothing yet.
