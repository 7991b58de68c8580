# Bug 220: rounding, or small steps of a satellite's clock, ended its holding back

## How it showed
Reviews of [bug 73](bug-73-a-clock-within-the-leeway.md) named both, and tests of the rules showed them, on a clock that had started 13 s ahead. After replies that were dated a second later than their ceilings allowed, an order started 13 s early.
After three steps of a second with no contact between them, one was missed.

## Cause
- Whole seconds can put a segment's date just above a true ceiling. That marked the ceiling as low, so that it steered nothing.
- A sleeping satellite learns of its steps all at once, and took their sum for a setting by stations. The clock then went on, past the window that it had woken for.

## Fix
A ceiling that is raised by no more than rounding stays a true one (`takeCeiling`). The clock counts its settings, and the rules are told when a change had none in it (`Moment.Slipped`).

## Tests
`TestRoundingToWholeSecondsLetsNoClockGoOn` and `TestSmallStepsWithNoContactBetweenThemCostNoWindow` each fail without their part, and `TestSmallStepsOfTheClockAreToldFromASettingByStations` holds the clock's. Neither was tried with real processes.

## Cost
Until its next contact, such a clock is off by the sum of the steps, as one that started right would be.

## Review
All three tests fail without their parts. By reading, raising a true ceiling leaves it true, and every setting by stations is counted.
With real processes, eight satellites restarted 13 s ahead, and their clocks then took five steps of 0.9 s, back in one run and forward in another. All 288 orders of each run ran, once.
They started up to 5 s late in the first and up to 6 s early in the second, which is about the sum of the steps. Neither run was made without the fix.
