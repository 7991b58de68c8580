# A replica that stalls

A refusal is final, and a lender that is silent for a second counts as cut off. So a starved machine refuses orders that could
have been granted. `TestPartnersLendAndPassOnNews` had failed so in 2 of 28 starved runs.

We did not lengthen the silence. Every real cut would then hold up refusals for that much longer, and their wait is part of the main number.

But a replica can tell when it has stalled itself. We paused one and sent it an order as it woke. We expected `no_energy`, and got
`no_pass`: the leader took every station for unreachable too. A replica that misses 400 ms now gives the lenders and stations
that it heard before some 3 s to be heard again.

That mends a pause. It does not mend starvation. With the whole test on one core beside 110 busy loops, 5 of 16 runs failed
before, and 4 of 17 after. Later, with the machine more loaded still, most runs failed. Traces showed three causes:
- The replica crawled, but missed no beat. Counting a slow commit as a stall too left 11 of 12 runs failing, against 12 of 12, so we left it out.
- A deed was promised, and had not come after three tries of a second. A borrower can't wait for ever on a partner's word.
- The client sent its order to all three replicas. One saw nothing to borrow and refused it, while another's loan was on its way.
  We did not find out why it saw nothing.

A desk that must not be refused on such a machine should send `if_short: queue`.

## A new leader took one chunk for a backlog
`TestReplicasThatForgetOrOversleepGiveNoWrongAnswer` failed in about half its runs: an order of 1 J was refused `no_energy` just after an election. Its nation had
lent the whole hour, and had to borrow. We first suspected the lending rules. A trace showed the new leader giving up on a lender that it heard well.
Only leaders follow authority, so a new one starts each log afresh. While it committed the first chunk, the lender counted as heard but not caught up with.
Now only a chunk that stopped short of the log's end shows a backlog. The test is unchanged, and passed 12 of 12.
