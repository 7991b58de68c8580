# True orbits

**The problem.** Ground, satellite and auditor all flew the charter's elements, so a stale orbit cost nothing in a trial. The lab needed a truth that the system doesn't know.

- **Drift** is an error in the mean motion, of 1 to 3 km a day along the track. A fit has the same error again, so fresh elements start to age at once. Real errors grow faster than linearly, through drag.
- **A burn** starts new SGP4 elements from the same place.
- **The truth is a file** outside the satellite's disk, so that a wipe doesn't undo a burn. A drill writes its burns in advance.
- **A link is cut to the true pass.** Before, a contact that reached beyond its pass was refused whole, so a satellite that was six seconds late would have lost all ten minutes.

The auditor blames a nation only for what it must have heard. A grant must be in view by some orbit that its nation could still believe.
A burn or a lie excuses a grant that didn't run. Drift never does, or a ground without margins would pass.

## Fourteen days
`boreal drill fortnight` has three nations of one replica, 12 drifting satellites, and fresh elements each day. The aim was that 99.9% of grants run.

| speed | disks | of the grants that were due | expiries |
|---|---|---|---|
| 1,000 | on a disk, beside builds and tests | 99.66% ran | 41 `missed` |
| 2,000 | in memory | all 11,641 ran | none |

In the first run, answers took over half a second for most of one minute. That is eight mission minutes each, and 40 of the 41 windows fell there. In neither run did an order end for its orbit.

## A mistake in the auditor
The simulator makes up sightings on the reference fleet. Any true elements spoil those orders, and the auditor took that for grants that failed to run. 240 seeds had not shown it.
