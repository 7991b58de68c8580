# Bug 25: `no_record` was hidden, and given too freely

## How it showed
In `satellite-kills`, `kill-all` and `chaos`, hundreds of orders ended `no_record`, which says that nobody knows whether they ran, though their windows had opened
long after the satellite's last start. Meanwhile partners saw every such order as a plain `expired`, and `boreal order submit --wait` said that it "did not run".

## Cause
The owner tells a new boot how far earlier boots can have got. The satellite took the later of that and the segment's date, so it doubted every window up to its
first contact, which can be most of an orbit away. A claim had a state and no reason. And `--wait` went by the state alone.

## Fix
- The satellite goes by the owner's bound, and by its own start. Later windows are `missed`. A segment without a bound still leaves all past windows in doubt.
- A claim carries its *doubt*: `no_record`, `cut_short` or none. It is published again when a late receipt changes only that. The mirror keeps it in the state's byte.
  `/v1/claims` and the client show it as `reason`, and so does `boreal partners orders`. Other reasons stay the owner's own.
- The console marks such orders "may have run", and keeps them on the satellite's timeline. STAPI already gave the `reason_code`, and its page now says what that means.
- `--wait` says that nobody knows.
- The auditor and `bench/promises` fail a partner that shows a plain `expired` for an order that may have run.

## Tests
`TestAWindowThatOpenedAfterTheRestartIsKnownNotToHaveRun`, `TestPartnersSeeWhetherAnExpiredOrderMayHaveRun`, `TestAPartnersExpiredOrderShowsItsDoubt` and
`TestWaitDoesNotSayThatAnOrderWithNoRecordDidNotRun`. `TestAWindowWithinTheLeewayOfARestartStaysInDoubt` holds the other side.

## Cost
Two bytes in such a claim. The mirror has layout 5, so an older one is fetched again.

Windows that pass while a satellite is down stay `no_record` even if its disk is intact, since an old disk looks the same. That is bug 70.

## Review
Nothing broke. `TestEndingsStayTrueAroundRestarts` puts a window every 7 s, and mixes restarts from any old disk, satellites' clocks that are up to ten minutes off or are set, replayed segments
and reports, a ledger that lags, and leaps that are undone. In 5,000 walks no order ran twice, none that started was `missed`, and none was `executed` unfinished. It fails if the owner's bound loses its
leeway, or if a start is saved as `executed`.

Left as they were: no test looks at the console's marks, and partners' sums of claimed quota leave out orders that may have run.
