# Bug 242: a very slow link never came back after a cut

What this entry leaves open was later closed, or bounded, by [one failure detector](../one-failure-detector.md).

## How it showed
The review of [bug 234](bug-234-patience-used-up-by-a-slow-link.md) saw it, and another reviewer confirmed it on real processes. At a round trip of 3.5 s, a link that was cut had not come back 45 s after the cut ended.

## Cause
A server gave a caller 5 s from the opening of its connection to show its key. Through a proxy that opens the connection early, as the lab's does, that takes one and a half round trips.
So beyond 3.3 s every handshake ran out, though a connection that was already open went on working.

## Fix
A hello that bears a member's ticket starts the 5 s anew (`wire/ticket.go`). Strangers get no more time than before.

**Still open:** coming back takes four to six round trips, most of them for TCP, TLS and HTTP/2. On real processes that was 5 s at a round trip of 1.3 s, 10 s at 2.5 s, 20 s at 3.5 s and 25 s at 4.5 s.
So from about 2 s on, partners' orders can show later than the promised 10 s. A fix would need a transport with fewer steps. One step was cut out in a trial, which was not enough (below).
By the code, no connection can be made at a round trip of 5 s or more, since that much silence counts as a cut.

## An attempt that failed
A new connection's first answer takes exactly four round trips: TCP, TLS, the server's HTTP/2 settings, and the call. No ping comes first, and the wait between attempts is at most 0.3 s.
Only the third can go with no change of protocol. gRPC makes no call until those settings have come, so the trial put an empty frame of settings before what the caller reads from TLS.

| round trip | 1.3 s | 2 s | 2.5 s | 3.2 s | 3.5 s |
|---|---|---|---|---|---|
| first answer | 5.2 s | 8.0 s | 10.0 s | 12.8 s | 14.0 s |
| in the trial | 3.9 s | 6.0 s | 7.5 s | 9.6 s | 10.5 s |

The tests of `wire` passed, but the expected failure still failed. Nor was it plainly safe, so it was not kept: in TLS 1.3, those settings are a caller's first sign that it was admitted.
A connection that the server always refused then counted as ready for a third of the time, where it never had, and its attempts took 1.8 times the bytes. A borrower picks a lender's replica by that state.

By the code, the feed can lose further round trips. It gives up a call after at most 3 s on a quiet line, and the wait for the connection counts towards that. The same limit ends a lying relay's turn, and was left alone.

## Tests
`TestASlowLinkComesBackAfterACut` and `TestOnlyATicketStartsAHandshakesTimeAnew` fail without the fix. `TestANewConnectionOnAVerySlowLinkAnswersWithinTenSeconds` is expected to fail.

## Cost
Whoever has overheard a ticket can keep a connection for 10 s, where it had 5. That is still a stranger's, so the lobby's bounds on [memory](bug-50-strangers-stop-a-replica.md) and [processor time](bug-107-strangers-handshakes.md) apply as before.

## Review
Nothing broke. Both tests fail without the fix, and `internal/wire` passed four times under the race detector.
A real replica hung up after 5 s on callers with no ticket or a forged one. With an overheard ticket that was sent after 4.5 s, it hung up by 9.5 s, also on one that went on sending records or a second hello.
By the code, TLS shows the turnstile only a connection's first hello, so the time starts anew only once.
