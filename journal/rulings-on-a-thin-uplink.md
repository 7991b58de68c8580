# Rulings on a thin uplink

A quarter of the simulator's seeds have an uplink of 600 bit/s, where a nation's part of a contact is 2 to 10 kB. Among seeds that add satellites and nations, 6 of 5,200 in one sweep and 3 of 500 in another lost an order that no fault stood
in the way of. In each, the owner's last segment held rulings and certificates where the order should have been. At the reference fleet's rate a part is some fifty times as large.

| cause | what we did |
|---|---|
| An added satellite was sent every ruling from the first, until it had reported. It is launched with them. | It is taken to have the edition that added it. |
| A grant on borrowed quota left room for certificates, and none for rulings. | It leaves room for both. `TestAGrantLeavesRoomForTheChartersRulings` failed before. |
| The ruling came after the grant, or the satellite can't judge the order without it. | Nothing: there is no room. The guarantees said so already, and the auditor didn't. |

## Not chosen

None of these was built.
- *Orders before rulings.* An order under a new key, of a newcomer or on a given share is worth nothing without them. And a revocation that follows from a ruling would reach the satellite later.
- *Refuse orders on own quota until the rulings are reported.* Earlier contacts nearly always bring them, so nearly all of those refusals would be needless.

## What the auditor excuses

`grants_run` passes over a grant that never got on board if three things hold. The satellite's own log shows rulings that it had not taken before the owner's last undisturbed contact. It took them by the owner's next one.
And they don't fit the owner's part of this contact, either in half of it or together with its certificates and deeds. `TestARulingExcusesAGrantOnlyWhileItFillsTheUplink` has a case just outside each but the second.
The auditor can't tell whether the ruling came before the grant, so only the ledger's test guards the second row above.
