# Tests that were replaced, a fourth time

Shares, recovery, drills that change the Accord and two [sweeps of seeds](sweeping-seeds.md) changed about a hundred files of tests and checks. Someone who wrote none of that read the changes since
`e682df8`, as [before](replaced-tests-a-third-time.md). No limit of a drill and no assertion of an existing model was loosened. The auditor gained several excuses, which are listed below.

## Tightened

- **The replicas' fault tests never met the new stages of applying.** Their machine did all its work in the last. It now uses all three, so kills, power losses and snapshots meet steps that are decided and not saved.
- **Any retired station excused any missed order.** Now only one of the order's own nation does, or of the nation that would have carried it.
- **One lost ledger switched two of the simulator's checks off.** Holdings are now compared in every slot without a former life's deed, and a new life must keep the campaigns that it or its backup had.
- **A nation that had lost a ledger was excused for the whole run** from answering within 10 s, from being seen by its partners, and from seeing theirs. Its new life is now held to all three. 300 seeds passed.
- **The checks of changes were excused from judging anything in every drill.** The small drill of change must now give each of them something.
- **Nothing tested the hour that stays frozen after a satellite hears of a new life.** Without that rule the tests of new lives passed, and five minutes of seeds found nothing. `TestASatelliteThatHearsLateKeepsTheNextHourFrozen` fails.
  We planted three more bugs in recovery's rules, and the simulator found each within 44 seeds: ignoring the votes, thawing with one partner unheard, and ending a backup's unsealed orders without asking. The first is kept.

## New excuses, each on its own evidence

| excuse | was the old check wrong? | what keeps it narrow |
|---|---|---|
| A refusal is judged by the contacts that had been published by then. | Yes. It counted one that a later revision added. | The record dates each added contact. |
| Rulings can fill a thin uplink. | Partly. The system now leaves room for those that it knows of, unless the order is on its own quota. | The satellite must have lacked a ruling, and the bytes must exceed the nation's part. It doesn't ask whether the ruling came after the grant, and it counts all the hour's deeds and the nation's certificates. |
| Earlier grants can fill a contact, and the one before a lost contact can be too small. | Yes. The guarantees said both. | The same sum of bytes. It takes hundreds of deeds or thousands of orders on one satellite to reach it at the real bit rate. |
| A satellite may refuse a deed whose giver ran orders on a credit that fell. | It asked for more than is promised now. This is a new limit, and the guarantees have it. | The credit must have been able to fall, and the orders must have run and exceeded the share. |
| An old ledger needn't halt if its key was replaced meanwhile. | Yes. The proof bears the former key. | The vote must lie between the backup and the proof. |
| Any deed may be void if its giver's disks were rolled back before the vote. | Yes. No log need have shown it to the voters. | It doesn't apply to a new life. |
| A retired satellite's order may end `no_record`. | It is new. | Only from an hour after its window. |
| A gift needn't carry if its giver was revoked or lost its ledger, or, where all must assent, if anyone did. | It is new. | While a giver is bound in vain, its refusals and the least that it must hold are not judged, on any satellite. That is wide, but the simulator wants every pledge ended. |

## Sound as they are

- **`TestAFloodOfGrantsLosesNoneOfThem`** may wait up to 40 mission minutes longer for its 50,000 windows. That number shows that enough was tried, and promises nothing. The flood is the same, it still needs as many grants from it,
  it judges at least the old span, and it allows no loss.
- **A drill reads the satellites' logs two seconds after its end at the earliest.** It judges the same windows, and a late run by the same limit.
- **Safe mode's check** passes over a segment whose rulings are still to come, as the satellite does. It has gained the moment at which an owner is resumed. An old site isn't asked for what only the new life knows, nor a new life for a certificate that no satellite would take.
- **The simulator reads holdings after the last ruling,** waits for a pilot's appointment before it publishes, gives an old site one report at a beat, and records only those of its answers that have an order. Each mends the simulator, and excuses no outcome.
- **The golden logs** are replayed with twelve stops and probes, where only the end was compared.
- **`TestANationWhoseDisksAreAllRolledBackHalts`** makes its old disks directly, since `restore` no longer makes one that grants. It asserts the same.
- **`TestARosterUnderAStolenCharterKeyEndsWithThatKey`** gives its thief a replica's key too, without which it now gets nowhere.
- **`TestLeftoversGoToTheLeastGreedy`** allows the new overdraft for short replies, and has gained the exact bound for long ones.
- **The old `chaos`** is still played, as `chaos-fixed`.

## One that we replaced ourselves

`TestReplicasKeysAreReplacedUnderLoadAndDuringACut` failed 3 runs of 8. It kills a replica, and wants the replacement of a second one's key refused. The nation did refuse. But the client had by then tried more than once, and rightly said that
an earlier try might have taken effect, which the test took for a failure. It now always kills the leader, asks a survivor directly, and tries again only while there is no quorum. It uses one key throughout, so a try that took effect would make the last one succeed, and fail the test.

## Still not judged

The long tests drew no new recovery seeds until [we had mended](a-new-life.md#the-former-lifes-inventories) what the check of holdings found, once it was switched back on.
A new life's refusals, its deeds' arrival and its holdings are not audited, and a record keeps only the last timetable of each hour. In the simulator an old site never reaches a partner; only the ledger's tests and the model play that.
