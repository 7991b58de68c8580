# Bug 136: an Accord that was stopped and resumed lost its sealed orders

## How it showed
In the review of [bug 37](bug-37-a-slow-nation.md), whose second fix caused it. After Ctrl-C and another `boreal up`, 54 of 60 orders for the next hours ended `no_record`. Before that fix all 60 ran.

## Cause
A resumed Accord has a new setting of its clock, so no replica took up its saved time, and each ledger noted a gap. Every satellite had restarted too, before it could give its lead.

## Fix
An Accord resumes with its clock stopped, at a time that the launcher has measured. `clock.Carry` now takes a saved time on to that. A clock in service is never stopped.

## Tests
`TestAnAccordThatIsResumedHasNoGapInItsTime` fails without the fix. With it, all 60 orders ran again.

Two trials let days pass at once while a nation is down, and so gave it a gap without saying so. They now remove its saved times (`powerOff`), which keeps that fault. [A reviewer](../replaced-tests-earlier.md#a-review-of-poweroff-and-of-the-jump) found them as strict.

## Cost
None. Off Linux no time is saved, so there a resumed Accord still has a gap.

## Review
Nothing broke, with real processes. An Accord with 48 orders sealed or on board was resumed three times, at other speeds. Twice its launcher had been killed, once with a nation down and once with a leader paused.
No order ran twice or ended `no_record`, and 47 ran. The other was `missed`: it reached its restarted satellite 3 s after its window had opened.
