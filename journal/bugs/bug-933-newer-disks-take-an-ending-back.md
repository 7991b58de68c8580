# Bug 933: the newer disks take back an ending that a halted nation has shown

**Found by** a model that judged the scenario `old-backup` with `literal_check.py`, and then in 2 runs of 2. It is open.

**How it shows.** A halted nation takes a receipt, and shows the order `executed`. Its newer disks are put back, and the order is `on_board` again until the next contact.
If the satellite has lost its disk meanwhile, the order ends `no_record` for good. After a new life it stays `executed`.

**Cause.** A halted ledger sends no copy, and its gate (`offsite/gate.go`) lets every answer pass. So such an ending is told while only the disks that are about to be dropped, and the satellite, have it.

**Script.** `bench/bugs/933-newer-disks-take-an-ending-back/run`.

**Left to try.** No fix was tried. The ending that was shown is true, and the newer disks get it again unless the satellite has lost it.
A halted nation could hide endings until its halt is over, but its desks would then not learn what ran for as long as a cut lasts, which the tests of bug 890 demand. Keeping them needs a second branch of the copy at the stations, which is a change of protocol.

**Expected to fail.** `TestNewerDisksTakeBackNoEndingThatAHaltedNationHasShown`.
