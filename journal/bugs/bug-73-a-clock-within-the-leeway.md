# Bug 73: an order can start early or late, by up to the leeway

Open. Some error must remain, though not the whole leeway.

## How it showed
The review that listed the known bugs named it. In its test, a satellite whose clock is 10 s ahead starts an order 10 s before its window.

## Why no complete fix is possible
A satellite exchanges the time with the ground, and the round trip takes 2*d*. Every message and every reading is the same in two histories:
- Its clock is right. The way up took 2*d*, and the way down no time.
- Its clock is 2*d* ahead. The way up took no time, and the way down 2*d*.

The order should start at readings that are 2*d* apart, so in one of them it is at least *d* off, or is missed though all was well. Stations choose those delays. The oscillator adds to it in the same way: two that
differ by a part in 10,000 read the same between contacts, and are 8.6 s apart after a day.

## How far it is narrowed
That argument covers the round trip and the drift. The leeway of 25 s is our choice above those, so that an owner's word lasts through a cut of half a day. Beyond it an order is
[missed](../vouching-for-the-time.md), and within it none runs twice, out of turn or [at once with another](bug-12-late-runs.md). A running satellite ignores leaps of its clock, and
[stations of most nations set it](../wrong-clocks-in-space.md) if it is over 5 s off.

**A clock that starts ahead is now held back by the owners' signed times** (`onboard/steer.go`). It goes to what a majority of their ceilings allow, if that is 3 to 20 s earlier. Those can come in one contact, and
no delay can lower them. This ends once stations set the clock.

So an order still starts early by as long as a report takes to reach a majority, or by 2 s. It starts late if the clock is behind, until those stations have had contacts, or for as long as they lie.
To miss an order whenever its owner's time shows the clock to be off would be simpler, but would lose orders that now run a few seconds out.

## What failed
We also put a clock that was behind forward, to the time that a majority had signed. Orders then started on time. But `TestOnceAndTruthfully` had an order run twice: the clock was put forward by 19 s,
and then made up the same 19 s unnoticed. That test's oscillator is worse than we assume, and its owner allows no leeway for earlier boots, so this is no proof. Still, the satellite's own clock is now a second opinion against an early
start, and that would end. Two tests of `onboard` that need a clock to stay behind failed too. It was not kept.

## Tests
`TestAnOrderStartsInItsWindowThoughTheSatellitesClockIsALittleAhead` fails without the steering. It used to take the clock's error off the time in the log, which is wrong once that time is corrected. It now goes by the true time, and checks the end too.
`TestOneOwnerSteersNoClock`, `TestSlowMessagesSteerNoClock` and `TestAClockThatWasWronglyHeldBackGoesOnAndLosesNoOrder` attack it.
`TestAnOrderStartsInItsWindowThoughTheSatellitesClockIsALittleBehind` and `TestAnOrderStartsInItsWindowThoughSlowMessagesHideAWrongClock` are expected to fail.
`TestTimeThatGoesBackOnBoardRunsNothingTwice` and the story `a_clock_that_is_ahead` need an early run. Their clock is now set ahead just after the boot, and not just before it. Their checks are the same.

## Cost
A majority of owners whose time is behind makes a restarted satellite's orders late, by up to 20 s, until they give the right time. Their stations could do that already.

## Review
With real processes at 30 times real speed, four satellites restarted 13 s ahead, which is too little for stations to set. All 240 orders started in their first second, as they did with right clocks.
The test fails without the steering. We found no way to a second run, but tests showed three new ways to miss an order on a clock that is held back. All are mended, and each test fails without its mend:
- One liar let the clock go on while an order ran, and the adjacent one was missed. It now waits for the end (`TestOneOwnerCannotLetAClockGoOnIntoARunningOrder`).
- A station set the clock, and no contact followed. The satellite slept on by the old offset. The rules now hear of a setting at once (`TestAClockThatWasHeldBackAndIsThenSetMissesNoWindow`).
- A step of one second counted as a setting, and ended the holding back just as a window opened. It now takes more than 2 s (`TestALeapSecondLetsNoClockGoOnPastAWindow`).

The mends cost nothing that we know of. None of the three was shown with real processes.

CI then found a fourth fault: `TestSafeModeEndsWithinTheContactInWhichTheSatelliteRestarts` failed now and then on busy cores. An owner's ceiling can be just the time at which a segment was written, and a slow uplink
made a right clock seem ahead of that. Such a ceiling no longer steers (`TestSlowSegmentsHoldBackNoClockThatIsRight`). The first test, unchanged, failed in 9 of 24 busy processes before, and in none after.

A second review attacked those mends. In 400 random tests, one owner lied about its time every few seconds around five close orders, and none was missed. With real processes, leaps of 4 s changed nothing.
But five steps of 0.9 s added up to a setting, and 144 of 240 orders then started 8 or 9 s early. Each step is now judged alone (`TestSmallStepsAddUpToNoSettingOfTheClock`).
In the same run none then started early, but some up to 5 s late, as on a clock that started right. Steps that add up to over 2 s with no contact or order between them still ended the holding back ([bug 220](bug-220-a-clock-let-go-by-rounding.md)).

## Review of the fourth mend
Its test fails without it. By the code, rounding to whole seconds can mark a true ceiling as low, and a later report need not clear the mark. That owner then steers nothing, which is mended in bug 220.
It did not show on real processes. At 30 times real speed, twelve satellites restarted 13 s ahead, or 13.5 s, and all 794 starts were within a second of their windows' opening.

Another review found no fault in it either. In two more runs with the five steps, all 240 orders ran, none early and none twice.
In some runs a few orders were still `sealed` after their windows. That is not the steering. The satellites had restarted seconds after the founding, and one nation's time had not yet been borne out by a majority.
So the new boot ran none of the orders that were sealed by then, as [the guarantees](../../docs/guarantees.md) say. In the one run that we kept, that ledger was founded alone, and its bound for earlier boots was the last such order's start.
The satellite refused those orders as `no_record` at its first contact after their windows, by when the script had stopped looking.
