# Bug 224: partners showed as free the quota of an order that may have run

## How it showed
A tester restarted a satellite in an order's window. The owner said that it had claimed 18 s and 9,000 J of that hour, and its partner said 0.
Borrowers plan by the same sums.

## Cause
The ledger keeps the quota of an expired order that may have run. The mirror freed it by its state alone.

## Fix
The mirror counts a claim with a doubt (`takesQuota` in `mirror/news.go`). A late receipt can end the doubt, so the former one is read from the mirror's own states.

The ledger does free an ended order that a setting back of the time has left beyond the horizon. The mirror went on counting such an order if it had run,
and would now have done so if it may have. So a claim says when it is `stranded`, and the mirror frees it then.

## Tests
`TestAnOrderThatMayHaveRunKeepsItsQuota` and `TestPartnersFreeWhatASettingBackHasStranded`.

## Cost
The mirror has layout 6, so an older one is fetched again. Claims have a new field.

## Review
The tester's case passes, 6 of 6, and both tests fail without their fixes. With satellites restarted again and again amid 600 orders, of which 275 ended in doubt, all three nations
gave the same sums in 162 comparisons of 162. The mirror now counts what the lender's own ledger does, so it hides no quota that could be lent.
The check of promises held in `cut-short`, `satellite-kills` and `time-server`.
