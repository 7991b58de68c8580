# Bug 1041: a stalled loan makes the lender's own refusal final

**Found by** a model that traced a violation of `final_refusals` in the scenario `silences`, and then in 3 trials of 3.

**How it shows.** A nation debits a loan just as most of its stations fail, so the deed can't leave, and the borrower's order is refused. The lender's own desk orders those seconds.
When the stations return after 7 s, that order gets a final `no_time`, though nobody uses them (P182, P1004). The same request is granted 2 s later. After 3 s without stations, no refusal was false.

**Cause,** from reading. A deed that has waited for 5 s is stalled, and `LastGiven` (`lending/give.go`) is then 0. So `deedsTo` (`lending/quote.go`) no longer counts that deed as on its way,
and the receiver's word that it has no such seconds is `Firm`. In the scenario the deed arrived 0.25 s after the refusal.

**Script.** `bench/bugs/1041-stalled-loan-makes-a-refusal-final/run`.

**Fix.** A stalled deed counts as on its way, so the receiver is asked again, or the refusal can be retried. `TestAReceiversWordIsNotFirmWhileOurStalledDeedMayReachIt` fails without that, and in the script the lender's order is now granted.
