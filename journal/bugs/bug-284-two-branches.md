# Bug 284: a rollback that a start did not notice

**What went wrong.** All of a nation's disks go back past some orders, and the stations that answer first lack those too. The nation then denied them, and granted their serials and seconds again.
It halted when a better keeper returned, but dropped each lost order whose serial was taken.

Reading the code showed that this was seven faults and one limit.

| fault | now |
|---|---|
| A start went on once half of its stations had answered, though another was a millisecond behind. | It hears every keeper that is within reach. One that refuses the call costs nothing, and a silent one 2 s. If any answers after it had refused, as when a site gets its power back, the rest get 2 s more. |
| It asked two partners, though any partner's mirror can be half a second ahead of the copy. | It asks all. |
| It said 404 while a station that it had not heard could hold the order. | 409 `unknown`, until it or a sibling has heard each station that keeps the copy. |
| An order of the other branch was dropped if its serial or its window was taken. | It is *displaced*: it keeps its serial, is stored under a spare number, holds no quota, and ends on its satellite's word. |
| Of two grants under one id, the first to be read was kept. It could say `ran: no` while the other ran. | Both are kept, and the id shows the one that ran. |
| An order that one branch cancelled, and the other had sent up, ran and stayed `cancelled`. | Its receipt halts the nation, and corrects the ending. |
| Sealing left no mark in the copy, so a rollback past only that was not seen during a cut. | It adds an empty entry. |

## Options for the serial
- *A new serial at each start,* so that branches never share one. A random jump makes every nation's serials long after a mere loss of power, and takes away the satellite's proof of a rollback. Windows and ids would still clash.
- *Renumber the lost order.* Its desk was told a serial, and its satellite knows it by that.
- *Keep the serial, and store it under another number.* Chosen. Spare numbers count down from the end of that life's serials. Taking the next free serial would have displaced every order that was read after it.

## The limit
Take two runs. In one, the nation grants an order, the order reaches only machines that are then out of reach, and all the disks go back to just before it.
In the other, the nation loses power just before that order, and the same machines are out of reach. Every disk that a start can read, and every answer that it can get, is the same in both.
So it must do the same in both. If it waits, a cut or one dead station after a loss of power stops a sound nation, and a cut-off nation must go on granting. If it goes on, it may grant the lost order's quota again.

Only making each grant wait for a majority of the stations would tell the two apart, and no grant may wait for the copy. So this stays, with a bound:

- The satellite runs no two orders at once, none twice, and no more than the nation's quota. One of the two grants is refused on board, and may be a partner's if the quota was lent.
- The nation halts as soon as any trace comes within reach, and both branches' orders then end truly.
- A mirror or a satellite knows no ids. An order that only they have seen can't be rebuilt, and its id is `unknown` from the halt on.

`TestBothBranchesOfAnUnnoticedRollbackEndTrulyAndNothingOverlapsOnBoard` plays 60 random forks against a real satellite's rules.

That argument doesn't cover [a deed that was delivered and not yet published](../earmarks-review.md#a-lender-that-is-rolled-back-misses-a-trace-within-its-reach). Its borrower is within reach, and no start looked for it. That was [bug 303](bug-303-a-rollback-past-a-delivered-loan.md).

We did not make 404 wait for the partners' copies too. They are ahead of every station only if all were down, and a partner can be gone for good, where a station can be removed.

## How the rest was fixed
All of the above assumed that no answer may wait for a station. [Now each does](bug-502-the-last-second.md), and `TestDisksThatGoBackPastTheLastOrderDoNotGrantItsWindowAgain` passes.
