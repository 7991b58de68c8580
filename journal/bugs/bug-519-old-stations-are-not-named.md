# Bug 519: a refusal didn't say that the stations were too old

## How it showed
A model that tested loans across releases upgraded the nations but no station, and added a satellite. Its orders got `timetable_pending` for the three mission hours that it watched, and nothing said why.

## Cause
A station of wire 11 flies no added satellite. The ledger knew which those were, but a refusal named only their nations, as if a timetable were late.

## Fix
`Missing.old_stations` names them, and the order's advice says that they must be upgraded. The reason stays `timetable_pending`, so clients still try again. It costs nothing.

## Test
`TestNoGrantCountsOnAStationThatIsTooOldForItsSatellite`. We did not repeat the case on real processes.
