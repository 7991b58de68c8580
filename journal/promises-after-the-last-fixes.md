# The check of promises, after the last fixes

A model that wrote none of the fixes played all 51 scenarios of [the outside check](../bench/promises/README.md) at `81ff76a6`, on the new seed 55219, and judged each record with `literal_check.py` too.
It changed no check. They ran on twelve cores, with disks in memory: 893,332 requests, 727,121 saved orders and 642 faults.

**By the outside check 50 held, and `silences` broke. The records show no new bug of Boreal's, but they show the open bug 1040.** No check of lost orders, overlaps, quota or running twice broke.

## The verdicts

| scenarios | outside check | `literal_check.py` |
|---|---|---|
| `silences` | broke: 1 to 3 below | held |
| `old-backup` | held | broke: 4 |
| these 9: `chaos`, `chaos-of-three`, `cut-short`, `kill-all`, `satellite-clocks`, `satellite-kills`, `slow-clocks`, `slow-nation`, `slow-stations` | held | broke: 5 or 6 |
| the other 40 | held | held |

Fixes were still landing, so the same seed was played at three other commits. `literal_check.py` found only 4 to 6 there too.

| commit | scenarios | outside check |
|---|---|---|
| `42a54b62`, earlier | all but `crisis`, which the selftest played | `silences` broke the same three checks, and `flood` broke: 7. The rest held |
| `88fed1eb`, earlier | 17, chiefly of lost disks, restores and lending | held |
| `ab8011ee`, later | `lost-lender`, `new-life`, `old-backup`, `one-place`, `restored-life`, `step-downs` | held, with no stall |

## What broke

In `silences` each nation has two stations, so one that is down takes away its majority. Such a nation [confirms and lends nothing](../docs/limits.md), which the checker doesn't know.

| | check | what the record shows | what it is |
|---|---|---|---|
| 1 | `names_missing`, 79 | 70 name a partner while a station of that partner was down, and one 0.5 s after. Eight were first sent while it was down, and answered up to 8.2 s after its return, once their own nation had its stations back | The checker's mistake. For the eight that is probable, since the record doesn't say when they were decided |
| 2 | `no_stall`, 20, and `prompt_no`, 2 | Orders of nations 2, 4 and 5 waited up to 12.3 s. In each wait a station of that nation was down for 6 s, and nation 4's two for 8.7 s between them | The checker's mistake: it blames an earlier cut, or a lender |
| 3 | `prompt_no`, 8 | Sound nations waited 2.1 to 3.2 s to be told that nation 2 or 5 was unreachable, just as that one lost a station | Over the 2 s of P183, but within the stated limit for a lender that is heard and doesn't decide |
| 4 | `went_backwards`, 1 | `o-374` was `sealed`, and then `accepted` on old disks | [Bug 1040](bugs/bug-1040-old-disks-show-an-order-as-unsent.md), which is open. It showed at all four commits |
| 5 | `ran_but_expired_no_record`, 1,283 | Each one's satellite lost its disk, or got an old one, within 10.1 s after the order ran | The stated limit of `no_record`. It falls short of the brief's "executed or reported as expired" |
| 6 | `ran_but_expired_cut_short`, 17 | Each one's satellite had a fault within a window's length of the order | The stated limit of `cut_short` |
| 7 | `available`, 1, at `42a54b62` | Nation 0 "answered no order from 27.5 s to 42.1 s". The flood's last 24 orders went to the replica that had been killed, and none was sent from 27.7 s to 42 s. The other two answered every order that they got, and said that they were ready | The checker's mistake: it takes orders to a dead replica for orders that wait. It is left in |

`final_refusals` held in `silences` both times. It had shown bug 1041 [at ledger 44](promises-at-ledger-44.md), on another seed.

Six deeds, in `mid-loan` and `splits`, were still pending when their hours were over. Each was made as a cut began that left its giver too few witnesses, and that outlasted the hour. That is bug 129.

## The selftest

On this seed it panicked, in both records of `crisis`. One plant, for `no_overlap`, needed a second order of the same nation and satellite as the first plain one, and there was none.
Another model mended that plant in `ca0a43f4`. At `ab8011ee` the selftest caught all 144 plants, for 72 checks, in the record from `81ff76a6` on which it had panicked.

## What this doesn't show

- Only six scenarios were played at `ab8011ee`, which undoes the fix of bug 955 and changes how a copy is read. The final commit has the section below.
- At `81ff76a6`, `one-place` and `step-downs` stalled for over a fifth of their runs, and the checker asked for others. Those are the runs at `ab8011ee`.
- `overload` had 61 stalls. It and `flood` excuse delays and expiries, and end with over 200,000 orders still open each.
- `full-room` made 34,483 gifts and none was turned away, so it didn't reach the limit that it is named for.

## Again at the final commit

A model that wrote none of the fixes played all 51 scenarios at `41e574b9`, on the new seed 85840, and judged each record with `literal_check.py` too.
It changed no check. They ran on fourteen cores, with disks in memory: 976,322 requests, 714,486 saved orders and 634 faults.

**By the outside check 48 held, and `restored-life`, `silences` and `flood` broke. The records show no new bug, but they show the open bug 1040.** No check of lost orders, overlaps, quota or running twice broke. By `literal_check.py` 42 held.

| scenario | check | what the record shows | what it is |
|---|---|---|---|
| `restored-life` | `paging`, 1 | Serial 335 was listed between 222 and 226. That order had been 224, and was tried again while the pages were read | The checker's mistake: [such an order keeps its place](../docs/api.md#lists) |
| `restored-life` | `no_stall`, 1 | Six requests at partners waited 2.4 to 4.8 s, just after nation 0's new life began. Partners' copies of its logs stood still for 5 s and then began anew, and all six were answered within 0.4 s of that | Boreal's delay, probably `disownAfter` in `feed/voice.go`. It is over the checker's 2 s for 1% of orders, but within the stated 5 s for a lender that was just down |
| `silences` | `names_missing`, 90 | 86 name a partner while a station of that partner was down, or within 0.6 s. Four were first sent while it was down, and answered up to 3.8 s after its return | As 1 above |
| `silences` | `no_stall`, 8, and `prompt_no`, 4 | Nation 5's orders waited up to 6.3 s while its station was paused for 6 s. Others waited 2.8 to 3.4 s as that pause began | As 2 and 3 |
| `flood` | `available`, 1 | From 27 s to 42 s every order went to the replica that had been killed, and none was sent after 27.5 s. The other two said that they were ready | As 7 |
| `lost-lender` | `went_backwards`, 1 | `o-228` was `sealed`, and then `accepted` once its nation had lost every disk and read its copy. It ended `superseded` | Bug 1040, here on empty disks |
| `chaos`, `chaos-of-three`, `cut-short`, `satellite-clocks`, `slow-clocks`, `slow-nation`, `slow-stations` | `ran_but_expired_no_record`, 1,445 | Each one's satellite got an empty, old or corrupt disk within 9.8 s after the order ran | As 5 |
| `cut-short`, `kill-all` | `ran_but_expired_cut_short`, 13 | Each one's satellite was killed or paused within 0.5 s of the order's run | As 6 |

What this run doesn't show:

- The selftest was not played. Nine deeds, in `mid-loan`, `stale-epoch` and `splits`, were still pending when their hours were over. That looks like bug 129, but they were not traced.
- `away`, `chaos`, `crisis` and `images` ran side by side and had 13 or 14 stalls each, which excuse delays. Played again they held, but had 22 to 25. Ten others had one or two, and `overload` had 115. The 18 scenarios of recovery, restores and keys that were played first had none.
- `restored-life` was played again on the same seed, to see whether its wait repeats. It held, with 1.1 s at the 99th percentile. The first verdict stands.
- `flood` and `overload` again ended with over 200,000 orders open each, and `full-room` again turned no gift away.
