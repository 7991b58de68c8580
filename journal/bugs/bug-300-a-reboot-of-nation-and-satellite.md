# Bug 300: a reboot of a nation and a satellite cost every sealed order there

## How it showed
We deleted each replica's `time.json`, as a reboot would void it, and restarted the satellites with their disks. About 1,139 sealed orders whose windows were still to come ended `no_record`. `164d889` does the same.
No answer was wrong, since they said `ran: unknown`. But the grants were lost needlessly.

## Cause
A nation whose machines have all restarted may have lost time, and a satellite that counted on meanwhile may have run any sealed order. The ledger calls that a gap, and gives such orders to no later boot.
It did so even when [its stations' uptimes](../time-from-stations.md) had measured the outage, because one number served both for "an administrator may undo this step" and for "nothing has measured this step".

## Options
| option | verdict |
|---|---|
| Believe the satellite's disk | It can't tell an old disk from a good one |
| Believe the machines' clocks if most partners agree | It would also cover stations that restart. But partners that lie, or share a bad time server, could then have an order run twice |
| Take a step that stations measured for no leap at all | One number would do. But thieves of most stations' keys could then make a ledger forget its orders |
| **A second number, for how far the stations have bridged** | Chosen. The step is still a leap that can be undone, and is no gap |

Stations measure nothing if the machines' clocks are later than they say, or if the nation has set its time on another word since it last heard them.
A cold start that partners bear out now waits up to 3 s for its stations. Without that, whoever answered first decided whether the orders were kept.

## Tests
`TestASealedOrderRunsThoughItsNationAndItsSatelliteAllReboot` has real processes. `TestAnOutageThatStationsHaveMeasuredLeavesNoGap` and `TestStationsMeasureNoOutageOfATimeThatTheyNeverSaw` hold both sides of the rule.

## What is left
If most of the nation's stations restart too, nothing of its own has measured the outage, and the orders are still given up. So it is for a trial whose one machine reboots, and for a reboot during the upgrade from ledger 40, which saved no anchors.
