# Two survivors pair up

**The problem.** A starting replica needs both siblings' answers, since its disk may be old. With one dead, a crash of a second stopped
the nation ([bug 32](bugs/bug-32-a-second-restart.md)), where plain Raft goes on. A token from a clean stop mended half of that, and with an operator's word it lost orders ([bug 193](bugs/bug-193-a-word-for-a-copy.md)).

**The rule.** Each survivor pledges to work only with the other. Once it has seen both pledged, and has the other's log and term from then, it holds all that the other ever confirmed,
and its answer ends the other's roll call. `internal/platform/replica/pair.go` has the stages.

| option | verdict |
|---|---|
| A remembers how far B had got | Unsafe. B and C may have committed while A stood still. |
| Make C a learner, by an entry in the log | The first plan, not built. The entry would have to survive snapshots, backups and the applier of older releases, and an old disk would still need the roll call to tell it of its pledge. |
| A pledge beside the vote, and a filter on messages | Chosen. Raft's membership never changes, and two of three is a majority anyway. Old disks open as they are. |
| Part when C has caught up | We part earlier, when C has called the roll. From then on it answers roll calls itself, so the pair gains nothing. The leader parts last, so by the time C is ready any replica may die. |

The silence is 15 s, which outlasts a restart and the pauses in our drills. Pairing sooner would make "C is paused, A dies" stop the nation, which today it doesn't.
The token let a clean restart work at once beside a dead sibling. To keep that, a replica that is stopping pairs up at once if the third refuses its calls.

**The model** is `spec/pair.pml`, inside `rejoin.pml`. An old disk may show any stage of any pair.

| replicas | terms | restarts | states | result |
|---|---|---|---|---|
| 3, pairing and parting | 2 | 1 | 4.0 million | holds |
| 3, paired at the start | 2 | 2 | 11.0 million | holds |
| 3, two rival pairs | 1 | 2 | 11.0 million | holds |
| 5, paired at the start | 1 | 1 | 5.8 million | holds |
| 5, pairing and parting | 1 | 1 | over 26 million | **not finished** in 100 s, with no violation so far |
| 3: a timeout; no catching up; a start that ignores the answers' pledge; an old disk that stays paired | 1 or 2 | 1 or 2 | under 450,000 each | two leaders |
| 5, one paired answer is enough | 1 | 2 | 10.5 million | two leaders |

**Wrong guesses.**
- We first had two stages, and saw on paper that two polls can cross: A releases itself on "B doesn't answer for me" just as B begins to. So there is a stage of parting, which answers for nobody and leads only out.
- Among five, one poll can find all three pledged though they never were at once. So it takes two polls with no session changed between them.
- Saving a stage behind a slow fsync stopped the tests' virtual time, which doesn't run while a goroutine waits for a mutex. The log's lock is now a channel.

**What it costs.** Each replica polls its siblings three times a second. If one of a pair dies, the third's return is not enough. A replica that restarts cleanly while only its own link to one sibling is cut
now waits for that link, while the other two serve.
