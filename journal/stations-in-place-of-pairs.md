# Stations in place of pairs

[Pairs](two-survivors-pair-up.md) let a replica restart beside a dead one (bug 32), and leave bugs [543](bugs/bug-543-a-majority-that-is-not-the-pair.md) and [630](bugs/bug-630-four-of-five-never-pair.md).
We asked whether [the stations' quorum](bugs/bug-502-the-last-second.md) lets us delete them. As it stands it doesn't. A design that would is modelled here, and **not built**.

## The replicas alone can't do it
Suppose that any sound majority answers (543), and that a replica can restart while a minority is long dead (32, 630). Take A and B at work, with C long silent. A stands still for a while. Then B starts, and reaches only A.

- In one run C was dead throughout, and B's disk is sound. They must answer.
- In the other C came back while A stood still. B and C were a sound majority, so they confirmed an order. Then B's disk went back.

A and B see the same in both, so they lose that order. For 630, let A and B each stand for two replicas of five.
So four that pair up must refuse to serve as two of them and the fifth, which today they do. That moves the fault, and we did not build it.

## What the stations must do
Only they can tell the two runs apart. `spec/marks.pml` treats a majority of them as one register, with a term and a mark of the Raft log. A replica that starts reads it, and needs no sibling's answer.

| design | the model's name | result |
|---|---|---|
| The stations remember the highest term and index that was confirmed. | `NO_CLAIM` | Two leaders in a term, since a forgotten vote left no mark. |
| A winner also claims its term there, before it appends. | `BLIND_CLAIM` | A commit is lost. B acknowledges, forgets and reads the stations, and only then does the leader mark the entry. This was our first design, and we expected it to hold. |
| A claim also needs a log that reaches the mark, but only answers wait for a mark, as they now do for the copy. | `APPLY_FIRST` | An entry that a replica has applied is replaced. That replica's ledger has forked, and nothing can take an entry back out of it. |
| Nothing is applied before it is marked, but an old leader's mark is taken. | `ANY_MARK` | A commit is lost. |
| All of those rules | `MARKS` | Holds for three replicas, two terms and two restarts. |

The model knows a log only by its last term, and has no reads, no liveness and no change of stations.

## Why it is not built
The design that holds puts the stations inside every election and commit. The present wait comes after Raft, and these rely on that:

- A nation that has lost most of its stations removes them by committing a roster. That commit would wait for those very stations.
- A halted ledger sends no copy, yet must elect and commit to recover. A nation may also have no station.
- The list of stations is in the ledger, which is the thing that may be old or empty.
- Stations of ledger 42 keep no register, and are upgraded after their replicas.

Each needs a second mode, in which the replicas commit alone and a start needs the full roll call or a pair. An old disk must never mistake the mode, and the stations can't tell it, since they were away when it changed.
So pairs would stay, beside a new protocol whose changes of mode have no model yet. A mistake there loses orders, and these two bugs lose only time.

## Left to try
- Model the change of mode. Requiring every replica to save it before the first commit without stations looks enough, but then dead stations can't be removed while a replica is dead.
- Keep `APPLY_FIRST`, and have a replica whose applied log was replaced set its disk aside. Then every answer must wait for a mark of the Raft log, since some state that outsiders see, such as live tokens, is not in the copy.
