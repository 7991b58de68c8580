# The console in an outage

## A reload with most stations dead
The console waited for `whoami` and the fleet before it drew anything. Both wait for the stations, so it showed one line, and hid the Roster page that can remove dead stations.

| option | verdict |
|---|---|
| Let `whoami` and the fleet skip the gate | No. A token's role and the fleet are in the ledger, and may be unconfirmed. |
| Keep the role in the tab | It mends a reload, but not a new tab. |
| **Draw the frame from the status alone** | Chosen. The Roster page offers its controls while the role is unknown, and the node refuses a token that may not use them. |

We had guessed that reads fail as soon as the stations are dead. They go on until the ledger next changes, or all replicas restart, so the test waits for that.

The warning that one more loss would stop the nation shows only once a station is down. A nation of one or two stations is always in that state, and an alarm that never ends is ignored. Its Roster page says so instead.

## Sets and campaigns go through the outbox
At `567762f6` each had a button to press again, and a reload forgot the ids. They now take an order's way: sent until answered, kept over a reload, and a second one for the same pass or area takes a confirmation.
A file of orders doesn't, since it may not fit in the tab's storage. Its ids come from its rows, so it can simply be sent again.

Previews, dry runs and batches carry no write id. The console keeps only the last write's id for a second press, and a preview would have displaced it.

## The API's words
Advice is written for programs, and names fields such as `not_after`. The console puts the form's labels in their place, in `plain`. Advice as data would be sturdier, but every reason would need its sentence twice.
A file's bad rows are left as they are, since its columns do have the API's names.
