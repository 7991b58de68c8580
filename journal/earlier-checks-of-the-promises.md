# Earlier checks of the promises

The results of [`bench/promises`](../bench/promises/README.md), newest first. Those at ledgers [41](promises-at-ledger-41.md) and [42](promises-at-ledger-42.md) have pages of their own.

## Results at c2151f9

| seed | scenarios | requests | saved orders | faults |
|---|---|---|---|---|
| 5201 | 30 of 37 held | 699,848 | 660,574 | 529 |
| 5202 | 30 of 37 held | 698,465 | 678,378 | 528 |

The two ran at once, on eight processors each. Figures are seed 5201 / seed 5202. Each violation was traced in its record, and none showed a new bug.

| broken | bug | scenario | what the record shows |
|---|---|---|---|
| P3 | 71 | `old-backup` | 9 / 27 pairs of grants overlap, each with a grant of the nation whose disks were rolled back by hand |
| P32 | 70 | `slow-nation`, `satellite-clocks`, `cut-short` | 95 / 34, 19 / 14 and 9 / 16 orders ran, and ended `no_record`. Each one's satellite lost its disk within 10 s, with no whole contact in between |
| P34, P38 | 32 | `second-restart` | No answer for 19 s, until an operator vouches (both seeds) |
| P8 | 129 | `crisis` | Seed 5202: 1 of 979 deeds was still pending when its hour was over. It was given 10 ms after the third vote against its giver |
| P17 | 197 | `new-key` | Seed 5201: a batch of eleven waited 2.0 s just after a cut, for one order's loan. The lender had lacked a quorum during the cut, and its 11 pending deeds were countersigned up to 2.9 s after that ended. The batch was then granted, but for one order that was behind its lane |
| P94 | none | `odd-fields` | Seed 5201: one order was refused `no_time` for 4 s that a partner held unused. Counted from the record, that partner was below its floor, with room for at most 122 orders of 7 s where it keeps 150. G8 excepts a floor, and the check doesn't know of it |
| P17 | none | `chaos-of-three` | Seed 5202: one order waited 6.1 s, and was refused `no_pass`. It was sent 0.14 s into a second cut, and got 503 while its nation found out which stations it reached. The check took that for the first cut's catch-up |

All else held. No order ran twice, late or out of turn, and none was lost but by the nation that was rolled back. Under overload, a partner's order was seen missing for at most 3.2 / 3.8 s,
and a lender heard at most 35 / 37 asks a second. The machine stalled for 35 / 55% of `overload`, and for at most 2% of any other run.

## Results at 6f53b02

Seed 5101 of all 37 scenarios: 677,999 requests, 642,424 saved orders and 529 faults. 31 scenarios held. The machine stalled for 51% of `overload`, and for at most 1% of any other run.

| broken | bug | scenario | what the record shows |
|---|---|---|---|
| P3 | 71 | `old-backup` | 22 pairs of grants overlap, each with a grant of the nation whose disks were rolled back by hand |
| P32 | 70 | `slow-nation`, `cut-short`, `satellite-clocks` | 37, 19 and 1 orders ran, and ended `no_record`. Each one's satellite lost its disk within 9 s |
| P34, P38 | 32 | `second-restart` | No answer for 19 s, until an operator vouches |
| P8 | 129 | `lone-vote` | 1 of 236 deeds was still pending when its hour was over. One of its giver's two witnesses had voted against it |

## Results at ac2ec19

Seed 3301 of all 37 scenarios: 665,529 requests, 648,889 saved orders and 529 faults. 30 scenarios held. Bugs 242 and 243 were fixed later.

| broken | bug | scenario | what the record shows |
|---|---|---|---|
| P3 | 71 | `old-backup` | 35 pairs of grants overlap, after a nation's disks were rolled back by hand |
| P32 | 70 | `slow-nation`, `satellite-clocks`, `cut-short` | 54, 7 and 8 orders ran, and ended `no_record` |
| P34, P38 | 32 | `second-restart` | No answer for 19 s, until an operator vouches |
| P8 | 129 | `crisis` | 5 of 1,092 deeds were still pending when their hours were over. Three nations had voted against the giver |
| P94 | none | `odd-fields` | One order that asked to be queued was queued, though idle partners had its seconds. It was granted on a loan 4 mission minutes later. Such an order waits for only one round, and the check counts that as a refusal |

## Results at af60acc and 09a311e

| seed | commit | scenarios | requests | saved orders | faults |
|---|---|---|---|---|---|
| 3101 | af60acc | all 36 that there were | 670,212 | 633,520 | 508 |
| 3201 | 09a311e | all 37 | 708,380 | 665,507 | 526 |
| 3202 | 09a311e | `exact-windows`, `satellite-kills`, `kill-all`, `flood`, `overload`, `drain` and `revoke`, which all held | 370,795 | 598,335 | 115 |
| 2802 | 09a311e | `overload`, which first showed bug 145, and now held | 186,573 | 273,359 | 2 |

Seed 3101 broke on bugs 32, 70, 71, 129 and 197, and its other 31 scenarios held. Two more runs between those commits are not counted: the host froze for 20 s at a time in one, and the other was stopped.
The first of those showed bug 210. The figures below are for seed 3201.

| broken | bug | scenario | what the record shows |
|---|---|---|---|
| P3 | 71 | `old-backup` | 23 pairs of grants overlap, each with a grant of the nation whose disks were rolled back by hand |
| P32 | 70 | `slow-nation`, `satellite-clocks`, `cut-short` | 35, 21 and 9 orders ran, and ended `no_record`. Each one's satellite lost its disk within 9 s |
| P34, P38 | 32 | `second-restart` | No answer for 19 s, until an operator vouches |
| P17 | perhaps 197 | `chaos-of-three` | 1% of 262 orders waited 2.9 s after a cut had ended. The same cut began again 1.1 s later, and every order that waited was sent after that, and had to borrow or was in a batch. By the times, that is the 4 s for which a silent lender is awaited, and no catch-up |

All else held. No order ran twice, late or out of turn, and none was lost but by the nation that was rolled back. Under overload, a partner's order was seen missing for at most 8.2 s,
and a lender heard at most 38 asks a second. No run stalled for a fifth of its time.

## Results at cc265d3 and 09e9c50

| seed | commit | scenarios | requests | saved orders | faults |
|---|---|---|---|---|---|
| 2801 | cc265d3 | all 36 | 659,035 | 676,144 | 512 |
| 2802 | 09e9c50 | 20, with `flood` and `overload` | 338,316 | 461,496 | 395 |

Other work shared the processors, and 17 runs stalled for over a fifth of their time. So all but `flood` and `overload` were judged again with no stall as an excuse.
The figures are from that judgement, for seed 2801 / seed 2802. A dash means that the scenario was not played.

| broken | bug | scenario | what the record shows |
|---|---|---|---|
| P3 | 71 | `old-backup` | 1 / 42 pairs of grants overlap, each with a grant of the nation whose disks were rolled back by hand |
| P32 | 70 | `slow-nation`, `satellite-clocks`, `cut-short` | 40 / 64, 6 / 4 and 6 / - orders ran, and ended `no_record`. No order that ended so had a whole contact between its end and the loss of its satellite's disk |
| P34, P38 | 32 | `second-restart` | No answer for 19 s, until an operator vouches (played with 2801 only) |
| P29 | 145 | `overload` | 0 / 2 orders were refused `no_pass`, though three or four partners' stations had contacts in time. The advice names the nation's own next contact, so its leader probably took those stations for lost on the starved machine. Orders got such windows again a few seconds later |
| P17 | 146 | `chaos-of-three` | 2 / 2 orders waited 7 to 11 s soon after a cut, while the link between the other two nations was cut and replicas failed. With that link as the only fault, orders waited over 4 s at the third nation's leader in two runs of four, 15 to 28 s into the cut. Queued orders had used up that leader's asks |
| P17 | 197 | `old-backup` | Seed 2802: 1% of orders waited 3.6 s after the cut, in a run that stalled for 44% of its time. Seed 2703 showed a longer wait there |
| P95 | 142 | `drain` | Seed 2802: the raid ran late, as with seed 2701. The lender kept 20% of the coming hour's energy, and could grant 11% once 20 minutes of that hour had passed. 222160e has since changed how the floor is counted |

All else held. No order ran twice, late or out of turn, and none was lost but by the nation that was rolled back. Under overload, a partner's order was seen missing for at most 5.8 s,
and a lender heard at most 40 asks a second. The self-test caught all of its 92 plants.

The checker's changes in 951f32c and cc265d3 were read by someone who didn't write them.
- `true_refusals` is sound. With seed 1 of `revoke`, the old check finds two untrue `no_pass` at nation 3, at 23.9 and 25.3 s. That nation had shown the revocation since 21.6 s, and only the revoked nation's stations were both in reach and in time.
- `available` and `paging` are sound: each dropped only a demand that no document makes.
- `borrows` had stopped judging any run with a vote. It now excuses only the seconds of the vote's target, and the three records of `lone-vote` from seeds 2701 to 2703 hold.
- `superseded` was excused wherever `revoked` was. Every grant here lifts a revocation, so since 137799d it is never true, and is a violation.
- Two older excuses of `orders_run` were too wide. Any station's fault excused any expiry in its span, and a satellite's fault, with any fault on the ground, excused all later ones.
  Both are narrowed, as [the checker's README](../bench/promises/README.md#what-it-allows) says. That brought out no further violation, in these records or in over 30 earlier ones.

## Results from 68be1b7 to d680e27

| seed | commit | scenarios | requests | saved orders | faults |
|---|---|---|---|---|---|
| 2701 | 68be1b7 | all 31 that there were, and `lone-vote` | 618,913 | 689,179 | 449 |
| 2702 | 5e26ba8 | 24, with `flood`, `overload` and the five new ones | 505,245 | 644,019 | 450 |
| 2703 | 8db1cd4 | 23, without `flood` and `overload` | 252,878 | 83,638 | 412 |
| 2704 | d680e27 | `crossed-loans`, `chaos`, `revoke`, `kill-all`, `slow-clocks` and `new-key`, which all held | 59,638 | 20,054 | 183 |

Figures below are for the first three seeds. No run but `overload` stalled for a fifth of its time.

| broken | bug | scenario | what the record shows |
|---|---|---|---|
| P3 | 71 | `old-backup` | 26 / 2 / 12 pairs of grants overlap, each with a grant of the nation whose disks were rolled back by hand |
| P32 | 70 | `slow-nation`, `satellite-clocks`, `cut-short` | 93 / 71 / 83 orders ran, and ended `no_record` once their satellite had lost its disk |
| P34, P38 | 32 | `second-restart` | No answer for 19 s, until an operator vouches (2701 and 2702) |
| P94 | 128 | `odd-fields`, `crossed-loans` | 1 / 26 / 27 orders were refused for seconds that their nation had just lent to an idle partner. After 1283dcb, seed 2704 held |
| P8 | 112, 129 | `crisis`, `lone-vote` | With no fault, 98 / 21 / 1 deeds were debited after or just before votes that revoked nobody, and were still pending when their hours were over. The last was given 10 ms before the third vote |
| P109 | 129 | `lone-vote` | A deed whose hour was over a day past stayed pending among willing witnesses (2701 and 2702). Since 67737fb that gift is refused, so the scenario no longer tries such a deed |
| P95, P14 | 142 | `drain` | Seed 2701: the raid ran on until 22 minutes before the hour that is judged. The lender held 24.3% of that hour's energy, and could grant 22%. The ledger counted its floor from the seconds that its own stations can still reach, not from its whole share. It did place orders, though `share_kept` says otherwise |
| P17 | 197 | `old-backup` | Seed 2703: a batch of ten waited 5.1 s just after a cut, since one of its orders needed a loan. Two nations of five had lost their ledgers, so no lender had a quorum. Such orders waited as long before the cut ended, and did so again in a second run, on a starved machine. With one order a second, they waited up to 4.3 s in the cut's first 4 s, and under 0.5 s from then on. So it takes load, and the cause is not known |

All else held. No order ran twice, late or out of turn, and none was lost but by the nation that was rolled back. Under overload, a partner's order was seen missing for at most 4.8 s,
and a lender heard at most 37 asks a second. The self-test caught 88 of its 90 plants, and the other two once those had been mended.

Other violations were the checker's own. Each was traced in its record, and the records of 2701 and 2702 were judged again.
- `true_refusals`, once in `revoke`: a cut-off nation had heard of a revocation, which satellites carry too. The checker took a cut for proof that it had not, and now goes by the mandates that the nation shows.
- `available`, once in `drain`: nobody had sent that nation an order for 59 s, and it then said 503 to some for 0.3 s. Silence now counts from the first order that fails.
- `paging`, three times: a queued order for a place names one satellite, and may be granted on another. It need be in a satellite's list only once it has left the queue.
- `borrows`, 20 times in the first `lone-vote`: a nation that votes have stopped need not lend, so runs with votes are not judged.
- `no_stall`, once in `splits` with seed 2703: the second cut fell 8 s after the first had ended, and the orders waited for that one. The cuts are now 16 s apart.

The checker's changes since 2f6f656 were read for excuses. One hid a broken promise: e09ae9a let deeds stay pending after votes, which `all_or_nothing` now counts.
An expiry as `revoked` was also excused under a new mandate, and no longer is. One wide excuse remained: a fault of any station, between an order's grant and its window, excused its expiry.

## Results at a41802f and a861b61

Seed 811 of all 31 scenarios at a41802f, and seed 912 of 25 at a861b61: 1,120,340 requests, 1,291,831 saved orders and 789 faults. Figures are seed 811 / seed 912.
Seed 912 left out `slow-stations`, `fast-clocks`, `time-server`, `odd-fields`, `satellite-clocks` and `slow-nation`. No later commit was run.

| broken | bug | scenario | what the record shows |
|---|---|---|---|
| P3 | 71 | `old-backup` | 21 / 7 pairs of grants overlap, each with a grant of the nation whose disks were rolled back by hand |
| P32 | 70 | `slow-nation`, `satellite-clocks`, `cut-short` | 78 / 6 orders ran, and ended `no_record` once their satellite had lost its disk. Some hundreds more ended so, and are counted but are no violation |
| P34, P38 | 32 | `second-restart` | No answer for 19 s, until an operator vouches (both seeds). `clean-restart` held |
| P56 | 110 | `chaos` | Seed 811: a nation was left 213 s of a reserve of 216, after it gave loans back. 6e3a845 fixed that, and seed 912 held |
| P15 | | `overload` | Seed 811: 74 asks a second for each lender. After 481bfb7 and 85e042c, seed 912 had 35 |
| P29 | not settled | `overload` | Seed 811: one `no_pass`, though the order fitted its nation's quota after a contact of a partner's station that was up. The machine was starved, and that nation had just had three elections, so its leader may not have heard the station |

All else held. No order ran twice, late or out of turn, and none was lost but by the nation that was rolled back. After the raid in `drain`, the lender had just its floor:
25% of a near hour and 50% of a far one (seed 912 only). Under overload, a partner's order was seen missing for at most 7.2 / 3.5 s. The self-test caught all of its 82 plants.

- With seed 811 the machine stalled for 20 to 81% of 18 runs, where expiries and delays (P16, P17, P32) were hardly judged. Seed 912 had no such run, but
  it lacks `slow-stations`, `fast-clocks` and `time-server`, which were among them. `flood` and `overload` never judge those promises.
- `left-out`, `cut-short`, `new-key` and `full-room` are new, and so is the end of `drain`. They were not run on a build from before the fixes.
- Not played: a thief of a key (bug 59), a token's full room (bug 56), and the parts of bug 53 that need the wire format.

## Results at f62217f

Seed 404 of 15 scenarios and seed 505 of 13: 455,661 requests, 476,704 saved orders and 588 faults. `step-downs`, `slow-clocks`, `slow-stations`, `fast-clocks` and `time-server`
held on both seeds. `drain`, `exact-windows`, `satellite-kills` and `overload` were not run again.

| broken | bug | scenario | what the record shows |
|---|---|---|---|
| P3 | 71 | `old-backup` | 6 / 11 pairs of grants overlap, each with a grant of the nation whose disks were rolled back by hand |
| P32 | 70 | `slow-nation` | 69 orders ran, and ended `no_record` once their satellite had lost its disk |
| P32 | 12 | `satellite-clocks` | 2 orders were `missed` with no fault in force. 0c6b2e9 fixed that; seed 505 then held, and seed 506 showed only bug 70 |
| P28 | 25 | `chaos`, `kill-all` | 240 orders end `no_record`, though they are known not to have run |
| P60 | 53 | `revoke` | 6 orders expired |
| P29 | 22 | `leaders`, `flood` | 4 refusals speak of seconds, when only energy or storage was short |
| P29 | 16 | `deaf-leaders` | 1 untrue `no_pass`, as the lead changed hands |
| P13 | 106 | `deaf-leaders` | 130 reads at the replica that could call no partner lacked an order |
| P34, P38 | 32 | `second-restart` | No answer until an operator vouches |

## Results after the first fixes (4a66abe to 0cf9a34)

Two full runs (seeds 101 and 202) of 26 scenarios: 1,129,925 requests, 1,570,645 saved orders and 860 faults. Figures are seed 101 / seed 202.
Seed 101 ran at 4a66abe, and seed 202 at bad7607. Both `flood` and `overload`, and seed 202 of `drain`, `step-downs`, `mixed-disks` and `strangers`, ran at 0cf9a34.
Every violation is of a bug in the README's known issues.

| broken | bug | scenario | what the record shows |
|---|---|---|---|
| P3, P9 | 71 | `old-backup` | 39 / 16 pairs of grants overlap. Each has a grant of the nation whose disks were all rolled back during a cut. In 5 / 0 readings holdings overlapped too, in part because the restored nation showed its backup's quota, which 80d6cb7 ended |
| P32 | 70 | `slow-nation`, `satellite-clocks` | 26 / 35 and 0 / 4 orders ran, and ended `no_record` once their satellite had lost its disk. Over all scenarios 1,855 orders ended so; the rest are counted, and are no violation |
| P14 | 51 | `drain` | A cut-off lender can place nothing on any imager in 14 of 14 hours (both seeds) |
| P34, P38 | 32 | `second-restart` | No answer for 19 s, until an operator vouches (both seeds) |
| P60 | 53 | `revoke` | 4 / 7 orders that fitted the nation's own share were put on an unasked gift, and expired when that fell |
| P28 | 25 | `satellite-kills`, `kill-all`, `chaos` | 423 / 288 orders end `no_record`, though their windows opened well after the satellite's last start |
| P29 | 21 | `exact-windows` | "There are not that many free seconds": 1 / 7 times nobody ever used them |
| P29 | 22 | `flood`, `overload`, `crisis`, `leaders` | The same words, 70 / 22 times, when only energy or storage was short |

Everything held in `step-downs`, `slow-clocks`, `slow-stations`, `fast-clocks`, `time-server`, `year-ahead`, `away`, `one-place`, `odd-fields`, `mixed-disks` and `strangers`.
No order ran twice or late, and none was lost but by the nation that was rolled back. At 22c82f8, seed 303 of `slow-clocks` held, and that of `chaos` and `revoke` showed only bugs 25 and 53.
The self-test caught all of its 73 plants.

- The machine stalled for 22 to 30% of five runs, where expiries and delays were hardly judged: seed 101 of `away`, `kill-all`, `deaf-leaders` and `satellite-clocks`, and seed 202 of `slow-clocks`.
- `chaos` with seed 1 no longer breaks `no_stall` or `true_advice` at 0cf9a34. One refusal there still took 8 s over two tries, during a one-way cut that a second cut overlapped. No promise bounds that wait.
- In `deaf-leaders`, a replica that can call no partner doesn't get their orders from its siblings. It names them as `unheard` in lists, and says 404 to a look-up. The first run counted
  that 257 times against P13, and it is bug 106. The two runs above excused such a replica. The check no longer does, so that scenario breaks P13.
- Seven scenarios are new. At 43124bd, `one-place`, `odd-fields` and `deaf-leaders` show bugs 7, 10 and 16. `mixed-disks` holds there too, so it is no evidence for the fix of bug 3.
  `satellite-clocks`, `slow-nation` and `strangers` were not run there.

## Results at 43124bd

Two full runs (seeds 1 and 2) of 19 scenarios: 976,255 requests, 1,428,317 saved orders and 651 faults. Figures are seed 1 / seed 2.
To repeat: `make promises`, or `make promises ARGS="chaos --seed 7"`.

| broken | scenario | what the record shows |
|---|---|---|
| P2, P14, P30, P33, P34, P39, P43, P54 | `step-downs`; by chance in `second-restart`, `chaos` and `overload` | A leader that steps down with unsigned deeds and is elected again answers 201, but never seals, expires, or passes deeds again. 957 / 1,095 orders never end. Its log ends with `signDeeds` spinning in `publish` |
| P10, P11, P26, P31, P16, P36 | `slow-clocks`, `slow-stations` | 491 / 264 orders ran twice; 16 / 15 ran, and were reported cancelled or missed; 1,086 / 949 runs were 50 minutes late |
| P1, P12, P13, P21, P33, P46, P47 | `time-server` | After 4 s with all of a nation's clocks a year ahead, 46 / 46 saved orders are gone, partners' orders don't show, and near deadlines get 422 to the end |
| P3, P9, P26, P28, P41 | `old-backup` | 59 / 28 pairs of grants overlap, 25 / 24 of them between two nations; 2 / 2 orders ran, and were reported expired |
| P2, P16, P29, P33, P36 | `fast-clocks` | 866 / 818 valid orders get 422, to the end; 59 / 123 sealed orders never end |
| P14, P60 | `drain` | After one borrower's orders, a cut-off lender can place nothing on any imager in 14 of 14 hours (both seeds) |
| P34, P38 | `second-restart`; by chance in `chaos` | No answer for 24 / 19 s, until an operator vouches, though two replicas run |
| P60 | `revoke` | 5 / 7 orders that fitted the nation's own share were put on a barred partner's gift, and expired when that fell (seed 1 from a second run: a slow disk spoilt the first) |
| P28 | `satellite-kills`, `kill-all`, `chaos` | 332 / 419 orders end `no_record`, though their windows opened well after the satellite's last start |
| P29 | `exact-windows`, `flood`, `overload` | "There are not that many free seconds": 18 / 0 times (10 with seed 3) nobody ever used them, and 94 / 18 times only energy or storage was short |

Held wherever they were judged: P4, P5, P6, P15, P17, P18, P22 to P25, P35, P37, P40, P42, P44, P48 to P53, P55 to P59, P63 to P65. P7 held but for one order that
was reported cancelled and ran (`slow-clocks`). No deed was partial or doubled (P8), though the stuck leader's never arrive. In `year-ahead`, `leaders`,
`crisis` and `away` everything held. Under overload, no partner's order was seen missing for more than 6.5 s. The 429 after an unknown outcome (P22) was not reached from outside.
