# Bug 222: the Go client never got a batch through a thin link

## How it showed
A tester sent 1,000 orders (149 kB) over 256 kbit/s. With one endpoint they were saved in 5 s. With three, none was saved in 90 s.
Large pages on a thin downlink suffered likewise.

## Cause
The client took a replica for silent until its whole answer was in. So the body went to all three, each copy got a third of the link,
and each ran into the replica's limit of 10 s and was begun again.

## Fix
A call makes no new attempt while one is moving (`client/progress.go`). An answer moves when bytes of it come. A sender can't see its body move,
since buffers take it at once. So a long request asks, with `Boreal-Progress`, for `102 Processing` until the body is in.
After 10 s a moving attempt gets a rival all the same, in case only that replica's link is thin; but not once a long attempt has broken off.

## Tests
`TestWhatFitsAThinLinkAloneGetsThrough` and `TestAReplicaThatWaitsForABodySaysSoToWhoeverAsks`.

## Cost
A new, optional header. If only one replica's link is thin, a call waits up to 10 s for it, where it waited 150 or 750 ms.
A link on which the first sign takes over 750 ms still gets copies at first, which can cost 10 s or more.

## Review
On real processes the tester's batch now goes once. The client left a replica that was killed amid the body at once, and one that was paused or cut off
after 0.75 s. Callers with no token or a wrong one get no 102, since they are refused before the body is read. A reviewer found four holes, and mended them:
- The 102 went on while no byte came. With the link cut one way amid the body, the client stayed 10 s, so a call with less time failed. Now the 102 pauses
  after 2 s without a byte, and the client left after 2.8 s (`TestAReplicaShowsNoProgressWhileABodyIsStuck`).
- With a round trip of 0.9 s, a copy was sent before the first sign, in every round, and nothing was saved in 60 s. Now a call doubles its patience whenever
  a long attempt breaks off, and the batch took 20 s ("a batch from afar" in `TestWhatFitsAThinLinkAloneGetsThrough`).
- A caller with under 10 s went back to the one replica that crawled, each time. Now a call that gives up on it shuns it for a second (`TestACallerInAHurryLeavesAReplicaThatCrawls`).
  That helps a client that tries again at once, and not a new process. The command line waits 15 s unless it is told otherwise.
- A body really had 5 s, not 10: [bug 240](bug-240-a-batchs-time-ran-while-it-arrived.md).

A second reviewer checked those mends. Each one's test fails without it. `TestWhatFitsAThinLinkAloneGetsThrough` fails without the first fix too, in four of its cases.
The two client tests passed 4,000 times, and 150 more with `-race`. The test of a stuck body passed 2,000 times with `-race`.
On real processes, 1,000 orders over 160 kbit/s went once and took 7.7 s with three endpoints, and the 102 stopped 2 s into a stuck body. A thin link with TLS was not tried.
