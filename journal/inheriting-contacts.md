# A new life keeps its stations' contacts

**The problem.** An hour's plan depends on the hours before, and a ledger that is made from nothing has none. On the reference fleet 195 of the 227 contacts in the present hour moved,
and for 95 that nation had no other within the quarter of an hour before. The new timetables replaced the old ones everywhere, though the stations had never gone down. A partner's
order that had only such a contact left ended `missed`. The auditor didn't see it, since a record keeps each hour's last timetable.

| option | |
|---|---|
| publish nothing for two hours, so that all keep the old plan | a station that then lost its disk would be told nothing, while partners counted on it |
| ask the partners, who have two days of the old plan | it needs a new call, and a choice among partners that disagree |
| **ask the nation's own stations** | chosen. They have the next six hours, and are the ones that will fly them. An order that is further off has many contacts left |

A station lists its contacts whenever its own nation attaches. A recovered ledger that lacks one of the next six hours waits for those lists, and treats them as a timetable
to be [revised](revising-timetables.md). So what is still possible stays, and satellites with no contact get what is spare. A list that partners would refuse is passed over whole.
A dormant ledger has no stream to any station, so it now plans nothing.

In a trial with 24 satellites, 60 of 83 contacts moved without this, and none with it.

**The price** is up to 3.6 s before the first grant, if a station is silent. The trial of a live old site cuts those stations off, and it noticed: on its fast clock the satellite
had heard of the new life by then, so the first order needed no loan. That is allowed, and the trial had been relying on a race. It now orders in an hour that a deed keeps frozen.

**What is left.** A silent station's contacts are not kept. Nor is a revision that a backup lacks, if the backup has an earlier one of that hour.
