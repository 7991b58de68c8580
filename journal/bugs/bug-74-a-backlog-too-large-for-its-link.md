# Bug 74: a link or a machine that is too slow for the backlog shows partners' orders after more than 10 s

Open. No fix is possible.

## How it showed
The review that listed the known bugs named it. In its test, a cut-off nation is sent 60,000 orders, and gets back a link of 0.25 Mbit/s. Its partner lacks the last of them after 10 s.

## Why no fix is possible
A nation is cut off, and its desks send orders within its quota. Until the link returns, it sees the same in two histories:
- The link comes back fast. The brief wants every one of those orders accepted, and all can be shown in time.
- It comes back with *r* bits a second. The brief wants them shown within 10 s, which is 10*r* bits.

So it accepts the same orders in both. Desks choose their satellites and windows freely, so no encoding makes them shorter than some number of bits each, and for a small enough *r* they don't fit.
The same holds for a machine that can check and save only so many a second. To refuse orders during a cut would break the other promise, and no limit would do for every link.

## How far it is narrowed
A thin link [always catches up](bug-18-thin-links-and-long-absences.md), and [the view says that it is behind](bug-27-stale-views.md) until then. While the link is up, [desks are slowed](bug-28-overload-breaks-the-ten-seconds.md) to what it carries.
Orders [go before a backlog of deeds](../claims-before-deeds.md). The brief's own case, 5,000 orders after six hours, is the drill `return`.

## Tests
`TestAnyBacklogCrossesWithinTenSeconds` is expected to fail. `TestABacklogCrossesAThinLink` and `TestAPartnerWhoseBacklogIsStillComingIsUnheard` hold the narrowing.
