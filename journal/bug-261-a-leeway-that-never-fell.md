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
