# Bug 104: days of large doubt make all of a nation's orders miss

Fixed for a nation that hears a majority, on satellites that stay up, and on those that hear a majority of the other owners. It came with the fix of bug 12, which stays: an order that runs late and is logged as on time is worse than one that is truly reported `missed`.

## How it showed
A ledger had the right time, and a doubt of a year. From the fifth day on, every order was `missed`.

## Cause
A satellite starts no command later than its owner's [ceiling](bug-12-late-runs.md) allows. The ceiling includes the doubt, so a nation in doubt
can't renew it, and the old one gains 8.6 s a day for the oscillator's drift. After about three days that has used up the leeway. The doubt is large while
most of the machines' clocks are ahead, while one is ahead and another replica is dead, while the time is guessed, or while a majority of the nations lies.

## Fix
A ceiling without the doubt would let orders run late when the nation really is behind, as after its machines were frozen. So the doubt is narrowed instead.
Each nation tells its partners the latest that its own clocks allow. Machines' clocks that are ahead count only up to what a majority of the nations has said since they leapt (`timekeeping/keeper.go`).

We then thought that a cut-off nation could not be helped, since it can't tell a leap of its clocks from a freeze of its machines. But a satellite can: its uptime ran on through any freeze.
So a segment now says how much of its ceiling is doubt, and the satellite leaves that out if the owner's time has kept pace with its uptime since the last ceiling (`hasKeptPace` in `onboard/time.go`).

A new boot has no such uptime, but it hears the other owners through their own stations. A segment now also says how far earlier boots can have got without the doubt. The satellite goes by that once
the ceilings of a majority agree with the owner's time to within the leeway (`onboard/doubt.go`). We attacked this, and two weaker forms gave a second boot an order that the first had run:
- **Agreement one way only.** A nation that had been ahead, and was then frozen for longer, passed for one that had lost no time.
- **Agreement both ways, and nothing more.** So did one that was frozen for just as long as it had been ahead. So a ledger now makes the offer only if a majority has borne out its time since its last gap.

## What is left
A satellite that restarts during the doubt runs none of that nation's orders until it has heard a majority of other nations that have no doubt. Nor does it if all the nation's machines
have restarted since it last heard a majority. One partner's word won't do: a liar then has an order loaded twice. Without witnesses the new boot has no uptime from before, so it and the nation see the same in two histories:
- The nation's clocks leapt a day ahead. The order's window is still to come, and it should run.
- The nation's machines were frozen for a day. The last boot ran the order, and this one came back empty and behind. It must not run again.

Other satellites that have stayed up could tell the nation which it is, so this is no proof that nothing can be done. That has not been built. Only availability is lost: no report is false,
`boreal status` says `CLOCK`, and mending the clocks ends the doubt.

## Tests
`TestAMajorityOfTheNationsEndsTheDoubtThatALeapBrings` and `TestWhatPartnersSaidBeforeAFreezeEndsNoDoubt`. `TestOrdersStillRunAfterDaysOfDoubt` fails without the satellite's part,
and `TestANationInDoubtThatHasLostTimeHasNothingRunLate` if it leaves out every doubt. `TestAMajorityOfTheOwnersEndsADoubtOnASatelliteThatRestarts` fails without the owners' part,
and `TestNoOrderRunsTwiceForANationInDoubtThatHasLostTime` with each of its weaker forms. `TestOrdersRunOnASatelliteThatRestartsDuringADoubt` is expected to fail.

## Cost
A partner's answer about the time has one more number. A lying majority of the nations could hide a real freeze.
A segment has two more, while there is doubt, and the ledger's version rose. A nation that a drifting time server has dragged ahead, and that is then frozen for just as long, passes for one that has lost no time.
That was already so if it heard its partners. A freeze that is shorter than the allowance for drift since the last ceiling, at most 17 s a day, passes for none.

## Review
Nothing broke, and `time-server` held on seed 7731. No test failed if the doubt went by the lowest bound of any partner, so `TestAMinorityOfLiarsHidesNoFreeze` was added.
A partner whose own clocks are all behind counts as a liar here.

A review of the satellite's part broke nothing either. Its two tests fail as said above, and the one that was expected to fail kept its workload. `time-server` held on seed 77.
Days of doubt were not played with real processes: on a fast clock the leeway is far more than the drift.

A review of the owners' part read it against a liar, held reports, a new era and a freeze, and broke nothing. Its tests fail without it, and with each weaker form. With real processes, a cut-off nation's clock leapt 30 days.
A restarted satellite that had heard both partners ran its six orders on time, and one that had heard only one ran none. No freeze was played with real processes.
