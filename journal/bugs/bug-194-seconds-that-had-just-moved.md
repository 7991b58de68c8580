# Bug 194: an order was refused for quota that its lender had just passed on

## How it showed
The review of [bug 162](bug-162-rivals-swap-for-ever.md) had three to seven nations of seven ask for one window at once, over a round trip of 200 ms. In one try of 54, all were refused for good within half a second, and nobody got the window.
It takes no rival, though. An order that came just after one partner's gift to another was refused every time, while the receiver was idle and in reach.

## Cause
A lender's no named only its last deed to the borrower. A deed to a third nation comes a round trip later, since it must be countersigned. So the borrower took the quota for withheld, and never asked its new holder.
Where it did know of that deed, it still didn't ask the lender again if the quota came back to it, as it does among rivals.

## Fix
A no names the lender's last deed in those hours to anybody (`LastGiven`), and the borrower waits for that. A lender that has passed quota on since the ask was planned has not withheld it (`Weigh`), but its answer still counts among its six.

## Tests
`TestAnOrderFollowsSecondsThatTheirHolderHasJustGivenToAnother` and `TestWhatALenderHadPassedOnIsAskedForAgainOnceItIsBack` each fail without their part.
With only the first part, one try of 54 still left nobody the window. With both, none of 166 did. That doesn't rule it out, since an order is still refused once a lender has fallen short six times.

## Cost
A no can take a round trip longer while the lender is lending the same hour to others. Rivals stay in the race for longer: the median try took 2.5 s, up from about 1.8 s.
Seven rivals for energy that suffices for two took 7 s on average and at most 17 s, with 503s meanwhile and up to 200 deeds. Before, it was 5 s, 11 s and 106 deeds.

## Review
With real processes, a lender at its floor gave a third nation a deed in the same hours ten times a second, while orders for seconds or energy had to reach a later hour. All were granted.
Such a lender is asked again until the survey, so an order took up to 2.3 s where a quiet lender took 0.6 to 1.5 s. Five rivals for seconds, for energy and in batches had a winner in all 18 tries, within about 5 s.
A liar gains nothing new: each short answer counts among its six, and it could always name a deed that never comes. Both tests fail without their parts.

A deed that its giver lacks the key to sign is never marked as stalled, so the fix made every borrower of that hour wait for it. That is [bug 208](bug-208-waiting-for-a-deed-without-a-key.md).
