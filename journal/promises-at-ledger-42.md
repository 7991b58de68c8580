# The check of promises, after earmarks and direct delivery

[The outside check](../bench/promises/README.md) got two checks of earmarks, and two scenarios that strike in the midst of loans. [Some checks had been loosened](replaced-tests.md#the-check-of-promises-since-36f51d18), and are strict again.

**It was not repeated after the last fixes.** No scenario finished at 3249a1bb or later, and only 12 of the 51 ran at all, since CI had the machine.

## The runs

All had their disks in memory. Together they are 223,959 requests, 51,769 saved orders and 179 faults. The numbers in the last column are explained below.

| commit | seed | scenario | requests | saved orders | faults | stalls | broke |
|---|---|---|---|---|---|---|---|
| ba17af20 | 8101 | `crisis` | 25,971 | 3,361 | 0 | 266 | a wrong check, and 5 |
| e97ad22c | 8102 | `crisis` | 10,428 | 3,285 | 0 | 70 | 5. Its record shows 4 |
| e97ad22c | 8102 | `mid-loan` | 16,651 | 1,330 | 10 | 89 | 2, and it missed its aim |
| e97ad22c | 8102 | `lost-lender` | 11,454 | 1,133 | 6 | 66 | 1, 2 and 3 |
| e97ad22c | 8102 | `images` | 9,350 | 3,207 | 2 | 4 | a wrong check. The same record holds with that mended |
| e97ad22c | 8102 | `flight` | 9,696 | 3,684 | 4 | 3 | none |
| e97ad22c | 8102 | `retire` | 8,272 | 2,485 | 2 | 0 | none |
| 2a930fd8 | 8103 | `mid-loan` | 17,082 | 1,276 | 10 | 4 | it missed its aim |
| 2a930fd8 | 8103 | `restored-life` | 17,190 | 5,664 | 7 | 3 | 1 and 8 |
| 2a930fd8 | 8103 | `old-backup` | 11,525 | 2,364 | 18 | 3 | 7 |
| 2a930fd8 | 8103 | `leaders` | 14,750 | 6,449 | 19 | 1 | none |
| 2a930fd8 | 8104 | `mid-loan` | 19,179 | 1,554 | 20 | 0 | none |
| 2a930fd8 | 8104 | `step-downs` | 9,899 | 3,013 | 52 | 0 | 7 |
| 2a930fd8 | 8104 | `stale-epoch` | 11,865 | 3,627 | 16 | 1 | none |
| 648188fd | 8105 | `crisis` | 13,480 | 4,222 | 0 | 2 | 5 and 7 |
| 648188fd | 8105 | `disaster` | 17,167 | 5,115 | 13 | 3 | 6 |

The first four stalled for 72 to 87% of the time, which excuses delays and expiries. One shared two cores with a drill, and the others ran together on ten. Seven nations need about four each.
One run of `mid-loan` was stopped as it began, and so were `restored-life` and `lost-lender` at 3249a1bb.

No run lost an order beyond the last second before a loss of all disks, overlapped two, or ran one twice or out of turn.

## What broke

| | promise | what the record shows | cause, and what became of it |
|---|---|---|---|
| 1 | P54, P8 | After a lender lost every disk, some of its deeds were listed by their receivers alone, to the end | Witnesses had delivered them, and the lender had yet to publish them. `restored-life` held before direct delivery. This is bug 302. 171cdc51 narrows it, and its author saw `restored-life` still break there |
| 2 | P107 | A giver listed a deed as `pending` but not `in_transit`, six times | The receiver had the countersignatures first. d9e01fc2 is to mend it. Neither scenario ran again after that |
| 3 | P107 | About 19 s into a new life, deeds to the former life showed as in transit again, 126 times. The one that we followed had arrived again 3 s later | Not traced. No earlier scenario listed deeds throughout a new life, so it may be old |
| 4 | P180 | Three orders that were turned down named their own nation in `missing.holders` | Found by reading the record, since a stall excused it. No refusal named a holder in `crisis` at 648188fd |
| 5 | P8 | One deed in each `crisis` was still pending when its hour was over | Its giver had three votes against it. That is bug 129, which is open |
| 6 | P702 | An earmark stood for 2.4 s with no fault at either party, where the runbook says under one | Its holder had orders waiting on that satellite for nearly all that time, and got a loan of that hour at the end. The check was left as it is |
| 7 | P180 | Four orders were refused `cutoff_too_close` with no fault at their nations | Probably true, and from busy cores. We traced three: orders that needed no loan had just taken up to 0.5, 0.7 and 1.2 s. The check was left as it is |
| 8 | P17 | 1% of the orders in the 10 s after a cut waited 2.2 s, where 2 are allowed | They were one batch and one borrowed order, sent 3 to 7 s into a partner's new life. We didn't find out whether that or the busy cores delayed them |

## Aiming at a loan

A grant awaits its deed for about 40 ms, and `mid-loan` fails unless a fault catches one then. It was changed twice for that, and for nothing else.

| the cut fell | orders caught |
|---|---|
| 160 ms after the first of eight orders | none. On starved cores no loan had been granted yet |
| as the third was answered | none. Their deeds all came |
| the same, with the lender's pleas lost from just before | 11, of which 4 expired `loan_unconfirmed` |

That last run had no stall. 751 orders were seen to await a loan, and none was sealed or sent up meanwhile. 30 earmarks stood for over 2 s, each after a fault, and all ended. 18 orders were turned down for their holders.

## The selftest

At 648188fd it caught all 143 plants, for 72 checks. In the starved record of seed 8102 it had missed two, for `earmarks` and `no_storm`. Both plants depended on the record's timing, and were changed.

## What this doesn't show

- These did not run: `away`, `chaos`, `silences`, `slow-clocks`, `slow-stations`, `fast-clocks`, `year-ahead`, `time-server`, `satellite-kills`, `drain`, `revoke`, `second-restart`, `early-restart`, `clean-restart`, `new-life`, `kill-all`, `exact-windows`, `one-place`, `odd-fields`, `satellite-clocks`, `slow-nation`, `deaf-leaders`, `mixed-disks`, `left-out`, `cut-short`, `new-key`, `rosters`, `new-station`, `change-key`, `full-room`, `lone-vote`, `crossed-loans`, `splits`, `chaos-of-three`, `stale-stop`, `spent-token`, `strangers`, `flood`, `overload`.
- No scenario has a liar, an added satellite, a satellite that moves, a rollback with two branches that are read back, a thaw, or two tokens under overload.

## All 51 scenarios, at `9d1d9bbb`

A model that wrote none of the code played them on seed 8201, nine at once, with disks in memory: 575,173 orders and 643 faults. **40 held and 11 broke.** No check of lost orders, overlaps or running twice broke.
- `crisis` showed bug 129. `flood`'s `available` and `restored-life`'s `audit_trail` were the check's mistakes. `new-key` stalled for 2.1 s, and we don't know why.
- Eight broke `names_missing`, and some of those also the checks of earmarks and prompt answers. Six broke within the same 25 s, so starvation is the probable cause. It is not proven.
- Replayed, `flood`, `lost-lender`, `mid-loan`, `old-backup` and `new-key` held. `stale-epoch` and `revoke` broke again on a full machine. They and `away` held on twelve cores of their own.
- **That replay of `disaster` broke `no_overlap` and `within_quota`, once each.** Order `o-1215` was granted just before its nation lost every disk, and its desk sent it again in the new life, which gave it another window.
  The check still counted the first grant, whose seconds a partner then got. The windows that ran don't overlap, and the excess is that order's 1,600 J. We take this for the stated loss of the last second, from one reading.

Of 20,000 new simulator seeds, four failed: bugs 380 and 381.

The same model judged two changes to CI to be weaker than before: three of its five full-size drills keep their folders in memory, and the short tests are compiled first and run fewer at once.
Its review is in `98fe6f04`. Alone on a real disk, `return` and `cutoff` each kept every promise at this commit.

## Open, without a test here

- **370.** A nation that returns behind many deeds, on a thin link, sometimes gets no answer to its asks for 20 s. Its test is in `7eaff2d8`.
- **375.** On full machines one election can cause the next, since the timeout never backs off. Its test is there too.
- A lender that is silent for 0.7 s is passed over, which can cost an order its best angle.
- After a cut of about 1.4 s, the status can say `direct` a moment before an order is refused for that partner. `2abb22ea` has a fix.
