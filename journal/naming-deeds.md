# Votes name deeds by their contents

## The problem
A ruling knew deeds by number, and a revoked key can sign any number again. With a partner to carry the deed up, its thief could take
the next mandate's seconds for 72 hours. A test of ours showed it, and [we had left it](modelling-deeds.md#backdating-again).

Four things made it hard. Certificates go up at 32 kbit/s, and a nation may have 100,000 deeds in force. A motion must carry before a
backlog of deeds has been read. A voter may hold deeds from a lender's answer that no log has brought. And we don't want to rely on every ledger holding every deed.

## The options
Only the last was built. The other sizes are arithmetic.
- *Every digest in the vote.* 3.2 MB for each voter.
- *The head of the giver's log.* 32 bytes, but it can be checked only by reading the whole log, which no satellite can, and it misses early deeds.
- *A hash chain in each slot, and its head in the vote.* At most 72 heads for a satellite. But a satellite usually has only the start of a chain, and
  can't tell a forged start from a true one without the later deeds, which are larger than their digests.
- *A path with each deed, brought by its borrower.* Only deeds in use would cost anything. But those already on board would be in doubt until their paths came. Anyone could
  then end a borrower's orders by bringing the bare certificate first, and a borrower that is cut off would never know to send a path.
- *A hash tree whose branches travel by themselves,* with the root in the vote. **Chosen.**

## The rule
**A deed is void once a majority is known to have voted without it.** The cut stays, and acts at once; inventories only ever strike more.
So there is no state of doubt, nothing waits for anything, and the order of arrival makes no difference. The price is that a forgery below the cut
counts until the branches come. Withholding them from a satellite gains a liar nothing over withholding the certificate.

The tree goes by satellite and hour, and a branch is named by its digest, so what voters agree on is sent once. With 100,000 deeds spread over 240 satellites
and 72 hours, and 100 more between each vote and the next, the certificate has 470 bytes, the worst satellite needs 29.7 kB (7.4 s of uplink), and each voter publishes 3.9 MB.
A satellite reports the highest branches that it lacks, and owners send what lies below those.

At that size, on a busy machine and a store in memory, drafting a vote holds the ledger for 140 ms, and the inventory is 30 commands of at most 2 ms each ([since made four times as large](attacking-authority.md)). The vote that
carries takes 150 ms to apply, and each later one about 200, since every deed is looked up again. With 32 voters that will be more, and we have not measured it.

## What followed from it
- **Certificates merge.** We used to keep the one with the lowest cut. Sets of deeds have no such order: a liar could vote again with a lower cut and a new
  deed. A ruling now has every vote that any certificate had, and a nation with two different votes counts as having seen nothing.
- **A vote no longer waits for the deeds that it claims.** That guarded against a voter who claims numbers that are yet to be signed. Its inventory can't name those.
  It can hold the inventory back, but it could always make the certificate itself.
- **Unseen deeds are void, not fallen.** A fallen forgery would still destroy the quota. And since a forgery can take the true deed's number, or all 256
  places of its hour, it must give way to the true one. The giver's own ledger keeps its debits as ever: the model finds two acknowledged orders if it doesn't (`REFUND_UNSEEN`).

## Wrong guesses
- We first added later votes to a ruling only while an inventory was missing, so that a fifth vote could not strike a deed that one of the four alone had been sent.
  But then an accomplice need only vote early, with its forgeries named, and no number of honest votes would help. Now every vote counts, and a
  voter publishes its early deeds, so that later voters name them too. One that a majority votes without at the same moment is still lost.
- An inventory at first omitted all deeds for past hours, which its voter had merely forgotten. The API would have listed all of a nation's history as fallen.
- With the forgery struck on board, the true borrower's order still expired. Its ledger remembered that the satellite had reported a deed of that number, and didn't send its own.
  It now forgets those reports whenever the satellite's rulings change.

## The model
`spec/deeds.pml` now lets the revoked key backdate, and each ruling name any of the deeds so far. It holds with two deeds in 726,561 states. Two long tests
add a third deed, and let each ledger get the inventories late; they hold too, the larger in 11.7 million states. Going by numbers alone, and letting a
forgery debit, are each found within 600 states. The model has one second, and no lying voter; `TestADeedCountsUnlessAMajorityVotedWithoutIt` covers the counting.
