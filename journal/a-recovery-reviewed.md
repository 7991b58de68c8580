# A recovery, reviewed

A second model read the design of a recovery from the keepers' log, and `spec/sites.pml`, against the code of `e3f91c7b`, before it was built. Nothing here was run: each finding is from reading.

**The core held:** the claim, the second round of questions, and covering a quorum's heads. But the model was too kind in three ways. Every write moved the head, a head and its log landed together, and any ledger that ever was could be rebuilt. Those hid findings 1, 3 and 4.

| | the order of events | the mend that was proposed |
|---|---|---|
| 1 | An order goes on board, or a deed arrives. That adds to a published log, and not to the log of changes, so the gate passes it. The disks are lost. The recovered ledger lacks an entry that a partner holds, and halts or signs a rival. Likewise a fenced site could take up a satellite's new boot, and send it an order that the new site had cancelled. | Whatever is published or acknowledged moves the log of changes. |
| 2 | A fenced site sees the claim, and halts. That opens its gate, and it books empty segments, under the same key and with later versions. They displace the new site's. | Such a halt is as silent as a restored ledger, and each recovery raises the versions. |
| 3 | Power fails between a keeper's two flushes. Its head is then ahead of every log, so no ledger covers it, though it was never confirmed. | The copy's record says which log it was to be answered with. |
| 4 | A recovered site sends its first head, and dies before its first base. Only ledgers of the old ballot can be rebuilt, and none covers that head. A spare could also become a keeper with no base. | The recovery is an entry that follows the old log. A change of keepers waits for their bases. |
| 5 | A fenced site has nothing unsafe, and so answers reads for ever, also with a token that the new site has revoked. | The loss of a quorum adds a change, and a recovery waits that out. |
| 6 | A start or a fresh reading counts a claimed keeper, since only the sender judged claims. Old disks take a claim under a newer key for forged. | Every reader judges claims, as it does heads. |
| 7 | One old disk survives, and wins the election against the recovered one. | The new disk has a new history. |
| 8 | A recovery claims, and is then refused. The sound centre has halted for nothing. | Run the whole test once before claiming, and claim no spare. |
| 9 | A fenced site changes the roster's replicas, which passes no gate, and shuts the new site out. | A limit. |
| 10 | A later new life reads a fenced site's unconfirmed pieces from a spare. | A limit. |
| 11 | A centre gives most keepers empty machines, hears every station, and fills them. | [Who goes on alone](who-goes-on-alone.md). |

Countersignatures, deeds, votes, assents and settings of the time all move the log of changes already. A watch's position has its batch's nonce, so a lost one gets 410.
