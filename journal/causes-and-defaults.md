# A refusal names its cause, and `acknowledge` has one default

## The cause
An order for seconds that a cut-off partner held, and one for more energy than the satellite has in an hour, were both told to
"allow a wider range". That could never help the second, which was also queued for three days if it asked to be.

We could have added new words for `reason`. But `reason` says what was lacking, which programs, the auditor and the metrics
already read, and the cause is a separate fact: any of time, energy and storage can be cut off, barred or taken. So an order has both.

Only the proposer knows who can be reached and what partners have claimed, so it sends the cause with the last try, and the ledger
keeps it if the order is still short. `too_large` needs only the charter. The ledger finds it before anything else, so such an order asks
nobody and is never queued.

## The default
Left out, `acknowledge` meant `now` unless the window was over six hours off, but `in_turn` at STAPI's door. A routine order five hours ahead
therefore shut every urgent one out of an idle satellite. Now it is `in_turn` for an order that names a place or a start that is still to come.

"Still to come" depends on the time, so a door that filled the default in would turn a late retry into a different order. The ledger decides once,
when it saves the order, and judges a retry by that moment. A retry may spell out what was decided. The story `unstated` shows each case.

What is lost: an order with no `not_before` is acknowledged at once even if its first window is days away, where the six-hour rule held it.
