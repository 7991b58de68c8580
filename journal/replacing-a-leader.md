# Replacing a leader

**The problem.** With leaders killed or frozen at the peak, the worst p99 should be 150 ms, and the longest wait 1 s. No workload showed that, so we added `leaders`, which strikes one every ten seconds.
It had 294 ms and 1,030. The longest waits were not at the nation that lost its leader, but at its borrowers.

| cause | change | its own gain |
|---|---|---|
| Partners went on calling a frozen leader until it was 0.7 s overdue, and then needed a heartbeat to find the next. | A new leader announces itself on the idle heartbeat streams, and the later term wins. | In virtual time, half a round trip after the election. |
| After a kill, followers took turns to stand, at 30, 90 or 150 ms. | Both stand at once, and the weaker claim stands aside. | In virtual time the next commit takes under 30 ms. |
| A freeze took Raft's timeout of 300 to 600 ms. | A leader that had been punctual gets 150 ms. | In virtual time, under 200 ms. |
| Each call that went to a frozen leader gave it a full 150 ms. | The silence counts from the first unanswered call. | Not measured by itself. |

**Why not a shorter timeout for all?** Under overload, healthy leaders were silent for over 300 ms, and each election then cost a second or two. So the patience grows by five times the worst recent lateness.
Our first rule, 2.2 times the longest gap, let followers give up on leaders that were only starved. Among five replicas, standing at once split the vote until the weaker ones also dropped their own answers.
A leader that held back the news of its first commit then cost a slow follower 50 ms, so that one is never held.

## Measured
`leaders --seed 5801 --ends 4200`, on ten cores of a busy host, one run each. No promise broke.

| | disk | median | worst p99 | longest | orders over 150 ms as the hungry nation's leader froze |
|---|---|---|---|---|---|
| before | real | 7 | 294 | 1,030 | 135, up to 390 ms |
| the first three changes | real, but crowded by other runs | 16 | 354 | 1,085 | 72, up to 314 |
| and loans in one round trip | in memory | 4 | 140 | 785 | 61, up to 173 |

The second row shows mostly the crowded disk. The third's p99 is that of a loan with no fault, so it is not these changes' doing. Its worst p99.9 was 244 ms, and 3.8% of orders waited a round trip.
