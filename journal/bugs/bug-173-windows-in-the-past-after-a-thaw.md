# Bug 173: just after a thaw, orders got windows hours in the past

## How it showed
A tester froze all of a nation's machines for six hours, so that their monotonic clocks missed that time, and set their wall clocks right at the thaw. The first orders were accepted for windows up to 5.5 hours before they were sent, and expired.

## Cause
A nation follows a leap of its machines' clocks only once most partners confirm it, since it may come of a bad time server. Until then it went on deciding by the old time.

## Fix
After its machine's clock has leapt ahead, a replica proposes nothing until most of its siblings or most nations have been asked afresh, or for 3 s (`Premature` in `timekeeping`).

**What is left.** A nation that is thawed while cut off, or whose wall clocks are set right only later, still goes by the old time meanwhile. The first looks just like a bad time server, and the second like no fault at all.
Only asking a partner before each order would show it, and a cut-off nation must answer without that. Such orders end as expired, and nothing runs late.

## Tests
`TestNothingIsDecidedJustAfterAThawUntilOthersHaveBeenAsked` shows the rule. On real processes, with partners that answer 0.8 s after the thaw, 61 of 600 orders had such windows before, and none of 578 after.
The tester's own case still gave 2 of 592, probably because its processes read their new clock files only a moment after they wake.
`TestANationWhoseEveryClockWasStoppedDecidesNothingByTheOldTime` is expected to fail.

## Cost
Up to 3 s of 503s after such a leap, at a nation that hears neither most siblings nor most partners refute it. Otherwise about a quarter of a second.

## Review
The tester's case gave no window in the past among 524 orders, nor among 517 with partners that answer late. The test fails without the rule.
By reading, a machine that wakes with its old clock, and is set right a moment later, refutes its siblings' leap meanwhile. That is part of what is left.
