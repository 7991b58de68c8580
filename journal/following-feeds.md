# Following feeds

**The problem.** A follower must leave a partner's dead, paused or stranded replica within a second, and go round a
broken link. It must not be fooled by a relay, nor blame one for what a log's owner did.

**Who is to blame.** At first a chunk was a position, entries and a signed head. If it didn't match our copy, either the
relay had changed an entry or the owner had signed two histories, and we couldn't say which. So a chunk also carries the
hash that it starts from. If it doesn't lead to its own head, the sender lied. If it does and we still disagree, the
owner did.

**Heartbeats** are signed heads with a time, every 200 ms, and three missed ones end a stream. We had planned 500 ms,
which leaves no room for a round trip inside the second. A replica that is out of touch with its group hands over what
it has, signs no time, and hangs up. Connections to all of a partner's replicas are kept open, so a change costs one
round trip.

**Relays.** The follower never stops trying the owner, and tries relays as well while that fails. Going back then needs
no rule of its own. A relay keeps its place only with heartbeats that are newer than the last and under 5 s old.

**Measured** at 80 ms on real sockets, three runs each, from the fault until news published at that moment has arrived:

| fault | seconds |
|---|---|
| the replica loses its group | 0.07 to 0.09 |
| it is killed | 0.37 |
| it is paused | 0.93 to 0.96 |
| the link and the first relay's link are reset | 1.2 |
| both are cut silently | 1.7 to 1.8 |

With no delay on the link, a deed is committed at the follower 0.43 ms after its owner commits it (`BenchmarkDeed`, with
a store in memory in place of Raft).

**Wrong guesses.**
- We counted a nation as alive from when its relayed heartbeat arrived. A test then showed a dead nation as reachable,
  on a heartbeat that a relay had kept. It now counts from when the heartbeat was written. The price: through a relay, a
  nation whose clock is more than 2 s behind ours shows as unreachable, though its news still comes.
- We let a slow first answer stretch the silence allowed for the whole stream. One change of replica took 1.9 s under
  the race detector. Heartbeats come at the same pace on a slow link, so now only the first answer gets the extra time.
- The fork test failed once. Its relay could learn the first history from the very nation that was meant to see the
  second, and forcing that order failed in the same way: the relay reported the fork instead. The test now fixes which
  history the relay gets. It also shows a limit: a fork is reported only by those who see both sides.

## A convoy of small chunks
In `crisis-10x`, 1,025 deeds had not arrived when the run ended, some after 27 s, and no link was cut. We suspected the
giver's signing, and the allowance for its log. The drill did not fail again, even unchanged, so what follows is the cause that we could
reproduce in a test. A source sends a chunk for each of its commits, and the
follower spent a commit of its own on each. gRPC's buffers took up the difference, so nothing ever made the chunks
larger. A follower that committed more slowly than its partner fell behind without limit, and the old heartbeats in the
queue told it that it was abreast.

The follower now joins what arrives while it is busy, and checks only the last head, which vouches for all before it. An
authority chunk may have 256 entries, not 64, since a swamped nation commits only about twice a second. With commits of
200 ms and a notice every 5 ms, 300 notices had not arrived after 10 s before the change.
