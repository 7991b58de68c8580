# Bug 1510: a nation gained time while a trial's clock had yet to start

A clock in service never stands still, so only trials had it.

## How it showed
Once, after a stall at the start of a run of `bench/promises`, one satellite ended all 25 loaded orders of one nation as `missed`, over four mission hours, and ran the others' 250.
As the clock began to run, all three of that nation's replicas logged that its time was 185 to 324 s ahead of their machines', at speed 240. That nation had been the last to check the satellite out.

## Cause
That trial holds the clock with a setting of speed 240 whose `Wall` is still to come. Each replica gave that speed with its readings, so its siblings carried them forward though no clock moved.
With readings a quarter of a second old, the nation's time ran up to 60 s ahead, which is within the tolerance of 120 s. In a stall they grow older, the ledger follows them beyond the tolerance, and no kept clock goes back behind its ledger.

Three replicas and four stations, in virtual time, with each write between replicas delayed for 4 s of the wait:

| delay | the ledger's lead before the start | the nation's lead 10 s after it | its clock error then |
|---|---|---|---|
| none | 60 s | 0 | 0 |
| 50 ms | 62 s | 0 | 0 |
| 300 ms | 60 s | 0 | 0 |
| 700 ms | 228 s | 156 s | 120 s |

The last row's lead and error make a first ceiling that is 276 s ahead, against a leeway of 260. We did not run a satellite against it, and the first run's logs are gone, so that last step is by reading.

**Wrong guesses.** From reading alone we had blamed `followStations`, and thought that no stall was needed. But stations already gave a speed of 0 until the start, and without a stall the lead is gone once the clock runs.

## Fix
`Clock.Pace` is 0 until the setting's `Wall`, and both the timekeeper and a station's uptime go by it. `Clock.Speed` stays as it was: the notice, and so a satellite's leeway, must suit the speed that is to come.

**Test.** `TestANationGainsNoTimeWhileAFastClockHasYetToStart` fails without the fix. Its first form wanted the exact second after the start too, and failed once with a lead of 1 s.
Uptimes are whole milliseconds, each 0.24 s at that speed, so it allows that second once the clock runs, and none before.
