# Bystanders hear of a deed with their next tick

## The problem
Every nation commits every deed, and then its receiver's word that it has arrived. Among seven nations that was twelve commits on top of the giver's and the witnesses'.

In a crisis's 4.9 cores, applying all of partners' authority took 0.03, and checking their deeds' signatures about as much. So the deeds themselves are cheap.
But a commit takes about 1.5 ms of processor time on three replicas, and 22 deeds a second could cause up to 260, or 0.4 cores.

## Options
| option | verdict |
|---|---|
| Only its parties commit a deed, and to others it is news in the mirror | Not built. It saves the commits and that last 1%. But a borrower needs its lender's deeds to others in its own book, as the grounds of a loan and before it seals an order on an [earmark](earmarks.md). It would have to fetch and check those while the order waits |
| **A chunk that has only others' deeds, or arrivals, goes in the batch of the leader's next tick** | Chosen. It saves the same commits, and changes no format or rule |

Such news is up to 100 ms later. It goes at once if an order that waits could use its satellite, or as soon as one begins to. It is applied before the tick, so no sealing is later.
A deed to the nation itself, or a vote, can wait behind it in the same log for those 100 ms. A backlog never waits.

`TestANationSpendsNoCommitOnHearingOfOthersDeeds` shows the saving.

## With 36 nations
Commits no longer grow with the deeds. By calculation, a million deeds an hour would take each nation about 0.1 cores to check and apply.
Each ledger still holds every deed of the hours to come, and a nation that returns must still take in all that it missed. If either becomes the limit, build the first option.
