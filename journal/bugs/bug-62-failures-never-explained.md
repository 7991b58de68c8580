# Bug 62: four failures of `within_quota` were met by changing the checker, and never explained

## How it showed
| failure | what its record showed | what can be said |
|---|---|---|
| 85 J, [first large run](../large-accord.md) | A deed made during the final reading left its giver 85 J short. | Probably a credit that came after its giver's list was read. That record lacks the credits that deeds name. Records now have them, and the reading fetches them. |
| 7 ms, third large run | Energy was granted 7 ms before a satellite, on another machine, logged the cancellation that freed it. | Only a receipt frees a sealed order, so probably the clocks differed. Their offset was not measured. |
| [The check from outside](../testing-the-tests.md), one seed | An order was listed as open, and its seconds as lent. | Explained: that record shows the cancellation first, between the two lists. |
| The same, an earlier run | The same. | That record can't tell which came first. |

## Cause
A record ordered a nation's grants, endings and deeds only by clocks, and a deed has no time at all. So the auditor either blamed
an honest run or, once it had been given slack, could not have seen a ledger that used quota a moment too early.

## Fix
One ledger makes all three, so it can count. An order's grant and its ending each say how many grants and deeds the nation had made by then:
`turn`, in the order's history. The drill and the simulator record that. The auditor (`audit/turns.go`) goes through each nation's grants, endings
and debits in that order, with no slack, beside its checks by the clock. It now also sees a clash with an order that expired before it was sealed.

Three of the four old records can't be judged again, so their causes stay probable and not proved. A new failure of the second or fourth kind
shows in a drill's record which came first. A credit's arrival is still dated by clocks, and the check from outside doesn't read turns.

## Tests
`TestARecordShowsWhichOfTwoCloseEventsCameFirst` has the 7 ms case both ways round, for seconds and energy, granted and lent.
`TestAnOrderThatWasListedAsOpenMayEndDuringTheReading` has the third and fourth. `TestSmoke` wants a turn for every real grant and ending.

## Cost
The ledger's format has two more fields, about 20 bytes for each granted order. Histories in the API have one more field, and a drill's final reading asks for histories.

## The other failures that were never explained
We can't judge these again either. Bugs that have been fixed since would cause some of them, which is not proof that they did.

| failure | a bug with that effect |
|---|---|
| A replica saw nothing to borrow, and refused for good. | [19](bug-19-a-lender-that-blinks.md) |
| A swamped `return` left orders unended, and 1,025 deeds had not arrived with no cut. | [1](bug-01-a-leader-that-is-elected-again.md) |
| `go test ./...` failed once in 22 idle runs. | [20](bug-20-tests-that-fail-now-and-then.md) |
| Catch-ups of 11 to 21 s, two replicas apart for 80 s after a cut, eight missed cutoffs, and leaders that changed by themselves. | None is known. |

## Review
The checks by turns come on top of those by the clock, so a ledger that miscounts gets past nothing that was caught before. The old `TestARecordShowsWhichOfTwoCloseEventsCameFirst` wanted blame from
a record that could not show it. The new one has the same case with turns, both ways round, and three more. The old failures are still not explained for certain, and the README now says so.

## A slow loan's order was refused, at `f678e02a`
`TestAnOrderIsNotRefusedWhileItsLoanIsOnItsWay` failed once in `go test ./...` on a clean clone. It took 13 s where it takes 7, and the refusal was the retryable one that names the lender.
- Beside the rest of the tests, already compiled, it passed 40 times of 40, with up to 190 threads waiting for 32 cores.
- We guessed that a slow set-up leaves the lender marked as faltering. With delays of up to 2.4 s put there, it passed 60 times of 60.
- The lender and the links live in the test's process. Stopping that for 2 s gives the same refusal, which is then the right answer.

So the probable cause, not proven, is that the test's process stood still for 1.6 s while everything was being compiled. CI now compiles first, and runs ten packages at once, not 32. The test is unchanged.

## The same refusal again, at `7eaff2d8`
Compiling first was not enough. In the same run, `TestADeskGetsAnImageThatIsOfUse` got a worse angle from its own quota.
We found two ways to that refusal. CI's logs can't tell which it met, and the trial itself did not fail again unless its cut was lengthened.

### The status said `direct` too soon (fixed)
The trial cuts the link while it swaps in the impostor. Such swaps took 0.5 to 2.5 s under load. Then it waits for `direct`, and orders.
The feed and the heartbeats redial apart. If the feed came first while the lender was still Unknown, the status said `direct`.
The lender could then turn Down before its first echo: in one trace 23 ms after the order was sent.

| cuts | refused before | after |
|---|---|---|
| 0.8 to 2.1 s | 2 of 128, at 1.31 and 1.35 s | not run |
| 1.2 to 1.6 s | 2 of 128, at 1.36 and 1.47 s | 0 of 128 |

Those counts are too small to prove the fix, but all four refusals had the lender Down and its mirror Up.
Now an overdue partner is `direct` only with a stream of heartbeats open (`Peers.Redialing`, tested in virtual time).
Demanding Up would be shorter, but a link would then seem broken during each of the partner's elections.

### The trials starve their own process
Go runs a trial for each core, and each is an Accord, by default of 13 processes. Beside the other packages, 400 to 700 threads waited for 32 cores.
The trials' process carries every link, and a 20 ms ticker in it stood still for up to 1.45 s. Echoes then took up to 2.5 s, and healthy partners turned Down.
The nodes' own tickers kept going, so they rightly blamed the link.

- Not `vfork`: in those gaps nine in ten of the threads that weren't asleep were waiting for a core, and one sample in all was waiting for a child. The main thread had once run for 0.4 s and waited for 7 s.
- Not the disk: no `fsync` beside it took over 0.35 s.

| try | the longest gap of each run |
|---|---|
| as it was | 1.45, 0.74 and 1.31 s |
| children at niceness 5 | 0.53 s, but the nodes starved instead: 721 late ticks against 50 |
| four Accords start at a time | 0.36 s |
| 16 processes start at a time, over all Accords | 0.30, 0.36 and 1.21 s |
| 12 trials at a time | 0.38 s, and under 0.25 s; the package took 48 s, against 55 s in CI |

We first blamed the rush of starts, but the gaps came without it too. Most runs covered only the first 20 s, and other work shared the machine unevenly.

The imaging trial failed once here, just as its lenders were Unknown for 0.15 s. An order for the best angle passes over a lender that is
Unknown (`steepen`), so 0.7 s of silence is enough. That is [bug 600](bug-600-a-lost-best-angle.md).
