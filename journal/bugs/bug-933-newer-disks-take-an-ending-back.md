# Bug 933: the newer disks take back an ending that a halted nation has shown

**Found by** a model that judged the scenario `old-backup` with `literal_check.py`, and then in 2 runs of 2. It is open.

**How it shows.** A halted nation takes a receipt, and shows the order `executed`. Its newer disks are put back, and the order is `on_board` again until the next contact.
If the satellite has lost its disk meanwhile, the order ends `no_record` for good. After a new life it stays `executed`.

**Cause.** A halted ledger sends no copy, and its gate (`offsite/gate.go`) lets every answer pass. So such an ending is told while only the disks that are about to be dropped, and the satellite, have it.

**Script.** `bench/bugs/933-newer-disks-take-an-ending-back/run`.

**An attempt that failed** is the commit "Show no ending in a halt that the keepers lack", which the next one reverts. A halted ledger took each receipt, but showed the order as `unknown` until the copy bore its ending out, or the new life began.
The ledger's test then passed. But the scenario `old-backup` of `bench/promises` broke two promises in its one run: 21 orders went back to `unknown` in a watch (P48), and 437 answers called an order `unknown` in a nation that was never restored (P41).
195 orders were `unknown` at its end. So every desk of a halted nation would lose what ran, to spare it a true ending that is taken back until the next contact.

| other option | verdict |
|---|---|
| Don't acknowledge the receipt to the satellite | That is so already, and is why the newer disks get it again |
| Leave the order `on_board` for the whole halt | It hides the same endings, and the tests of bug 890 forbid it. Not built |
| Leave the report at the station | Stations keep none |

**Left to try.** A halted ledger could give its keepers the satellite's signed report, outside the copy, and show the ending once most have it. Any ledger could read those at its start, since they need no trust. That is a change of protocol.

**Expected to fail.** `TestNewerDisksTakeBackNoEndingThatAHaltedNationHasShown`.
