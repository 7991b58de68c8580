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
