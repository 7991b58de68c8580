# Bug 745: an order that ran on time ended `time_unsure`, after a slow commit on board

A model suspected it from reading the fix of [bug 514](bug-514-a-flush-on-board-cost-windows.md), and a test showed it. No release has it.

**Cause.** If a run seems late only because its report was held up, the owner asks for the receipt once more. It takes the receipt for the second copy if it has answered any report since the run.
Since that fix, a contact's first report leaves out receipts that are not saved yet. An answer to it made the first copy look like the second, and that copy is just the one which waits for the disk.

**Fix.** The satellite tells an owner only of answers to reports that were written since it last kept a receipt back.

**Cost.** Now and then a receipt is sent a third time.

**Test.** `TestAnAnswerToAReportWithoutAReceiptIsNoRetryOfThat`. It was not tried on real processes.
