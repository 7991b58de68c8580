# Blackouts, outages and a pilot's word

**The problem.** A satellite could not be closed for a manoeuvre, nor a station for repairs, and a fresh orbit needed a new Accord. One nation, the pilot,
must speak for each satellite. It may be cut off, lose its disks, or lie. [An earlier line of work](work-that-did-not-land.md) had built this once, and we compared its choices with simpler ones.

## How the word travels

| | signed notices, polled from every partner and carried up by everyone (the earlier line) | entries of the pilot's authority log, and a field of its own segments (chosen) |
|---|---|---|
| new signatures, keys and polls | all three | none |
| a stolen key, a new life, a fork | needed rules of their own | the log's rules |
| an absence beyond the log's week | nothing to do | repeated daily, as terms and rulings are |
| telling two nations different things | needed a proof of the lie | a fork of the log, which is an incident already |
| a flood | a poll brings only the last | the log's pace and room |
| a cut-off nation | learns from the satellite | doesn't learn. Its orders there end as `blackout`, on the satellite's word |
| a satellite that loses its disk | any nation restores the blackout | only the pilot does, but nations that have heard send nothing for that time |

The last two rows are what we gave up.

## Replacing a pilot
The earlier line had a motion to appoint one. We let a revocation do it: the pilot is the first nation, from the charter's on, whose mandate on that satellite stands.

Our first idea was to drop a pilot's blackouts at its revocation. A nation that hears the reinstatement first would then keep what the others had dropped. So every nation's list is kept, and
only the present pilot's counts. Elements can't work that way, since falling back to the charter's at a revocation would blind every antenna. They stay until they are replaced.

## Partners don't judge plausibility
The earlier line did, and found that any place along the track is credible once elements are a day old, so it stops no liar. After a real burn of 60 m/s its partners
refused every later orbit. The check catches mistakes, so it is made where the file is loaded, and a person can overrule it.

## A spoiled order is withdrawn, and stays so
The earlier line only flagged sealed orders, and took the flag away if its cause went. A pilot could then make every order change again and again, and a desk could not tell whether to order anew.
Withdrawing also stops the order on a satellite that has not heard the pilot, or runs the last release. The cost is that opening early brings nothing back.

## An outage calls contacts off, and moves none
The earlier line moved them to other antennas, where only 9 of 69 found room. Now they stay in the timetable, and every ledger passes them over. That takes no floating point, so it holds from
the commit on, and lifting the outage restores them exactly. A station used to drop a contact's bookings with the contact, and owners would have taken them for delivered. They now stay.

## What we overlooked
A lift reaches partners at once, but the satellite only at the pilot's next contact. In between, they grant orders that it refuses. We had thought only about the opposite direction.
An owner's bare word can't lift a blackout, or any nation could image during a burn. The cure is a lift that the pilot signs and anyone carries, or a report that says which list is on board. [Bug 510](bugs/bug-510-a-lift-that-stays-on-the-ground.md) built the second.
