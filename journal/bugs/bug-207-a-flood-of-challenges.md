# Bug 207: one nation's challenges crowded out another's at a relay

## How it showed
The review of bug 168 found it. On links of 700 ms, a nation heard a partner only through a relay. A hostile third nation kept 90 challenges open at each of the relay's replicas, which is within its limits.
The partner was `unheard` in 62 lists of 88, and in none of 86 without the flood. Its orders took up to 2.7 s in place of 0.9 s, since the reader kept leaving the honest relay. No list was wrong.

## Cause
A relay has 16 challenges open on a line, and the rest waited in one queue, whoever had sent them.

## Fix
A challenge first takes one of 16 slots of the nation that it came from (`challenges` in `feed/pulse.go`). So a nation puts at most one round trip's worth ahead of another's.

## Tests
`TestOneNationsChallengesDoNotCrowdOutAnothers`. In the same case the partner is now `unheard` in 0 lists of 88, and its orders take 0.9 s.

## Cost
By the code, none for honest nations. A second relay can't tell whose challenges the first passes on, but those are at most 16 on a line.

## Review
The test fails with one queue. With real processes the partner was `unheard` in 0 lists of 84 under the same flood, and in 0 of 86 when the flood gave up each call after 45 ms.
Through two relays in a row, on links of 400 ms, it was 0 of 90. On links of 700 ms it was 56 of 89, but also 45 of 89 between floods, so that run shows little about the flood.
It may be that three such links leave a challenge too little of its 5 s. That was seen once, and not traced. No list was wrong in any run.
