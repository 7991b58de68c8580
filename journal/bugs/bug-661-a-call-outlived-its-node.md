# Bug 661: a call to a partner outlived its node

A model found it when a test failed under the race detector. A witness's delivery went on waiting for a route after its node had stopped.

A call with no route waited for one, or for its own deadline. Once `Peers.Run` has returned no route can come, so the call now fails then. The fix is from commit 567762f6, and costs nothing.

`TestACallThatWaitsForARouteEndsWhenItsReplicaStops` waits out its whole minute without it.
