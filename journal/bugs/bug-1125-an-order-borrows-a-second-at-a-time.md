# Bug 1125: an order borrows a second at a time, and waits (open)

**Found by** the simulator, in seed 7517355. Of the 20,000 seeds from 7500000 on, only this and [bug 1124](bug-1124-an-old-freeze-hides-a-slow-clock.md)'s fail at `41e574b9`. It fails on ledger 43 too, and has not been shown on real processes.

**How it shows.** An order of 39 s has no answer for over 11 s, which breaks `cut_off_keeps_granting`, and is then refused `no_pass`. Meanwhile its nation takes dozens of deeds of one second each on that satellite. The run has 337 changes of leader while orders wait.

**Cause,** a guess from the story. Each loan comes too late for its window, and the next window needs one second more. Each new leader begins the order's count of tries afresh, so no limit ends that.

**Left to try.** No fix was tried, since it was found after the last full test. The time at which an order began to wait could be kept in the ledger.

**Expected to fail.** `TestAnOrderThatBorrowsASecondAtATimeIsAnsweredInTenSeconds`.
