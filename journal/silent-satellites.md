# Knowing that a satellite is dead

**The problem.** With a satellite's process killed for mission hours, the console showed it in contact, opportunities offered it, and an order for a
place was given to it and never ran. Nothing on the ground knew: a satellite reports only to owners for whom it has receipts or questions, so an idle one
and a dead one look alike.

| option | for | against |
|---|---|---|
| Infer it from a sealed order that gets no receipt | No new message | Each nation loses an order before it knows, and an idle satellite has no "last heard" |
| The satellite signs a report for every owner in every contact | No station can lie | A signature, a check and a downlink in the log for each owner and contact |
| **The station tells every owner whether the satellite answered** | About 15 bytes for each owner and contact, saved with a tick that is sent anyway | It is a station's word |

We built the third. The others were judged by reading, and not measured.

Because it is only a station's word, it decides no refusal. A satellite is `silent` after two missed contacts in a row, by the nation's own stations or two partners',
so one partner can't steer a nation off a satellite that it wants for itself. A partner can make a dead one seem alive, which is no worse than before.

The first plan was to leave a silent imager out of an order's sightings, which is one line. But a satellite that is down for twenty minutes would then give a final
`not_visible` for a window thirty hours away. So it is the last choice: after live imagers' free quota, after loans on them, and before a refusal.
