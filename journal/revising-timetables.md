# Revising timetables

**The problem.** A timetable was published two days ahead and never changed. After a burn of 1 m/s a satellite is 1.5 s later for every hour, so fresh
elements must move contacts, and so must a station's outage. But each grant counts on a contact: the last before its window.

## Plan afresh, or repair
The planner is a function of the hours before, so the least code was to run it again with the new orbits. It deals antennas greedily, and one changed pass
reshuffles all that follow. We measured both on one nation's 1,406 contacts in six hours of the reference Accord.

| what changed | contacts lost by planning afresh | by repairing | new ones in their place |
|---|---|---|---|
| eight satellites drift by 4 km | 52 | 0 | 0 |
| one satellite is 200 s early | 860 | 5 | 7 |
| one station of nine is out for three hours | 1,228 | 69 | 9 |

So a revision keeps every contact that is still in sight, give or take 10 s, and books the nearest free antenna time for each of the rest. Checking an hour takes 1 ms.
Without the 10 s, a day's drift would revise nearly every timetable, since contacts begin at the second when a satellite rises.

We expected an outage's contacts to find other antennas, and the first test demanded two thirds. The reference stations' four antennas are busy all the time, so only
9 of 69 do. With ten antennas, 88 of 96 do. Shortening other contacts would make room, but grants count on the bytes of those.

## Judging a partner's contacts
A timetable with a contact that the orbits rule out was left out whole, with an incident. Now two honest nations may fly different elements: one has loaded
its own, or a notice is a second late, or a pilot has told them different things. That pilot could have had each refuse all the other's contacts.

- *Name the elements in each contact, by a hash.* We may not have them, and a liar would name any.
- *Drop only the contacts that look false, on arrival.* A pilot's revised timetable can arrive before its notice, and its contacts would be lost for good.
- **Chosen:** a contact says whether it was planned by the charter's elements. Those are judged as before. The leader surveys the rest by whatever it flies, again at each
  change, and the ledger doesn't count on those whose middle is out of sight. The same survey rules out the stale contacts of a partner that has not revised.

## At the station
A station dropped a contact's bookings with the contact. If a later revision brought it back, the owners took their segments for delivered. The bookings now stay.
