# Bug 943: the sums of loans hid that deeds may be missing

A model that tested the clients found it on real processes, in 2 runs of 2.

**How it showed.** A halted nation's disk lacked a gift. `/v1/deeds` said `incomplete`, but `/v1/loans` said that nothing was lent.

**Cause.** `getLoans` dropped the mark of the page that it sums. The console's Passes, Satellite and Roster pages dropped theirs too.

**Fix.** The sums carry `incomplete`, and those pages and the Accord page show it. The map, which lists nothing, doesn't.

**Tests.** `TestTheListsOfAHaltedNationSayThatTheyMayBeIncomplete` and `TestAPageSaysWhenItsListMayBeIncomplete`.

The script is `bench/bugs/943-loans-hide-an-incomplete-list`.
