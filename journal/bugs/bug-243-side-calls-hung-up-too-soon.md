# Bug 243: on a thin link, a lying relay could still hide a partner's deeds

## How it showed
The fix of [bug 230](bug-230-liars-take-turns.md) named this limit, and its reviewer showed it in a test of the feed. A deed that needed 4 s of the honest relay's link was still hidden after a minute.
The reviewer also found that the fix had slowed honest relays that share one thin line. Neither was shown with processes.

## Cause
A call on the side hung up if a chunk took over 3 s, and then asked for the same chunk again. So it brought nothing, and took the line from the streams that did.

## Fix
It now has the grace that an owner has, for as long as its line is busy (`feed/canvass.go`). It holds up no other relay meanwhile.

## Tests
`TestALyingRelayHidesNoDeedThatIsSlowToCross` fails without it, and takes some 7 s with it.
In a trial that was not kept, five honest relays shared one line to the reader. These are the seconds until it had all claims, and all deeds, in one or two runs on a busy machine:

| line | orders, deeds | replicas | before the fix of bug 230 | with it | now |
|---|---|---|---|---|---|
| 0.5 Mbit/s | 5,000, 1,024 | 1 | 52, 54 | 45, 109 | 37 to 55, 28 to 63 |
| 1 Mbit/s | 5,000, 256 | 3 | 39, 5 | 93, 30 | 33, 4 |
| 8 Mbit/s | 60,000, 2,000 | 1 | 26, 5 | 29, 3 | 22, 1 |

On 2 Mbit/s, with three replicas and 30,000 orders, none of the three had finished after 130 s. The leader had 70%, 35% and 53% of the claims, so some of the cost of bug 230 may remain.
With seven nations as processes, 8,000 orders crossed a shared line of 0.25 Mbit/s in 62 to 64 s, in all three versions.
A rest of 30 s after each call that ran out was also tried. It was slower, and would have left the deed hidden.

## Cost
None was measured. A liar that trickles keeps one call on the side open for longer. Relays that share a thin line still send the same chunks, as they did before both fixes.

## Review
Its test fails without the fix, and passed three times with it. The rest is by the code alone, and no liar was run as a process.
No way was found to hide anything with the grace. Each relay has its own call on the side, its own grace and its own count of bytes, and a call that waits holds no lock.
So a liar that trickles holds up only the call to itself. An honest replica that has no source, or whose disk hangs, ends the call itself.
