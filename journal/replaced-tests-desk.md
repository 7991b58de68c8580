# Replaced tests: the desk and the worldwide Accord

These changed with commit `567762f6`, and came back with it. That commit's own `journal/replaced-tests.md` also has changes that did not, such as less load beside the trials.

[A later review](replaced-tests-45.md) checked this page against the merged code. Two things differ there: the new kinds of run begin at seed 10,000,000, where `TestNewSeeds` meets them all, and the deleted test is back.

## Urgent and changed orders
No fault test was replaced. These checks changed.

| change | why it is as strict |
|---|---|
| `saved_orders_survive`, `acknowledgment_order`; `saved`, `ack_order` and `turns` allow for passing | Only for an order that says that it was passed, or one that was sent as urgent. New rules, with plants, judge those. |
| The checks that an order which fits is granted leave out `not_replaceable`, and orders of all-or-nothing batches that another may have sunk | They failed on the first runs that had such orders, which no earlier workload has. `grants_match_requests` and `changes` judge those refusals, though less sharply. |
| STAPI's test of an order's defaults wants `acknowledge` left out, and not `now` | The nation's policy now fills it in. No fault test. |

## With the worldwide Accord
`TestAnAccordSpreadOverMachinesIsCutOnScheduleAndAudited` had not failed. It keeps its workload and its checks, and adds a history, a killed leader and a paused station. Its clock starts 15 s later, for the loading.

## The check of promises
| check | was | is |
|---|---|---|
| `campaigns`, which is new | In the first run of `lost-campaigns`, it wanted the orders of a campaign that a new life had cancelled to show `cancelling` | Those end `superseded` on their satellites' word, as the manual says, and `new_life` sees that they don't run afterwards |

## Their review
By a model that wrote none of them, from the diff alone, before that commit.

| change | verdict |
|---|---|
| Lane numbers may rise, and urgent orders may pass | The same for a run without urgent orders, where an order that says it was passed is blamed. Routine orders are still judged by their first acknowledgments. |
| Refusals of replacements and of all-or-nothing batches are left out | Nothing is lost for older kinds of order. For the new ones it is thin: the outside check judges only a batch's first order, and no retryable refusal. `needless` counts none of them. |
| A third of the seeds from 3,000,000 have urgent orders, and a sixteenth from 1,000,000 have nine nations | More cover, but such a seed no longer plays its old run. So its passing shows no fix. `TestNewSeeds` never reaches the seeds with campaigns or small shares. |
| Checks go by `DealtBudget`, not `Share` | The same without pieces. With them, the auditor trusts the product's own deal, which `rotation_test.go` checks. |
| The drill across machines gains a history, two faults and 15 s to start | Stricter. The 15 s come before its clock starts. |
| `TestAFileOfOrdersIsReadAsSavedOrSaysWhyNot` is deleted | Its kinds of input are in `orderfile_test.go` and `text_file_test.go`. No fault test. |
| `TestOrdersAreAcknowledgedNowUnlessTheySayOtherwise` | It is `TestOrdersAreAcknowledgedByTheNationsDefaultUnlessTheySayOtherwise`, since STAPI now leaves that to the policy. |
