# Bug 509: after a restore, `up` stopped without draining

## How it showed
A model that tested backups restored a nation under `boreal up`, put the new secret in its file, and stopped `up`. In 3 runs of 3 it said that the nation's
replicas `did not stop within 5s`. The next release would have refused that folder. Another model saw an undrained nation after Ctrl-C on two cores, in two tours of three.

## Cause
The launcher read each bootstrap secret once, as it started, and threw away the error of the call that drains.
We did not look for the cause on two cores. The drain gave up at once if any replica was not ready, and otherwise after 5 s.

## Fix
The launcher reads the secret's file at each use, which also mends the lab's crisis and its upload of orbits after a restore.

The drain at a stop is deleted. It was there only so that the next release could open the folder, and no wait could make it certain. Since [bug 501](bug-501-a-killed-ledger-opens-in-no-release.md) a folder opens however it was stopped.

## Cost
None. A stop no longer counts among the `restarts` of `boreal upgrade`.

## Tests
`TestTheLauncherUsesTheSecretThatARestorePrinted`. `TestTheNextRelease` has a later release finish a drill whose nations this one stopped or lost, with no drain.
