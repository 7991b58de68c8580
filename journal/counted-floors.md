# Floors that the borrower counts, and what is left of the tail

**The problem.** The target is a worst p99 of 100 ms, and over `random` seeds a median of 130 and a worst of 300. These are three alternating drills each, on quiet cores, before the changes below:

| borrowed p99, ms | `a16cec8c` | `b0a19d87` |
|---|---|---|
| `crisis-many` 9600, to 4,200 s | 151, 100, 147 | 98, 98, 95 |
| `region` 9601, to 2,700 s | 117, 116, 114 | 122, 122, 123 |
| the same, on quota already held | 36 to 42 | 47 to 49 |

Unless it says otherwise, every other figure is one run of `bench/lending`, where computing is free. We logged each step of every order that took over 100 ms, in the first 3,000 s of `random` 4001 to 4030.

| cause | wait, ms | now |
|---|---|---|
| a lender's floor defeated the first ask. Most seeds had this | 166 to 330 | rarer |
| a refusal waited for the nation's own loan to count | 126 to 131 | mended |
| a cut had just begun, and only the silent nation could lend | up to 1,600 | [unchanged](waiting-on-partners.md#the-start-of-a-cut) |
| no witness to spare for an earmark, as in a small Accord or a cut | 126 to 129 | unchanged |
| another nation had just taken the quota, or earmarked it | 126 to 208, or more | unchanged |
| the pace of asks, where many nations borrow | 100 to 550 | unchanged |
| a small nation's loan came, and was turned down as `no_pass` (`random` 9405) | 135 | unchanged |

## Floors
A lender meets the floor of a near hour as its contacts pass, so no loan warns of it. But the borrower has its deeds and contacts, and lacks only its lanes. Each column adds one change to the last:

| p99 of borrowed grants; of refusals | before | count the hours of short orders | keep doubtful wants apart | count the next three hours after any order | refuse without waiting for own loans |
|---|---|---|---|---|---|
| 4002 | 166; 2 | 166; 2 | 166; 2 | 98; 2 | 98; 2 |
| 4004 | 494; 85 | 412; 84 | 330; 85 | 330; 85 | 330; 85 |
| 4005 | 330; 134 | 208; 134 | 208; 134 | 208; 116 | 208; 94 |
| 4011 | 166; 251 | 166; 251 | 87; 131 | 87; 131 | 87; 87 |
| 4018 | 166; 91 | 101; 131 | 96; 131 | 100; 131 | 100; 89 |
| 4022 | 166; 97 | 166; 97 | 166; 97 | 166; 97 | 166; 97 |
| 4027 | 166; 128 | 98; 128 | 98; 128 | 98; 128 | 98; 95 |

With those, `TestManyLendersAtTheirFloorsGiveTrueAnswersInFewRoundTrips` took 33 round trips. Its order got a crumb from each lender, and a loan's quote said nothing of the floor, so it asked each in turn for the rest.
Now such a quote has the floor, and a doubtful order surveys after one ask in vain. Neither was measured by itself.

A count takes about 0.25 ms, and a leader makes at most one in 12 ms. The whole model takes about a fifth longer on `random`.

On the first 4,200 s of 19 new seeds, from 4101 to 4120:

| | before | after |
|---|---|---|
| median of the borrowed grants' p99, ms | 166 | 129 |
| seeds whose worst p99 is at most 130 | 3 | 6 |
| median and worst of the worst p99 | 334; 1,397 | 334; 1,397 |

**So the target for `random` is missed.** In eight seeds the refusals' p99 is over half a second. In seven of those, that is the start of a cut. Seed 4112 is left out, since the new code did not finish it in 150 s, where the old took 139.
Fill moved by -1.1 to +0.9 points. Seed 4119 got worse: its refusals' p99 went from 424 ms to 582, and its worst nation's fill from 85.7% to 81.8%.
Seed 4101 of `crisis-many`, `plans`, `region` and `physical` stayed at 84 to 90 ms.

## Quota already held, in `region`
The model's p99 there is 4 ms, so we timed each call by its thread's processor time. In the busiest tenths of a second, early in the crisis, the hungry leader's controller holds the ledger for 44 to 69 ms, and `Apply` for 8 to 16 more.
Three orders in five wait for a search, and each of those needs the ledger four times.

| the first 1,300 s of seed 9601, on a busy host | before, s | after |
|---|---|---|
| finding the nation's own seconds: only in the order's range, and not in the whole hour | 0.84 | 0.16 |
| placing an order's other sightings: only if it is delayed, or its window is booked | 0.46 | 0.22 |
| all controllers together | 4.72 | 3.80 |

The second row has some of the first's gain. Asks, deeds and fill did not change. Two alternating drills to 1,800 s, on an overloaded host, had a worst p99 of 2,405 and 301 ms at `81230220`, and of 400 and 200 ms at `f9a96214`, with no violation.
They are too noisy to show a gain, and other changes lie between.

Three alternating drills of seed 9605, to 2,700 s, compared just this page's changes:

| p99, ms | `0d383216` | `3d92a0d1` |
|---|---|---|
| borrowed grants | 297, 203, 107 | 117, 108, 105 |
| on quota already held | 185, 65, 25 | 38, 26, 20 |

The host was contended in the old commit's first two runs, so **only the last pair compares.** The targets of 100 and 10 ms are still missed.

What is left is mostly the search, which places every sighting, and the forecast. To search outside the ledger's lock would need a copy of the lanes.

## Seeds that fill under 95%
These go by the reasons for the refusals that the reference served. None was mended.

| seed: fill | the main loss |
|---|---|
| 9512: 58 | Among three nations a deed needs both partners, so while one is cut off nobody lends. Its cut lasts for 97% of the scored time. With one witness a lender could give the same quota to both |
| 4003: 63; 4030: 65; 4108: 94 | Likewise, cuts that leave lenders too few witnesses |
| 4022: 93; 4024: 93; 4103: 94; 4117: 89 | `no_time` on relays. The logs of the first two show floors, which the reference doesn't keep |
| 4001: 80; 4004: 86; 4114: 94 | `behind_lane`. We think that a `now` order passes what floors keep, and so closes the lane |
| 4010: 94.9; 4104: 89; 4110: 94; 4119: 91 | Not explained. The first two lose by `no_time`, and the third by `no_storage` |
