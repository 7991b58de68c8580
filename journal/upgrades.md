# Upgrades

## The problem
Every change of a rule raised the ledger's version, and the new program then refused all disks and backups. A change of the wire made all
nations restart together. Accepting the old version in `Load` doesn't do: the state is saved without a sync, so a crash has acknowledged orders
placed again from the log, and other rules can give them other windows. The version was also hashed into the Raft history's id.

## Options
| option | for | against |
|---|---|---|
| Keep each old rule behind an `if`, as ff3034a did | Replicas upgrade one at a time | It ties down the code that changes most, and opens nothing of 164d889's |
| Replicate effects, not commands | Old entries need no old rules | A leader would sign from state that is ahead of its log. 164d889's logs would still hold commands |
| Keep the old program in the data folder, and run it for old entries | No copy in the source | It executes a file from a writable folder, and a replica with an empty disk has none |
| Drop the log's tail after a clean stop | No new entry | A disk that was rolled back looks just as clean |
| A frozen copy of the old rules in each release | Needs nothing of the old release | 9,000 lines each time |
| Drain the log at one entry | No copy | The old release must have the entry |

Only the last two were built. 164d889 gets the frozen copy, and this release can be drained.

## The frozen copy
Dropping every declaration that `Load` and `Apply` don't reach took `ledger`, `escrow` and `chain` from 10,458 lines to about 9,000. We had
hoped for more. It shares `msg` and `charter` with the present rules, since a signature covers its message's name, and two copies can't have one name.

We planned to guard it with a recorded digest. The fixture is a better guard: its logs reach back to the founding, and its states were
written by 164d889's own program, so the test compares every key. Those logs reach 64% of the copy's statements.

A kill loses little state, since Pebble holds back only its last writes. So the fixture gives one nation the state folders of half an hour
earlier, as a power cut could. Those orders then exist only as commands, on all three replicas.

## Draining
A command that only drains would leave the nation down until an operator had restarted three machines, and would need another to undo it.
So the `Drain` restarts the replicas itself, and the ledger opens under whichever release a majority then runs, which may be the old one.

- A replica that has applied the `Drain`, and not yet restarted, must not count for the old release. Otherwise one forgotten machine could
  open the ledger at 41 while the other two were becoming 42.
- `Drain` and `Upgrade` carry the count of drains, so the client can repeat the request whose connection the restart broke.
- The log is not compacted at the `Drain`, as first planned. A replica that missed it sets its disk aside once a majority has passed it, and
  copies their state as any empty disk does. So Raft needed no change, and the roll call compares no versions.

With four nations on four cores, beside two other Accords, an upgrade took 0.5 to 1.0 s, and the longest wait of 2,846 orders was 0.9 s. In nine later runs on a busier machine it was 0.9 to 3.1 s. The ledgers
were small. Loading and migrating take longer with more live orders, and that was not measured.

We first let a release migrate only the one before it. A backup outlives that, so the migrations are kept by version, and chained.

## 164d889 on the wire
It skips a notice that it doesn't know, for good, so no mix with it is safe. Wire 11 refuses it at the handshake. From 11 on a certificate states a range.

## What the restart costs
In the fixture's drill about 135 of 2,460 grants end `missed` or `no_record`, since everything stops at once and the satellites then wait for a contact.
With every replica's `time.json` deleted too, as if all machines had rebooted, 1,139 end `no_record`. We took that for a fault of the upgrade, but 164d889's own
program loses 1,140 when it resumes the same folder. It is the rule of `ledger/gaps.go`.

## Protobuf
A test compares descriptors, and not `buf breaking`, so that it runs with `go test` and can tell what is stored from what is only sent.

## Checksums
They are ff3034a's. The node takes them, and not `Ledger.Apply`, so the simulator doesn't pay for them.

At first they swept the whole store. `TestAReplicaWhoseLedgerRotsHealsWithNobodyToRestartIt` then failed 2 runs in 10: the sweep had put the orders' history
in Pebble's cache, which hid the damage to its tables. The sweep now leaves out that history, which at 256 records a minute it would have taken months to read.

## A fixture of ledger 41
Each release now makes its own fixture. The first was left as the crash had left it, like ledger 40's, and the made-up next release refused it as undrained, as it should.
That showed a gap: someone who stops `boreal up` and then updates the source no longer has the program that could drain. So `up` drains as it stops, which takes under a second, and the fixture is drained the same way.
A folder whose `up` was killed, or a deployed nation that is down, still needs its own release once. A frozen copy of each release's rules would end that, at the price of keeping every one. [Bug 501](bugs/bug-501-a-killed-ledger-opens-in-no-release.md) made us pay it.

A ledger of `164d889` with 300,000 open orders was killed and upgraded. It was ready in 4.8 s on four busy cores, with every window the same.
