# Bug 1125: an order borrows a second at a time, and waits

**Found by** the simulator, in seed 7517355. Of the 20,000 seeds from 7500000 on, only this and [bug 1124](bug-1124-an-old-freeze-hides-a-slow-clock.md)'s fail at `41e574b9`. It fails on ledger 43 too, and has not been shown on real processes.

**How it shows.** An order of 39 s has no answer for over 11 s, which breaks `cut_off_keeps_granting`, and is then refused `no_pass`. Meanwhile its nation takes dozens of deeds of one second each on that satellite. The run has 337 changes of leader while orders wait.

**Cause.** The loan comes, and the ledger turns the window down, since its deeds don't fit the nation's share of the last contact. A small deed would still fit, so only the starts that the nation now holds are ruled out.
The next window is one second later, needs one more deed, and fails likewise. A leader gives up after eight such tries, but each new leader counts afresh.

**A wrong guess** was that each loan came too late for its window. The mission clock moves 20 s in each round, and the window only one.

**Fix.** A placement says if the nation holds a window that it can't prove. Such an order borrows no more after its deadline, which is 5 s from when any replica first saw it. It is then refused `search_incomplete`, as after eight tries, and may be sent again.

**What is left.** The order still makes a useless deed in each try, and might have fitted after a later contact. To prevent that, a borrower would have to work out the size of a loan's proof before it asks.

**Test.** `TestAnOrderThatBorrowsASecondAtATimeIsAnsweredInTenSeconds` fails without the fix. The order is now answered in about 6 s.
