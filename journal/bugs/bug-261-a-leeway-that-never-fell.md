# Bug 261: after one fast trial, slower ones lost their first hour of orders

Mostly fixed. A deployment never had it, since its notice is constant.

## How it showed
A tester ran `boreal up` at speed 3000 for 3 s, and then twice at 60. In the last run all 8 new orders were granted, and ended `expired (no_record)`. So it went after every later start.

## Cause
The leeway grows with the notice, which is a wall second. The ledger kept the widest for ever, and told each new boot to skip 1¼ of those: 63 minutes.

## Fix
A lane's leeway falls to the notice when its next boot is taken up (`ledger/leeway.go`). That boot still skips all that the wide one may have run: the orders that were sealed before that ended, with windows
within its leeway. `GapTo` holds that bound, so it outlasts further restarts, gaps and times that are set back.

It can't fall sooner. A boot keeps the widest leeway that it was given, and may start an order that was sealed after the notice fell just as early. So a bound that is taken when the notice falls is too low.

Nothing falls for a launch, which judges earlier boots by its own leeway, or in a ledger that is halted or was ever restored or overruled, which may not know what it has sent.
Nothing changes while the notice is constant or rises. It did dip, while a trial's clock stood still at each start. The leader now keeps the last notice then.

## Tests
`TestAWideLeewayEndsWithTheBootThatHadIt` and `TestAWideLeewayCostsNoOrderThatIsGrantedWellAfterItsBoot` fail without the fix.
`TestNothingRunsTwiceAfterTheNoticeFalls` and `TestNothingRunsTwiceHoweverTheNoticeChanges` fail if the leeway falls without that bound.
`TestTheNoticeFallsWithTheSpeedButNotWhileTheClockStandsStill` holds the leader's part. On real processes the tester's case now runs all 8 orders.
Without its middle run, all 8 ran if they were sent 15 s after the start, and 4 if at once.

## Cost
The ledger's version rose.

## What is open
The restart that ends a wide boot still costs the orders that were sealed up to a quarter of the wide leeway after it, if the satellite had not been heard by then and their windows are within 1¼ of that leeway.
From 3000 to 60, those are the orders of the first 13 wall seconds. The quarter is the error that the ledger allows in dating a boot, so it can't tell that the wide one never had them.
A satellite that is first heard while the clock still stands keeps the wide leeway for one more boot.
`TestAWideLeewayCostsNoOrderThatIsGrantedJustAfterItsBoot` is expected to fail. A cure would have each command carry its own leeway, which changes what satellites are told. We did not build that.

## Review
A reviewer found no order that ran twice or was denied because of the fix.
- **A constant notice.** In 300 random walks at 5, 60 and 3000 s, the old ledger and the new gave the same bytes in every segment, and in the last lane records and orders.
  The walks had outages, leaps, doubt, times set back, wipes, old disks, replays, cancellations and second launches. Elections were checked only by reading: each leader works out the same notice.
- **A changing notice.** 7,195 such walks had about 5,900 falls of the leeway and 9,200 early runs. Without the bound in `GapTo` they fail within seconds.
  One failed with it: a second launch, just after a leap of the nation's time, confirmed the cancellation of an order that the first had run early. The old ledger fails that walk too (bug 4).
- **Real processes.** At speed 1500, six satellites with clocks 700 s ahead ran orders early. The trial was stopped, most were wiped, and it resumed at 100. No order of 360 ran twice or was denied.
  A build without the bound ran 5 twice and denied 7. It also held with old disks and speeds of 1500, 1, 5, 100 and 1000, and when the clock files were slowed in a run and 14 orders ran over 1,000 s early.
- A first try at slowing the clock files in a run left the nation's time 244 s ahead of them, and no order of 84 ran. None was misreported. `boreal up` never does that, and we did not look for the cause.
- The tester's case runs all 8 orders. The new tests passed 20 times, the node's with `-race`. No old test was changed.
