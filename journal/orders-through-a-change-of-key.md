# Orders through a change of key

A routine change of key ended the old mandate, and every open order expired as `superseded`. So nobody would have changed a key in time.

| option | verdict |
|---|---|
| Give the open orders the new mandate's number | Not built. A satellite knows an outcome by mandate and serial, so an order that had run would look new. |
| Let all that the old key had loaded run | Not built. A thief's commands would run for three days after the change. |
| Unload them as the grant arrives, and have the owner send them again | Built first. The scenario `change-key` lost 12 orders, where 2,926 ran. |
| **Unload them as the new key's segment arrives** | Chosen. The same scenario and seed lost none. |

We had guessed that the gap between the grant and the owner's segment was too short to matter. One order opened 4 s after a partner's segment had brought the grant, and the owner's came 2 s later.
Eleven more belonged to the nation whose grant carried as a cut healed: on one satellite its new key's segment came 40 minutes after the grant.

A segment that had no room for everything says so, and replaces only the commands in the time that it spans. A new key's first segment may be minutes old, and then vouches for too early a time.
So an order that was on board goes on by the old key's word on the time until the new key's will do.

The cost is that all orders on board go up a second time, as after a restart.
