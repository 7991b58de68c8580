# The client hedges on silence, not on slowness

A dead replica refuses the connection, and the client moves on at once. A paused one takes the request and says
nothing. That must cost well under a second, so a timeout of the usual length won't do.

## Options
- **A short timeout, or a hedge after a fixed wait.** Not built. An order that borrows takes a round trip or two, and a
  burst may take 250 ms. Each of those would be sent twice, just when there is too much to do.
- **Hedge when the replica has answered nobody for 150 ms.** Chosen. One shared time stamp a replica tells a busy one
  from a paused one. A request also moves on after 1.2 s whatever the others hear, in case only its connection is bad.
  A long request or answer that is still moving [is no silence](bugs/bug-222-three-copies-on-a-thin-link.md).

A copy is harmless, because the id makes it a retry. A new token, a policy and a proposal have no such id. For those
the client finds a ready replica first, and then sends once.

## Measured
Six desks on three real replicas, with the leader hit in mid-stream (`TestFailover`), four runs on a busy machine. The
longest wait of any order, election included:

| the leader is | longest wait |
|---|---|
| paused | 331 to 394 ms |
| killed | 43 to 97 ms |

## What was wrong at first
- The attempt that lost a race was cancelled, which closes its connection. Drills on a starved machine showed what
  hanging up and dialling again does to replicas that are only slow. The loser now has 2 s to finish.
- The first benchmark of the order path ran a node without stations. After a moment it took them all for unreachable,
  and 88% of what was timed were refusals. It was dropped.

## Left as it is
`Retry-After` can't say less than a second, and an election is over sooner. So a 503 for want of a leader has none,
and the client waits about 50 ms. A replica that is starved for more than 150 ms looks paused, and its requests are
then sent to the others too.
