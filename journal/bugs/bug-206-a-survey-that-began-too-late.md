# Bug 206: an order used up a lender's answers on one hour, and was refused though the next was free

## How it showed
The review of [bug 195](bug-195-refused-and-then-granted.md), whose fix caused it, with real processes and no fault. A lender's floor kept its seconds of one hour, and none of the next.
An order that could use either was sent with one for the later part of the first. It was refused in 4 tries of 6, and then granted alone. Before that fix it was granted in 4 of 4.

## Cause
A lender at its floor used to be passed over for the whole hour. Now only the window that was asked for is withheld, and a survey must show the rest before the lender's six answers are gone.
But the survey began where the shortest order's range did, and said nothing of earlier seconds. Nor did it say anything if the floor allowed the few seconds that it tried.

## Fix
A survey begins at the earliest range of all the orders. If seconds are withheld after it, the hour is surveyed again, with just those seconds (`missed` in `lending/declined.go`).

## Tests
`TestAnOrderReachesALateHourThoughLaterOrdersAreSurveyedWithIt`, `TestAnOrderFindsItsWindowThoughASurveyTriedAShorterOnes` and `TestASecondSurveyKeepsWhatTheFirstSaidOfEarlierSeconds` each fail without their part.
With real processes the order was granted in 11 tries of 11. Random batches against the rules alone, with ranges of two hours, had 7 false refusals in 445, and now have none in 2,448.

## Cost
A round may survey a lender up to twice more. The random batches took no more round trips on the whole.

## Review
Nothing broke. With real processes the order was granted in all 9 tries, within 2.1 s. They varied seconds or energy, one or four hours at the floor, a shorter companion, and a lender that kept giving to a third nation.
The three tests fail with the whole fix undone. By the code, each further survey follows a short answer, which counts among a lender's six, so a liar can't keep a round going.
