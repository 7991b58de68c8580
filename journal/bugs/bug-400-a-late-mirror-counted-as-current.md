# Bug 400: a late mirror counted as current

A model that ran the drills found it. One that was overloaded gave 1,544 needless `no_time` refusals, which are final. Its record was not kept, so we can't say how many had which cause.

## What we found
A heartbeat on its owner's own line made the mirror current, however long it had queued behind entries. On a starved replica they go on arriving at the usual rate, while each is many seconds old.
The controller then refused orders at once, on claims that had been cancelled long before. That drill cancelled 41% of its orders.

`TestAMirrorIsNotCurrentWhileItsHeartbeatsComeLate` shows the mistake. We did not repeat the overload.

## The fix
A mirror is current only while its newest heartbeat was written within about a second, plus the link's delay (`feed/lateness.go`). Otherwise lenders are asked, as they are during a backlog.

| how to date a heartbeat | |
|---|---|
| by its owner's clock | A partner whose clock is 2 s behind would never have a current mirror, and each refusal would take a round trip |
| **against the quickest of about the last minute** | A wrong clock costs nothing. One that is set back costs those round trips for some minutes. But a delay that lasts for minutes, or is there from the first heartbeat, is taken for a wrong clock |

It makes more asks under overload, and we have not measured that. A partner's replica that is behind its own leader can still [vouch for a view that is 3 s old](../vouching-for-a-feed.md), and a relayed view may be 5 s old.
