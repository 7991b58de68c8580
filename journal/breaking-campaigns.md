# Trying to break campaigns

Campaigns were tried on real processes, apart from the work of writing them, just before they joined the main line. Each of two trials ran twice, at 600 times real speed. **Neither found a fault.**

| trial | what happened in it |
|---|---|
| A storm | Three nations of three replicas, 80 ms apart. Twelve campaigns, with 1,056 scenes: some repeating, some urgent. Each was sent twice at once. Half were cancelled, twice at once, within three seconds, and then sent again. A desk cancelled single scenes' orders, and replaced others with urgent ones. Meanwhile the leader was frozen four times, killed twice and emptied once, the nation was cut off twice and killed whole, and two satellites restarted, one with no disk. |
| A restore | Six campaigns, with 990 scenes. Three were being ordered when the backup was taken, and three began after it. One was then cancelled, two ran to their ends, and one began just before all disks were lost. The nation came back from the backup and its copy, with a new life. |

What was judged, against the satellites' own logs:

- No scene of a round ran twice. Each `covered` one ran, and no other did unless its reason says that it may have.
- A campaign's counts were those of its scenes, and `covered` never fell, even across the restore.
- No order was made after a cancellation had been answered, and a repeated request revived nothing.
- Every campaign ended, with no order open. While it was halted, the nation said nothing of any.

The first storm reported ten campaigns as coming back to life. That was the trial's mistake: it compared its first reading with an empty one, and an empty `CampaignState` counts as ended.

Not tried: a rollback that the nation doesn't notice, wrong clocks, a revocation, and rounds beyond the horizon. The trials go by sleeps and chance, so they are not among the tests.
