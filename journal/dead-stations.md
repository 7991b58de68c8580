# Dead stations: who may remove them, and what a restore then keeps

Bugs [1160](bugs/bug-1160-what-counts-as-a-loss.md) and [505](bugs/bug-505-a-revoked-secret-came-back.md) have one root. A nation whose stations are dead must be able to go on without them,
and those steps were taken on the word of a ledger that could not know what the stations held. A model made both fixes. The last three fixes in this place had each bred a bug, so the cases came first.

## Bug 1160

A restore from a folder sets the log's last entries aside, and drops them if a whole majority of the stations lacks them. That is right only if this majority meets the one that confirmed them.
There are two ways to be wrong: to drop a confirmed write, and to revive one that was never committed, such as a blackout's lift (bugs 1150 and 1161).

**The rule.** A ledger that has heard a quorum since its start writes each station that it removes into the copy, as *spared*. A folder's end is dropped only if every station that was removed since the folder is spared.
The copy is a log, so a keeper that has the word also has the writes before it. **And a halted nation removes no station.** The error says to accept the loss first.

| the removal is made | stations | the folder's last write, before | now |
|---|---|---|---|
| in the halt of that restore | most dead | **lost** | refused; the accepted loss keeps it |
| in the halt of a life between | most dead | **lost** | refused; that life says that it began at a loss |
| in a halt | one dead, the rest whole | right | refused until the life has begun, and then spared: right |
| in a halt | the one removed is up or late, and unread | **lost**, with all that only it had | refused; it is read |
| on new disks, before a keeper halts them | most dead or late | **lost** (1 run of 1, `BEFORE_HALT=1`) | needs the keys; not spared: kept |
| on old disks that nothing halts | most dead, one lags | **lost** | needs the keys; not spared: kept |
| on sound disks, after a restart | most dead | right | as on old disks, which they can't be told from: kept |
| by a running nation, and copied | any | right | spared: right |
| by a running nation that is lost before it is copied | most dead, one lags | **lost** | no keeper says spared: kept |
| after a life that accepted a loss | any | kept | kept |
| before the folder was saved | any | right | right: it doesn't count |
| never | emptied | kept, since they aren't whole | the same |

Rows without a count are from the model and the ledger's tests, or from reading.

| option | why not | in `spec/removals.pml` |
|---|---|---|
| Only refuse removals in a halt | It misses three rows. The first was then shown on real processes. | `ONLY_REFUSES` loses the write |
| Any removal since the folder keeps its end | It needs no new field, but a routine removal would revive a lift: bug 1150 again. | `ANY_REMOVAL` revives one |
| Count a removal in a halt as a loss, as the bug's file proposed | It revives a lift if one dead station of three is removed. | `REMOVES_IN_HALT` revives one |
| Sign "spared" into the roster | Handshakes carry a roster faster than the copy, so the word can come without the writes. | `IN_ROSTER` loses the write |
| Every ledger that isn't halted spares | Old disks don't know that they are old. | `SPARES_UNCHECKED` loses the write |

The rule holds in all 542,359 states of the model.

**Cost.** After a removal that is not spared, a restore from an earlier folder applies that folder's last entries, though one may have got 503. Nothing can tell, as after an accepted loss.
Ledger 44 spared nothing, so its removals count so too. A migration could call them spared, but some of them may be this bug.

**Left.** If old disks find all the stations that could show their age emptied, the rollback goes unnoticed, as the limits say. A later restore from the newer folder then drops its last entries.

## Bug 505

**The rule,** at the one door for administrators (`web/vouch.go`): a token counts by itself only once the replica has read a majority of the stations since it started. Until then the few routes that mend a nation also take proof of the replica's keys.

| disks | stations | a token alone | with the keys |
|---|---|---|---|
| sound, and running | dead | mends, as before: the ledger has every revocation | not asked for |
| sound and restarted, old or new | dead or late | 503, which names the way out | mends |
| the same | most are up | works, or gets 401, once they are read | not asked for |
| halted, and reading | most dead, or under a missing key | 503 | mends, and accepts the loss |
| halted, after the loss is accepted | most dead | works: the holder of the keys has said so | not asked for |
| from the middle of an earlier halt | any | 503 until the copy is read again | does anything that a halt allows |
| any | all emptied | works, since there is no more to learn | not asked for |

Writing out the cases found the sixth row. Such disks say that their copy is read, so every route was open, and not only the mending ones.
A replica now believes that only if it or a sibling has seen the reading since it started. Resetting the ledger's flag at a start was the other way. It needs a commit before the first tick and during an upgrade, and a fault there would stop the nation, where this one only asks for the keys.
This first covered only administrators' routes. Reads followed with [bug 1230](bugs/bug-1230-a-reading-of-the-copy.md#bug-1230).

Reading also showed that a replica took a sibling's word that the stations had been heard before it had applied the halt which they caused. It now passes a barrier first. No test shows that gap.

| which proof | why not |
|---|---|
| The charter key | A stolen machine has that and the bootstrap secret, and both are then replaced. |
| The newest key that the ledger knows | New or old disks know only the stolen one. |
| A signature with the time | `set-time` is one of the routes, so the clocks may be wrong. The challenge is drawn at each start instead, and other disks mean another start. |
| A file on the replica's machine | It has no way through the API. |
| **Every key that the replica holds** | Chosen. It asks nothing of the ledger, and the operator has to keep them all anyway. |

To ask for the keys whenever stations are missing would also cover a snapshot of running machines. But every nation whose stations die would then need its keys at hand, though its ledger is current.

A trial in a browser showed that the console could not sign in without the stations, and so never reached the error. `whoami`, which it asks first, now names the keys too.

## Tests

Each fails with its rule taken out. `TestNoRouteLetsASecretActWhoseRevocationIsOnlyAtTheStations` walks the router, so a new write fails it until it has a body there.
The others are in `ledger/removals_test.go` and `web/vouch_test.go`.

On real processes, the build before shows bug 505 in both forms and 1160 in all three. This build never did, but some runs reached no verdict:

| runs | script | held | could not tell |
|---|---|---|---|
| five at once on three cores, on ports that other tests claim too | 505 | 19 | 1, waiting for a removal |
| the same | 1160, `BEFORE_HALT=1` | 18 | 2, waiting for restarted partners, and for the reading |
| seven at once, on ports of their own; stopped | the same | 4 | 1: a partner lost its majority |
| three at once, on ports of their own | 505 | 20 | 0 |
| the same | 1160, `BEFORE_HALT=1` | 22 | 0 |

The first three failures each came after a restart, so the probable cause is a port that was taken meanwhile, or starvation. Their logs were not kept, so that is not proven. The harness now names any process that has exited.
Fourteen more runs are left out, since a rebase had put the old script in place: it has no keys, and waits in vain for its removal.
