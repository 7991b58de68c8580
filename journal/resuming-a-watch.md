# Resuming a watch

**The problem.** A watch of many orders ended whenever its replica did, and the desk had to list everything again. An urgent order makes that likelier, since it can change thousands of orders in one commit.

| option | verdict |
|---|---|
| Keep the last changed orders in each replica's memory | An exact replay, but it keeps tens of megabytes of pointers alive, and a replica that has restarted has none. Not built. |
| Read the log of changes that feeds [the copy](a-copy-elsewhere.md) | It is there already, but it leaves out sealing and going on board. |
| Store each changed order a second time | An exact replay, for twice the writes. Not built. |
| **Store only the changed orders' numbers, once for each batch** | One small write a batch, on every replica, and it comes with a snapshot. A replay shows an order as it now stands. Chosen: its history has the steps between. |

An event's id is the ledger's version and a place in that batch's list. A position counts only if its list exists. So one from a history that the nation has lost gets 410, with no rule of its own.
The last list before the day's limit is kept, or a watch of a quiet nation could not resume.

A replay is read in pages, each from a snapshot that is taken together with the subscription. The page that reaches the end keeps its subscription. So nothing falls between the replay and the live changes, and a slow reader holds no snapshot.
