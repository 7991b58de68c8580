# Bug 104: days of large doubt make all of a nation's orders miss

Open. It came with the fix of bug 12, which stays: an order that runs late and is logged as on time is worse than one that is truly reported `missed`.

## How it showed
A ledger had the right time, and a doubt of a year. From the fifth day on, every order was `missed`.

## Cause
A satellite starts no command later than its owner's [ceiling](bug-12-late-runs.md) allows. The ceiling includes the doubt, so a nation in doubt
can't renew it, and the old one gains 8.6 s a day for the oscillator's drift. After about three days that has used up the leeway. The doubt is large while
most of the machines' clocks are ahead, while one is ahead and another replica is dead, while the time is guessed, or while a majority of the nations lies.

## Fix
None. A ceiling without the doubt would let orders run late when the nation really is behind, as after its machines were frozen. Partners
who agree with the kept time could narrow the doubt; that has not been tried. The reports are true, `boreal status` says `CLOCK` if a machine's
clock is the cause, and mending it ends the doubt.

## Tests
`TestOrdersStillRunAfterDaysOfDoubt` is expected to fail.

## Cost
None.
