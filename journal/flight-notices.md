# Flight notices

**The problem.** With real elements a week old, 71 of 595 grants didn't see their target, and a fresh orbit needed a new Accord. Nor could a satellite be closed.
One nation, the pilot, must speak for each satellite, may be cut off, and may lie.

## State, not a log
A notice holds the pilot's whole word, and any two are ranked, down to their digests. So a receiver keeps one, and order doesn't matter. We weighed two ways to carry
them, and built the second.

| | in the pilot's authority log | fetched from every partner, with the bulletin |
|---|---|---|
| after an absence beyond the logs' week | must be repeated daily | nothing to do |
| a nation that heard it from the satellite | can pass it on only by repeating it, as all seven then must | passes it on like any other |
| a flood | every nation commits each one; a limit on the rate would make a returning nation wait for the last | a poll brings only the last |
| delay | 40 ms | up to a second a hop |

The second matters little, since the satellite hears only at its next contact. Each ledger numbers its changes, so a poll with no news costs one comparison.

The ledger puts its own notice in force, and the leader signs it afterwards, as with deeds. Had the replica that took the request signed it, two administrators
at once would have made two notices with one number. Only one would have left the nation, but the proof of a lie would have lain in its Raft log.

## The ledger has no floating point
Replicas may differ in the last digit, so the ledger takes a notice's blackouts at once and leaves its elements to the leader. That judges them and commits the verdict. Blackouts
therefore count even when the elements beside them are absurd. It also compares granted orders with the new orbit, and commits only what differs. It keeps no
saved cursor: a new leader looks at everything again.

An order that was sighted just before a refit and granted just after would escape. We first meant to put the sky's version into each order. Looking again at the lanes that grant in the
next minute, or from the queue, needs no field.

## What is plausible
Distance alone says little: 20 m/s moves a satellite 5,000 km in a day. So height and plane are limited too, and all three are checked again at the horizon, where a false
drag shows. We reckoned 80 km of height for 20 m/s, from the 76 km by which it lifts the apogee. A test over 24 orbits, and delays of a second to two months, refused a true fit
at 87 km, since the Earth's bulge adds some ten. The limit is 120 km.

A liar can walk an orbit away in credible steps, and the true elements are then implausible. So a new appointment's first elements are not compared.

## What a liar can make others do
- **Search the sky afresh.** A `Sky` caches every imager's direction. With a new one at each notice, the next search of three days took 124 ms. It now inherits the cache, and
  works out only the changed satellites: 9 ms.
- **Revise timetables.** We first took each satellite's elements at most once in ten minutes. But a pilot has 156 satellites in the largest Accord, and could take them in turn. By
  our reckoning every honest nation would then publish 270 kB of timetables a second, twice what partners read of a log. And an honest pilot's correction would have waited. The limit is now on the pilot:
  six in a row, then one in ten minutes, with all its waiting elements taken together.
- **Flag and unflag orders.** Each change is a write and a step in a history of at most 32. Ticks do 256 at a time, lanes in turn, and an order keeps only its last two such steps.

On real processes, a pilot sent two nations 1,000 different notices at every poll, and the satellite others again, with past and future blackouts and false elements. Of 815 orders, 799 ran
once and 16 expired as `blackout`.

## Sealed orders are flagged, and not cancelled
A cancellation would free a sealed order's quota sooner. But it can't be taken back when the pilot opens the satellite early, and a pilot's false word on the ground would then
stop an order that the satellite could run. For the same reason the satellite looks at blackouts as a window opens, and not as a command arrives.

## A mistake
The first review of a lane set a booking's reason and appended the booking in one statement. Go copied it first, so nothing was ever flagged. All existing tests passed; the first story showed it.
