# Bug 320: under overload a replica could hang for good

In two runs of `overload`, one replica stopped answering and applying, and never came back. It logged nothing.

We first guessed at a deadlock between the ledger and the feeds, and then at a step of the controller that took a minute. Neither was it.
So a replica now logs every stack once its ledger has stayed locked for 10 s, and the next run showed the cause.

A go-between was chosen because it was up, and a moment later, when its word was read again, it was overdue. That gave a nil pointer.
The panic ran into a deferred wait for goroutines which needed the lock that it held, so the process neither died nor worked. The controller then asked for that lock while it held the ledger's.

The detour is now dropped, and the wait is no longer deferred. `TestAGoBetweenMayFallSilentJustAfterItIsChosen` shows it.
