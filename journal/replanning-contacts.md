# Replanning contacts

**The problem.** A timetable is published two days ahead. After a burn of 1 m/s a satellite is 1.5 s later for every hour, so fresh elements must move contacts. But each grant counts on a contact,
and a second timetable for an hour is a fault, on which the fixes of four bugs about restores and leaps rest.

## A layer over the timetable
[An earlier line of work](work-that-did-not-land.md) published a whole timetable again, with a higher number. One burn touches most of the 48 hours. By our reckoning that is 240 kB from each nation of the reference Accord, which all commit.
A *replan* has only one satellite's contacts of one hour, about 35 bytes, and the timetable stays as it was published. So none of the old rules changed.
Replans need no copy: a new life's leader compares its contacts with the orbits, as every new leader does.

## Repair, and don't plan afresh
The planner deals antennas greedily, so one changed pass reshuffles all that follow. The earlier line measured 860 of 1,406 contacts lost that way when one satellite was 200 s early.
We keep every contact that is in sight, give or take 10 s, and book the nearest free time for the rest. These are one nation's twelve hours in the reference Accord:

| what moved | replans | its contacts before, after |
|---|---|---|
| all 240 satellites by 3 s, a week's drift | 0 | 2,788, 2,788 |
| one by 200 s | 9 | 12, 11 |
| one by 30 minutes | 12 | 12, **2** |
| all by a minute | 1,693 | 2,788, 2,898, some of them shorter |
| all by 30 minutes | 2,865 | 2,788, 2,604 |

We had expected two thirds to survive in every case. But the antennas are always busy, and one satellite that has left its passes altogether finds only gaps. Shortening other contacts would make room.
We don't, since grants count on their bytes, and a pilot could then harm satellites that are not its own.

## Judging a partner's contacts
A timetable with a contact that the charter's orbits rule out is left out whole, with an incident. Now two honest nations may fly different elements, so a timetable says whether it was planned by the charter's.
If not, a contact that our own elements rule out only has the leader recheck that satellite, and no grant counts on it meanwhile. Dropping it on arrival would be wrong, since a replan can come before its elements.

## Cost
`BenchmarkAWholeFleetsElements` loads every satellite's elements into one ledger, and does all the replans and rechecks. These are single runs on a busy machine.

| satellites | moved by | in all | the longest that an order could wait |
|---|---|---|---|
| 240 | 10 ms | 0.25 s | 10 ms |
| 240 | 9 minutes | 0.7 s | 1 ms |
| 5,000 | 10 ms | 0.55 s | 9 ms |
| 5,000 | 9 minutes | 23 s | 18 ms |

On a running Accord with its disks in memory, `boreal orbits load` took 0.07 s for 240 satellites. It took 2.8 s for 5,000, with two nations on two busy cores.

We also sent 40,000 plain orders in 10 s to one replica, seven times each before and after this work. The Accord used 0.65 to 0.72 cores before, and 0.66 to 0.71 after.
The median wait was 9 to 97 ms before and 24 to 104 ms after. The machine was too busy for those to show a small change.
