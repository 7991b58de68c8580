# Bug 248: a leader that has lost only a few links refuses orders that a sibling would grant

What this entry leaves open was later closed, or bounded, by [one failure detector](../one-failure-detector.md).

## How it showed
A reviewer read it in the code, and real processes showed both halves. Among four nations, a leader that could not call the only willing lender refused an order `no_energy`.
One that could not call one station of two refused an order `no_pass`. Its siblings reached everything.

These are wrong answers. Any link may be cut (P37), and the nation could reach that lender (P94) and had that contact (P29). [Bug 16](bug-16-a-leader-that-reaches-nobody.md) had put it down as a cost.

## Cause
A leader that reaches half of the stations and most partners keeps the lead, so that no liar can move it. A follower asked its leader which lenders it hears, but a leader asked nobody.

## Fix, for lenders
The lead stays where it is. A replica that misses a partner asks each sibling which it hears, by the call that followers already made (`node/sibling_lenders.go`).
If one hears all that it does, and a lender more, an order that might be helped gets 503. The client turns to another replica, which asks for the loan, and the deed reaches the leader through a third nation.
Since the sibling must hear strictly more, no two replicas send a desk to each other.

If each replica has lost another lender, none hears more. An order that a sibling's lender might help then gets 503 too, but only for 20 s at each replica, over all its sendings.
That gives the client time to try the others, and an order that all lenders decline does not go round for good.

## Still open
- **Stations.** Only the leader talks to them, so no sibling can answer in its place. We built a last step in the order of `reach.go`: the replica that misses fewer stations is better placed.
  The order was then granted. But `TestWhenALeaderMakesWay` failed, since a partner whose stations answer only followers then moves the lead. The hold-off bounds that, but is used up by it:
  with both siblings holding off for up to an hour, a leader that really lost every station would stay. That is worse, so it was left out. Sending segments through a sibling would need a new call.
- **Lenders.** A queued order waits for a lender that its leader can't call. If each replica has lost another lender, a desk that tries only the leader is refused after the 20 s.

## Tests
`TestALeaderRefusesNoOrderThatASiblingCouldBorrowFor` fails without the fix, and `TestNoTwoReplicasSendADeskToEachOther` holds its rule. `TestALeaderRefusesNoOrderThatASiblingCouldSendUp` and `TestAQueuedOrderGetsALoanThatASiblingCouldAskFor` are expected to fail.
`TestAnOrderIsNotRefusedThoughEachReplicaHasLostAnotherLender` fails without the 20 s. `TestAnOrderThatNobodyLendsForIsRefusedThoughEachReplicaHasLostAnotherLender` and `TestAnOrderIsLeftToASiblingWithOtherLendersButNotForEver` hold their end.

## Cost
While a replica misses a partner, it calls each sibling twice a second. A desk that knows only that replica's address gets 503 for such orders until the link is back.
While each has lost another lender, a refusal that the mirror can't foresee takes 20 s.

## Review
A tester sent some 1,800 orders to all three replicas of one of four nations, on real processes. A partner, the nation itself and one link were cut and healed, with a sibling paused, killed or restarted.
One order got 503, just as a cut ended. Orders on the nation's own quota were all granted by the replicas that ran. Those that needed a loan were refused only during a cut of the whole nation, or just as it began or ended.
The case in which each replica has lost another lender was real, if the order was sent to the leader. The 20 s were added for it, after this review.

A second reviewer read the 20 s, which can only put off a refusal, and saw their test fail without them. Both tests on real processes passed 20 times of 20, on a crowded machine.
The queued order's wait is real, and breaks the API's word that the queue borrows for it: in four runs of five it was still queued after 45 s. No mend was built.
