# Attacking the carriage of deeds

[Deeds had moved](deeds-for-their-parties.md) from the ledger to the mirror. The mirror was built for news, on which nothing rests, and votes now rested on it.
So we asked what the ledger used to do for a deed that the mirror doesn't. It never forgot one, it refused the false ones, and it kept each giver to a budget. Each of the three hid a fault.
Every fix below has a test that failed before it.

## A checkpoint emptied the mirror
A reader that is too far behind gets a checkpoint, and threw away all that it had of that nation. But a nation can sign one whenever it likes, and a mirror took 750 a second. So a nation that expected to be revoked could:

- **Take back its loans.** After one checkpoint all three voters voted without a loan that they had seen.
- **Hold up the vote.** A reading that a checkpoint interrupts doesn't count, and the replica says 503.
- **Empty its room** in the mirror, which is all that bounds the deeds for past hours that a ledger saves for the record.

We weighed refusing a checkpoint that is too recent. The mirror has no clock, and a liar chooses the date. We also weighed refusing to vote with fewer deeds than the ledger has collected, which
would have let the liar stop the vote for good. **Now a checkpoint leaves the deeds alone.** Their count may jump forward after one, and never back. Each checkpoint also costs a second of its signer's allowance, since a flood of them kept a processor busy.

## A vote named both halves of a double loan
The mirror keeps a second deed for the same place, as proof, and checks no signature. So an inventory named it, and the revoked key could sign it afterwards and race the honest borrower to the satellite.
A ledger would have refused it. Checking every signature would hold a vote up for seconds, and a liar would simply sign both. **A vote now names only the deeds that follow each other** in their slot.
An unsigned deed that does follow is still named. It gives no more than its giver could have given openly.

## Deeds to a third nation stalled the ledger
`lending.Holdings` judges partners' deeds while orders wait, and remembers 96 MiB. The mirror keeps 1 MiB of a giver's for each slot. One partner filled the 144 slots of two satellites, and no incident was raised:

| a look at all 144 slots | the first | each later one |
|---|---|---|
| before | 1.8 s | 1.6 to 1.8 s |
| now | 0.1 s | under 0.1 ms |

Those deeds named 100 credits each. With none, which was the worst case afterwards, the first look takes 0.4 s.
A small allowance for each slot would have falsified the picture of honest lenders in a crisis. Instead **a giver is read no further than its budget,** which no honest one exceeds, and
**its deeds count for at most a quarter of the cache,** so they can't push themselves or others out. Three liars together still can.

## A lying pilot could crash its successor
We attacked the flight notices too. A new pilot copies its predecessor's blackouts into its own notice, and fields that it doesn't know came along. So a liar could pad a blackout until its notice had nearly the 900 bytes allowed.
The successor's was then longer, its own ledger couldn't read it, and took that for damage. That is a panic inside a committed command, so on every replica and again at each start. The very remedy for a liar would have stopped an honest nation.
**A padded notice is now malformed,** as a padded deed or vote always was. The test also takes over the longest blackouts that are allowed.

## An order that no station had
`boreal simulate --seed 1102262608876` broke `grants_run` at commit 7e51db4. An order was granted 0.7 s after its last contact had been booked, and that booking's refresh was paced to come 63 s later.
Two earlier contacts were full, as they may be. A cut came 33 s after the grant, and the order was missed.

The simulator paces refreshes a hundred times more slowly than a node does, on purpose, so we could have blamed the test. But a node's large segments wait too, and pacing assumes that an order has other ways up.
Here the leader knew that it had none. **Once a contact's cutoff has passed with a segment that was cut short, later contacts with older bookings are refreshed at once.** That is one more segment for each, and only after a full contact.
With that rule the same seed books the order at its last station 30 s before the cut, and passes. The check is unchanged.
It still assumes that any undisturbed contact had room, so it would blame a cut that falls between the grant and that cutoff.

## A quiet watch
A stream's place stayed inside the last batch that changed an order. After a quiet mission day that batch is forgotten, so a fresh heartbeat's id got 410. The place now moves past the batch.

## Where the model and the code differ
`spec/carriage.pml` has no checkpoints, no budgets and no unsigned deeds, which is where the faults were. It also has one mirror for each nation, where the code has one for each replica.
A replica that is filled, and then cut off alone, votes without what its siblings have seen since. That voids a loan only if a majority of the nations omits it, and its receiver never does. It is listed as a limit.

## Read, and left
These come from reading the code, and have no test. A second reader looked for a wrong answer in them, and found none, so they stay. The last three cost only time. In the first, a loan
of the liar's falls when it is revoked: orders on it expire, truly, and nobody else is given that quota.

- A liar can still date a checkpoint far ahead, so that mirrors file none of its later deeds by slot. Its later loans then fall with it, as do those that it keeps out of its log.
- A partner's deeds to us go through Raft as fast as the collector can check them, 256 KiB at a time, until its room in the mirror is full. In the authority log they were paced.
- The collector looks again at 128 slots in a step. A liar whose deeds wait in every slot of the reference fleet delays an honest deed's late grounds by some 14 s.
- `/v1/quota` checks and judges all that a flood has put into the slots that it is asked about, without a cache.

We found nothing against the token of a clean stop, the ranking of notices, slews at the edges of hours and blackouts, or the receipt for an order's data, beyond the limits that are already written down.
