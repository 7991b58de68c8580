# Bug 501: a ledger that was killed opened in no later release

## How it showed
A model that tested the operator's tools killed ledger 41's `boreal up`, and started ledger 42's. That said `was not drained`, and sent the user to 41.
By then the satellites had migrated their disks, so 41 refused the folder too. It did so in 4 runs of 4.

## Cause
The log holds commands, and only the rules that an entry was proposed under give its orders the windows that were answered. A release had only its own rules
and those of ledger 40. For the others it relied on a `Drain`, which a crash doesn't commit. And `up` started the satellites before any replica had looked at its ledger.

## Fix
- `internal/compat/freeze` copies a release's rules from its source, and 41 and 42 are frozen. `make next-ledger` does that for each release to come.
- A majority on the new release commits the missing `Drain` in the old release's name, and then the `Upgrade`.
- A replica that missed the `Drain` applies its log like any other. The code that set such a disk aside is gone.
- `up` reads every ledger's format, version and owner before it starts a process. A replica opens its ledger before its mirror, so that a refusal leaves the mirror too.

Folders that were already stuck open, since their satellites' disks are of a format that this release reads.

A faithful copy also keeps its release's panics, so a ledger that bug 650 or 651 had stopped would have stopped every later release. Two patches in `internal/compat/mends` change the copies only
where they would panic. `TestALedgerThatItsOwnReleaseCannotOpenIsUpgraded` has disks that the released programs left so. To skip any entry that panics would be more general, but a panic may come from a bad disk, and the entry may have been answered.

## Options that were dropped
| option | why not |
|---|---|
| An `Upgrade` with no `Drain`, as for ledger 40 | A replica that still runs 41 or 42 ignores it. It would go on answering from entries that the others skip. |
| Let a lone new replica follow an old majority | It can be elected, and has no open ledger to seal from. It exits, as before. |
| Sync the state before each answer | It doesn't help the releases that exist, and the replica that answered may be the one whose disk is lost. |
| Share today's `msg` and `charter`, as `v40` does | The rules refuse a deed or notice with an unknown field, so a new field changes what they do. |
| Decode with protobuf's reflection, and drop the generated codecs | That is over half of a copy. But the two differ over invalid UTF-8 and wrong wire types, which a partner can send. |

We had believed that two copies of a message can't have one name, which its signature covers. They can, in registries of their own.

## Cost
The two copies have 92,000 generated lines, and the program grows from 62 to 70 MB. Without folding the decoders' two repeated passages into functions they had 114,000.

## Tests
`TestTheFrozenRulesWriteWhatTheLastReleaseWrote` and `TestAnAccordOfTheLastReleaseGoesOn` now have fixtures that the programs of 41 and 42 left undrained. Each was made
at its release's commit, by `make fixture` without its last step, the drain. `TestALogMayPassThroughEveryRelease` and `TestAStartThatIsRefusedChangesNoDisk` are new.
`TestTheNextRelease` freezes the present rules, so a change that the generator can't copy fails at once.
