# Changes to the check of promises for ledger 41

[The outside check](../bench/promises/README.md) had to learn the new protocols. This lists each change to how it judges, and why.

## Stricter

- `witnesses` allowed a loan to be debited 4 s into a cut. It now allows the 3 s that the documents promise.
- `names_missing` no longer lets a refusal name a partner that a third nation could have reached.
- `true_times` skipped a nation if any of its clocks had gone wrong. It now skips one only if most did.
- `recovers` now judges a nation that has had a new life.
- `deaf-leaders` gave a leader 8 s to hand over. It now gets 5 s to go through a sibling.
- `new_life` now wants that no satellite runs an order of the former life once it has logged the new.
- `no_record` let any order without a window end so in a new life. Now it must have been queued, or refused as retryable. A halted ledger may now say the same of those, since a later attempt may be among its lost entries.
- `fencing`, `final_refusals`, `prompt_no`, `copy_whole` and `shut_out` are new, and so are the scenarios `stale-epoch`, `silences`, `early-restart`, `restored-life` and `disaster`.

## Wrong, and replaced

Each of these was traced in its record first. The first three broke at d1352d74, seed 6101.

| check | what it said | why that was wrong | now |
|---|---|---|---|
| `names_missing`, in `crisis` | 16 refusals named the witnesses of nation 6, which could answer | Three of its six had voted to revoke it, so it had no quorum. The reason is documented as "can't have the deed countersigned" | A witness also counts as unable for a day after its own vote. A new plant blames witnesses that would sign |
| `new_life` | 5 refusals of the new life were gone | A higher attempt had replaced each, as it should | The last attempt is judged. `attempts` doesn't judge this nation, so an earlier attempt from before the loss must still have had its successor by then |
| `no_overlap`, in `new-life` | 2 grants of the new life overlapped orders from the last 0.31 s before the loss | No ledger can ever show a lost order's ending, so the check took it to be in force for good. Its satellite had logged the new life, and fenced it, before the second grant | A lost order is in force until its satellite logs the new life, and for good if it runs. A new plant grants its seconds before that |
| `names_missing`, in `disaster` (c599c705, seed 6103) | 1 refusal named the witnesses of a nation in its new life | That hour was still `uncleared`, for which the API documents this reason | It is true until that satellite has logged the new life, and for the rest of that hour and the next |

## A scenario that proved more than it was meant to

`stale-epoch` rolls back a cut-off nation's replicas and all its stations, since no sound nation sends a stale command. That is beyond the faults that are survived, and
the nation then believes in quota that it has given away. The first version let it lend freely before the rollback, and `quota_sum` rightly broke on one forgotten loan.
No check was given an excuse. The nation now bars lending on all but one satellite, so the one gift is all that it forgets. For that hour of that satellite
the nations' beliefs do add up to too much, by design, and `fencing` judges what the satellite makes of it.
