# Bug 173: just after a thaw, orders got windows hours in the past

## How it showed
A tester froze all of a nation's machines for six hours, so that their monotonic clocks missed that time, and set their wall clocks right at the thaw. The first orders were accepted for windows up to 5.5 hours before they were sent, and expired.

## Cause
A nation follows a leap of its machines' clocks only once most partners confirm it, since it may come of a bad time server. Until then it went on deciding by the old time.

## Fix
After its machine's clock has leapt ahead, a replica proposes nothing until most of its siblings or most nations have been asked afresh, or for 3 s (`Premature` in `timekeeping`).

**What is left.** A nation that is thawed while cut off, or whose wall clocks are set right only later, still goes by the old time meanwhile. The first looks just like a bad time server, and the second like no fault at all.
Only asking a partner before each order would show it, and a cut-off nation must answer without that. Such orders end as expired, and nothing runs late.

## Tests
`TestNothingIsDecidedJustAfterAThawUntilOthersHaveBeenAsked` shows the rule. On real processes, with partners that answer 0.8 s after the thaw, 61 of 600 orders had such windows before, and none of 578 after.
The tester's own case still gave 2 of 592, probably because its processes read their new clock files only a moment after they wake.

## Cost
Up to 3 s of 503s after such a leap, at a nation that hears neither most siblings nor most partners refute it. Otherwise about a quarter of a second.

## Review
The tester's case gave no window in the past among 524 orders, nor among 517 with partners that answer late. The test fails without the rule.
By reading, a machine that wakes with its old clock, and is set right a moment later, refutes its siblings' leap meanwhile. That is part of what is left.

## The last half second
[Stations' uptimes](../time-from-stations.md) left half a second, for clients that send no clock. We went through all that a thawed replica can know in that time.

| evidence | before | now |
|---|---|---|
| One station's uptime is ahead | It asked the others at its next beat, and granted meanwhile: 250 ms | It asks at once, and holds decisions |
| Its own clock was set at the thaw | Siblings whose clocks were not yet set refuted that | It waits for the stations too |
| A sibling's clock was set | Nothing | Every Raft message has the sender's clock. The batch is already dated by then, so the answer is checked again after the commit: the desk gets 503, and then the ending |
| Heartbeats that waited in the network's buffers | Their clocks were not read | An own station's is a sign |
| A standard `Date` header | Not read | As `Boreal-Time`, at every door |
| A closed connection | Nothing | Nothing. A station sends 30 s of heartbeats before it hangs up, and those arrive first. A reset takes a round trip, as a question does |

A sign only holds decisions until most stations have answered, for a second at most and once in 30 s. That answers the old objection, that one stolen key could stall the nation. An ordinary grant waits for nothing.

**Why the rest can't be fixed.** Take two runs. In one the nation is frozen, the network drops what is sent to it, and at the thaw an order comes with no clock. In the other there is no freeze, and the same order comes.
Until the next message from outside, every replica has the same state and the same inputs in both, so it does the same. To grant nothing in the first, it must wait for a station in the second, on every order.
That would put a round trip on grants that take 3 ms, and stop them while the nation's own stations are down. Asking in parallel helps only if the answer beats the commit. Asking more often narrows the gap to a round trip, and never closes it.

So it is a limit. `TestAThawWithNoSignCostsOnlyTheOrdersOfAQuarterSecondWhichEndTruly` holds its bound and the ending, on whole replicas in virtual time.

## How the rest was fixed
All of the above assumed that no answer may wait for a station. [Now each does](bug-502-the-last-second.md), and `TestTheFirstOrderAfterAThawGetsNoWindowThatHasPassed` passes.
