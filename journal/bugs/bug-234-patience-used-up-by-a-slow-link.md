# Bug 234: a slow link used up the patience with a lender that gave all it was asked for

## How it showed
The review of [bug 221](bug-221-a-slow-lender-taken-for-deaf.md) ran the tester's orders again on real processes, with no fault. At a round trip of 1.5 s, the first six were granted and the next six refused for good.
At 1.2 s and six at a time, 8 of 36 were. At 3.5 s all were, some at once. The status showed the lender as `direct` throughout.

## Cause
- Each try of an ask had a second, so no answer ever came in time. The ask was sent three times, and the lender gave each time.
- Every ask then counted as unsettled, though its deed came. That used up the 20 s of patience that are meant for a liar.
- A lender had 3 s to answer the empty survey, however long a round trip took.

## Fix
- A replica times each partner's answers, and sends an empty survey every 5 s to keep that up to date (`timeLink` in `node/deaf.go`). On a slow link an ask's 3 s go to two tries, or one.
- A lender gets its patience back if all that it was asked for comes within 8 s more (`awaitLateLoan` in `node/ask.go`).
- It is not given up as deaf before a round trip and a second have passed.

## Tests
`TestOneAskIsEnoughOnASlowLink`, `TestASlowLenderThatHonoursEveryAskUsesUpNoPatience` and `TestALenderIsNotTakenForDeafWithinOneRoundTrip`, one for each.
On real processes none of 174 orders was refused, at six round trips from 1.2 to 4.5 s and up to eight at a time. A one-way cut still brought the refusal in 4 s, at 80 ms and at 1.2 s.
[Bug 235](bug-235-a-slow-no-uses-up-patience.md) is what it left.

## Cost
One small call from each replica to each partner every 5 s, or two on a slow link. Beyond a round trip of 2 s, a one-way cut takes that much longer to bring a refusal.
Where answers take over half a second, an ask turns later from a replica that hangs. A liar can keep one order waiting for as long as it lends late, and in full, for others.
By the code, an order that needs several asks in turn on a slow link may be told to try again for as long as those take over 5 s.

## Also shown by pauses
A tester found the same fault with no slow link. A lender was paused for 2 s, again and again, and lent after each pause. In the fourteenth, an order was refused for good, in 3 tries of 3.
`TestALenderThatOftenStandsStillForAMomentStillLends` fails without this fix.

## Review
Both tests on real processes fail without the fix. On real processes a cut, one way or both, brought the refusal within 4.1 s at round trips of up to 1.5 s, and in 5.5 s at 3.5 s.
It took 4 s just after an answer that a pause had held up for 3.5 s. By the code, the empty surveys are not counted as asks, and add a fifth of a call a second for each replica and partner.
- **Broke:** it takes no liar to keep an order waiting. At 3.5 s, one that its lender's floor withheld had no answer in a minute, since each loan for another order restored the patience.
- **Fixed:** no order is in doubt for over two minutes (`TestEachOrderWaitsForASlowLenderButNotForEver`). That one was then refused after 124 s.
- **Broke:** among three nations at 3.5 s, an order that both floors withheld had no answer in 150 s. Two asks in turn outlast every sending. Before, it was refused in 4 s, as all were.
- **Fixed:** after those two minutes an order has its last try with no round (`TestAnOrderGetsItsLastTryThoughEveryRoundOutlastsASending`). That one was then refused after 126 s.
- **Mended, from the code alone:** nothing waited for `awaitLateLoan` at a stop, so it might have read a closed ledger. Its round now does (`TestAWaitForALateLoanDoesNotOutliveItsRound`, which fails without that). Another reviewer confirmed that, and it passed 400 times with the race detector.
- **Not of this fix:** at 3.5 s, a link that was cut had not come back 45 s after the cut ended, since a handshake had 5 s ([bug 242](bug-242-a-slow-link-never-came-back.md)). At 3 s it had.
  At 3.5 s a pause of 2 s at both ends also looks like a cut, and one of 1 s doesn't.

The mends above were reviewed with [bug 235](bug-235-a-slow-no-uses-up-patience.md#review). By the code, a round's wait for late loans holds up no order and no other round.
