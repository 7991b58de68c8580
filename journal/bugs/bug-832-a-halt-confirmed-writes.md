# Bug 832: a halted nation confirmed a station's new key, which was then lost

A model that tested the fix of [bug 822](bug-800-holes-in-the-quorum.md) found it, in 2 runs of 2. The change got 200, newer disks ended the halt, and no nation listed the key.

**Cause.** A halted ledger sends no copy. `confirmed` had a list of the routes that it must then not confirm, and 802, 820, 822 and 832 were each a route that the list lacked. So was setting the time.

**Fix.** The list is turned round: every write that succeeds or finds nothing in a halt gets 503 `halted`, and so does one that a halt overtakes. Asking and voting for a new life are exempt, since those are of use only to these disks. So are an upgrade, and the repeat of an order or a cancellation that the copy bears out.

A token (820) can't simply be refused, since a restore revokes them all and desks must read their orders. So it is made, and its secret comes in the 503.

**Cost.** A script that makes tokens or changes stations during a halt sees a failure, though the change is in force.

**Tests.** `TestAHaltedNationConfirmsNoWrite` walks the table that must have every writing route. Also `TestATokenThatIsMadeInAHaltOutlastsIt` and `TestATokenThatAHaltedNationCannotConfirmReadsItsOrders`.
