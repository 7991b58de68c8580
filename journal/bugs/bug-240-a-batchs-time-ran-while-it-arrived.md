# Bug 240: a batch whose body took over 5 s was never saved

## How it showed
A reviewer of [bug 222](bug-222-three-copies-on-a-thin-link.md) sent 1,000 orders to one replica over 160 kbit/s. The body arrived in 7.5 s each time, and each time
got 503. Nothing was saved in 60 s, though a body may take 10 s.

## Cause
The 5 s in which a replica answers began before the body was read.

## Fix
For a batch they begin once the body is in, as they do for one order (`submitBatch`). The same batch then took 9.5 s.

## Tests
`TestABatchsTimeBeginsOnceItsBodyIsIn`.

## Cost
A batch can keep its place at the gate for 15 s, where it was 10. An administrator's request, which has at most 128 kB, still has 5 s in all.

## Review
On real processes a batch whose body took 9.3 s was saved, and saved only once when it was sent again. So was one whose leader was killed amid the body. One that took 12 s got 503, and none of it was saved.
A token that was revoked amid the body saved nothing, at any of the three replicas. A leader that lost its majority amid the body answered 503.
The test fails without the fix, and passed 25 times of 25 with `-race` on a busy machine.
