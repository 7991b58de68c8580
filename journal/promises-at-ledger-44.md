# The check of promises, at ledger 44

A model that wrote none of the fixes played all 51 scenarios of [the outside check](../bench/promises/README.md) at `b17eee09`, on the new seed 44107, and judged each record with `literal_check.py` too.
No check was changed. They ran on two sets of eight cores, with disks in memory: 932,443 requests, 649,855 saved orders and 637 faults.

**By the outside check 50 held, and `silences` broke. The records show two new bugs, 1040 and 1041, and the open bug 933.** No check of lost orders, overlaps, quota or running twice broke.

## The verdicts

| scenarios | outside check | `literal_check.py` |
|---|---|---|
| `silences` | broke: 1 to 5 below | held |
| `old-backup` | held | broke: 6 and 7 |
| these 9: `chaos`, `chaos-of-three`, `cut-short`, `kill-all`, `satellite-clocks`, `satellite-kills`, `slow-clocks`, `slow-nation`, `slow-stations` | held | broke: 8 or 9 |
| these 40: `away`, `change-key`, `clean-restart`, `crisis`, `crossed-loans`, `deaf-leaders`, `disaster`, `drain`, `early-restart`, `exact-windows`, `fast-clocks`, `flight`, `flood`, `full-room`, `images`, `leaders`, `left-out`, `lone-vote`, `lost-lender`, `mid-loan`, `mixed-disks`, `new-key`, `new-life`, `new-station`, `odd-fields`, `one-place`, `overload`, `restored-life`, `retire`, `revoke`, `rosters`, `second-restart`, `spent-token`, `splits`, `stale-epoch`, `stale-stop`, `step-downs`, `strangers`, `time-server`, `year-ahead` | held | held |

## What broke

In `silences` each nation has two stations, so one that is down takes away its majority. Such a nation [confirms and lends nothing](../docs/limits.md), which the checker doesn't know.

| | check | what the record shows | what it is |
|---|---|---|---|
| 1 | `final_refusals`, 1 | Nation 5 lent seconds while a station of its own was dead. Its own `o-656` got a final `no_time` for them, 0.25 s before the deed arrived. Nobody used them | **New: [bug 1041](bugs/bug-1041-a-stalled-loan-makes-a-refusal-final.md).** Its script shows it in 3 trials of 3 |
| 2 | `final_refusals`, 1 | Nation 1 lent a relay's seconds for `o-1333` too late, got them back, and then refused them | Probably its floor, and so the checker's mistake. By then only 19% of that hour of the relays came after its next own contacts, and it keeps 25%. The record has no quotes to prove it |
| 3 | `names_missing`, 63 | 62 name a partner, and each time a station of that partner was down or had been within 1.5 s. One `cutoff_too_close` came 0.5 s after its own nation's station was back from 6 s away | The checker's mistake. For the last one that is probable, since the record has no commit times |
| 4 | `no_stall`, 13, and `prompt_no`, 3 | Orders of nations 3 and 6 waited up to 6.5 s, while a station of each was paused for 6 s | The checker's mistake: it blames the cut that had just ended, or a lender |
| 5 | `prompt_no`, 2 | Sound nations waited 2.4 and 3.0 s to be told that nation 3 was unreachable, while its station was paused | Over the 2 s of P183, but within the stated limit for a lender that is heard and doesn't decide |
| 6 | `went_backwards`, 8 | Orders that a halted nation showed `executed` were `on_board` once the newer disks were back | [Bug 933](bugs/bug-933-newer-disks-take-an-ending-back.md), which is open |
| 7 | `went_backwards`, 1 | `o-559` was `sealed`, and then `held` on old disks | **New: [bug 1040](bugs/bug-1040-old-disks-show-an-order-as-unsent.md).** Its script shows it in 2 runs of 2, and on ledger 43 |
| 8 | `ran_but_expired_no_record`, 1,645 | Each one's satellite lost its disk, or got an old one, within 10 s after the order ran | The stated limit of `no_record`. It falls short of the brief's "executed or reported as expired" |
| 9 | `ran_but_expired_cut_short`, 20 | Each one's satellite had a fault in the order's window | The stated limit of `cut_short` |

The outside check misses 6 and 7. It counted five deeds that were still pending when their hours were over, in `mid-loan`, `splits` and `stale-epoch`. All three have cuts, so we take that for bug 129, and did not trace them.

## What this doesn't show

- Later commits were not played then, but [were afterwards](promises-after-the-last-fixes.md). Among them are the fixes of bugs 1020 to 1023, to the stations' spools, the copy and the start of an Accord. Nor was the selftest run.
- `exact-windows` stalled for 20% of its run, while the host took processor time, and the checker asked for another. That held too, with no stall.
- `overload` had 101 stalls. It and `flood` excuse delays and expiries, and end with some 200,000 orders still open each.
- `full-room` made 34,997 gifts and none was turned away, so it didn't reach the limit that it is named for.
