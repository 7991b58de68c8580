# The check of promises, with the desk's features

[At ledger 42](promises-at-ledger-42.md#all-51-scenarios-at-9d1d9bbb), 11 of the 51 scenarios of [the outside check](../bench/promises/README.md) broke, and most causes were guesses.
A model that wrote none of the product traced them, and added seven scenarios and seven checks.

## Why they broke

| scenario and check | whose fault | evidence |
|---|---|---|
| `disaster`: `no_overlap`, `within_quota` | The check's, and a gap in the guarantees | [Below](#the-lost-order-that-was-sent-again) |
| `restored-life`: `audit_trail` | The check's | After a new life, a list can have two attempts of one id. The check looked the first up by its own name for it, "o-1289, before its last attempt,", which no trail has |
| `flood`: `available` | The check's | It found no answer from 27.2 s to 42.2 s. But the flood's faults show that its last sender had ended by 30.2 s, and the next order to that nation was sent at 42.2 s. A replica was dead from 26.0 s to 28.5 s, and each sender keeps to one replica. The calls were not kept, so that the counted failures were that replica's is an inference |
| `crisis`: `all_or_nothing` | The product's | Bug 129. Three votes stopped a lender's deeds just after it had debited one. A replay held, since no loan fell in that moment. The check stays as it is |
| `new-key`: `no_stall` | The product is slow, within its documented 5 s | Four seconds after the cut ends, the scenario kills the leader of a lender that nation 0 reaches only through a third. In a replay, nation 0 answered its waiting orders 2.1 to 3.8 s after that kill, and no other order waited over 1.3 s. So it is not the catch-up. Only a stall excused that replay. The check stays as it is |
| Eight scenarios: `names_missing`, and some also `earmarks`, `promised_loans` or `prompt_no` | Starvation, as far as replays can show | Most were `cutoff_too_close`, which a nation may say for 4 s after one commit of over 100 ms. The check notes a stall only when no processor is idle for half a second, and nine runs that shared 32 cores left a few idle. The earmarks had stood 2.0 or 2.1 s when first blamed. Replayed on the same seed on cores of their own, none of the eight broke in these ways |
| `lost-lender`: `names_missing`, in that replay only | The check's | A lender had promised a loan and lost its disks, so the borrower's earmark kept that hour `uncleared` in the new life. Three orders for it were refused `witnesses_unreachable`, as the manual says |

### The lost order that was sent again

A replay on ten cores, with no stall, broke `no_overlap`, `budgets` and `within_quota`:

| wall time | order `o-1216` |
|---|---|
| 16.05 s | is granted as serial 453, and sealed |
| 16.07 s | Its nation loses every disk, and with them this order |
| 17.40 s | Its satellite loads it, from a station's booking |
| 17.49 s | The satellite hears of the new life, and drops it as `superseded` |
| 20.39 s | The new life grants its seconds to `o-1671` |
| 27.69 s | The desk sends it again. It is a new order with another window, and runs once |

So no two orders that could run ever shared a second. The check already let a lost order end when its satellite hears. But it went by the id, and so took the second order's `executed` for the first's.

The guarantees were wrong by their letter, though. They said that an order counts until it is cancelled or expired, and nobody ever reports a lost one as either.
Against the brief, the loss itself is the exception: a saved order survives any crash, but not the loss of every disk within a second.

It had taken luck to show this. The scenario `last-second` now does it on purpose: partners ask for the lost windows twice a second, from the loss on, and it fails unless one gets the window of an order that was also sent again.

## After the last change, at `7337a725`

Each scenario had cores of its own, three for three nations and six or seven for seven, and its disks in memory. Both seeds are new, and nothing was played twice.
**These runs were starved all the same,** since the machine is a virtual one, and its host withheld much of its time. So they judge answers well, and timing poorly.

### Seed 8401

60 of the 60 scenarios were judged: 858,816 requests, 459,623 saved orders and 751 faults. The host withheld 28% of their cores' time.

| verdict | count | scenarios |
|---|---|---|
| held | 42 | `overload`, `urgent`, `campaigns`, `bulk`, `last-second`, `full-room`, `restored-life`, `silences`, `flood`, `images`, `exact-windows`, `new-life`, `revoke`, `new-key`, `change-key`, `strangers`, `year-ahead`, `step-downs`, `leaders`, `early-restart`, `rosters`, `second-restart`, `chaos-of-three`, `kill-all`, `slow-stations`, `slow-nation`, `deaf-leaders`, `slow-clocks`, `clean-restart`, `new-station`, `satellite-kills`, `spent-token`, `mixed-disks`, `stale-stop`, `cut-short`, `fast-clocks`, `odd-fields`, `left-out`, `crossed-loans`, `one-place`, `time-server`, `drain` |
| held, but only because a stall excused a delay, an expiry or a retryable refusal | 9 | `changes`, `lone-vote`, `small-shares`, `stale-epoch`, `mid-loan`, `lost-lender`, `old-backup`, `splits`, `retire` |
| broke | 9 | `desk-chaos`, `disaster`, `lost-campaigns`, `crisis`, `named-witnesses`, `satellite-clocks`, `away`, `chaos`, `flight` |

### Seed 8402

15 of the 60 scenarios were judged: 351,055 requests, 305,638 saved orders and 124 faults. The host withheld 29% of their cores' time.

| verdict | count | scenarios |
|---|---|---|
| held | 9 | `odd-fields`, `strangers`, `one-place`, `left-out`, `changes`, `bulk`, `crossed-loans`, `campaigns`, `small-shares` |
| held, but only because a stall excused a delay, an expiry or a retryable refusal | 3 | `lone-vote`, `urgent`, `disaster` |
| broke | 3 | `desk-chaos`, `overload`, `last-second` |
| not played, for want of time | 45 | all the others |

### What broke

| run | check | cause |
|---|---|---|
| `disaster`, 8401 | `true_endings`, `ran` | **A stated limit of the product, and a break of the brief.** `o-1117` was granted 0.65 s before the last disk was lost, and lost with it. It had reached a station, and ran at 30.3 s, before its satellite heard of the new life. The desk sent it again at 34.4 s, and got `refused`, `no_pass`, `ran: no`. The manual says that such an answer says nothing of the lost order, but the answer itself doesn't |
| `crisis`, 8401 | `all_or_nothing` | **Bug 129,** for one deed of three seconds, by the nation that has three votes against it |
| `lost-campaigns`, 8401 | `scenes` | **The same loss of the last second, for endings.** Six scenes were `planned` in the new life, though their orders had been shown as ended. We traced one: it ran 0.9 s before the first disk was lost, and was shown `executed`, then `sealed`, and `executed` again once its satellite had reported. The manual speaks only of losing orders |
| `disaster`, 8401 | `copy_whole` | The check's. It allows half a second to kill the three replicas, and that took 1.15 s. The three grants that it blamed came from the true ledger meanwhile |
| `desk-chaos`, 8401 | `policy_kept` | The scenario's. Its load begins before the strict policy is set, and the blamed loan was asked for before that |
| `named-witnesses`, 8401 | `names_missing` | Not known. One retryable refusal called a lender silent that was on its own side of a cut. That lender lacked its witnesses, so it could not have lent |
| `desk-chaos`, `chaos`, `flight` and `satellite-clocks`, 8401; `last-second`, 8402 | `names_missing` | Probably starvation. Each had one `cutoff_too_close` outside a noted stall |
| `disaster` and `away`, 8401 | `earmarks`, `prompt_no` | Probably starvation. One status showed an earmark of 4.5 s, and one refusal took 2.06 s, where 2 are allowed. Those runs stalled for 35 and 16 s |
| `desk-chaos` and `overload`, 8402 | `earmarks` | **Not traced, and may be the product's.** 48 and 72 statuses showed earmarks of up to 2.8 s and 2.6 s, which no fault or noted stall explains |

No check of overlaps, budgets, stale epochs, running twice, turns, saved orders or the 10 seconds broke, and no stall excused one.

The selftest of these records did not finish in time. On earlier records, in several runs, it caught all 195 plants for the 81 checks.
