# Bug 1040: old disks show an order that is on board as not yet sealed

**Found by** a model that judged the scenario `old-backup` with `literal_check.py`, and then in 2 runs of 2. Ledger 43 has it too.

**How it shows.** An order is shown `on_board`. The replicas get older disks, halt and read their copy. `GET /v1/orders/{id}` then answers 200 `accepted` or `held`, with no mark, and its history has lost the sealing and the receipt (P1005).
The halted nation takes no cancellation, and the order still runs, so nothing is lost. With the current disks it stays `on_board`.

**Cause.** The copy leaves out an order's way to its satellite (`flush` in `ledger/copy.go`). Only a ledger that was restored from a backup shows its open orders as `unknown`.


**Options.** A halted nation could show every open order as `unknown`, as a restored one does. But `TestALedgerThatHaltsVouchesForNothingThatItsStationsNeverTook` demands that it show a confirmed order as it was.
To copy each order again as it is sealed would make the copy half as large again.

**Fix.** The copy names the serials that are sealed, at a few bytes each, and a halted ledger that reads one shows its order as `sealed`. It doesn't show `on_board` before the satellite's next report, just as after a satellite's restart.
Copies of ledger 44 and earlier name none. `TestOldDisksShowNoOrderAsUnsentThatWasOnBoard` fails without it.
