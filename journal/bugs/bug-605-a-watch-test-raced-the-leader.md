# Bug 605: a test of watches failed on a busy machine

Fixed, in the test. Found by a model that ran it while fixing bug 575.

## How it showed
`TestAWatchShowsNothingOlderThanItsFirstState` saw the reason `no_storage` where it wanted `no_energy`. With ten copies on three busy cores, the released code failed it in 181 of 300 runs.

## Cause
The test frees and takes energy, so that a queued order's reason should change and change back while a watch opens. But the reason changes only when the leader next looks at the queue.
If that look came between the two steps, the test failed though the watch was right. If none came, the reason never changed, and the test showed nothing: it passed with a planted watch that replays older changes.

## The fix
The same steps and the same expectation run in virtual time, with two seconds after each step for the leader's look. It passed 100 of 100 runs under the same load, and fails with the planted replay.
