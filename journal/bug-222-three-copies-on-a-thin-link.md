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
A link on which the first sign takes over 750 ms still gets copies, and needs a longer `HedgeAfter`.
