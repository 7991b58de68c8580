# The ledger in parts

## The problem

`Ledger` had 706 methods over one struct. Its files were short, but each could touch any field, so none could be read alone.

## What moved

Each part is a package in `internal/rules/ledger/`. It is given the store and the time, returns what changed, and can't import `ledger`:
the test of layers forbids it. The counts are `Ledger`'s methods just before and after each commit. Other changes came in between.

| part | commit | methods | it owns | what stayed in `ledger`, and why |
|---|---|---|---|---|
| `access` | 1210f588 | 706 to 697 | tokens, the rule for bootstrap secrets, write ids; prefixes `k !` | `doOnce`, which answers a copy of a write from the orders and the policy. The last restore's rule is stored in `Totals` |
| `witness` | 5149c1b1 | 691 to 686 | pleas, the record of deeds, testimonies given and heard; `W N V .` | Whether a new deed may be recorded, which goes by mandates, votes, room and the life. Which hours are uncleared, which goes by `LaneState` |
| `missiontime` | 8541f3aa | 686 to 685 | the rules for leaps, gaps, eras and versions; no prefix | Its fields are stored in `Totals`, so the ledger copies a `Clock` out and back. Setting the time back corrects orders, timetables and votes, and loads the whole ledger again |
| `flight` | f667995d | 687 to 679 | timetables, replans, closures, orbits, hearings; `t M E J # I` | `contacts.go`, and each lane's contacts and closed seconds, which every search reads with the mandates and its hopes. The commands, which decide whose word counts, publish, and spoil orders |
| `governance` | c9214efc | 680 to 648 | motions, votes, lapsed votes, near misses, and the mandates that it builds; `v w c A` | What a ruling does to lanes, keys and testimony. The joins to `roster`, `fleet` and `sequence`, which were packages already |

`keyspace` and `input` hold what the parts share: making keys, and refusing bad input.

**The moves took 55 methods away. The plan had counted 243.** It sorted methods by their subject. But most of those about flight or time
read or change a lane, so they can leave only with `lanes`, or once a lane gives up its contacts and closed seconds. That changes the
search's inner loop, and is more than a move. What did move is the state: 16 prefixes, which `ledger` can no longer name.

## Choices

- **Messages move with their part, and stay in the protobuf package `boreal.ledger`.** No full name or number changes, and `ledger.proto` imports them.
  One package for all messages would have renamed `ledger.Order` and `ledger.Command` everywhere. It was not tried.
  `Totals`, `LaneState` and the messages of the stations' copy stay where they were.
- **Callers use the part,** as in `l.Governance().Propose(…)` and `l.Orbits().Sky()`. `Governance` returns a small value with the time and
  the rosters, so that callers need not pass those.
- **A few short names stay in `ledger`:** `key`, `scan`, `decode`, `invalid` and their like call the shared packages, and `Contact` and `InvalidError`
  are aliases. Renaming them would have touched most files while other changes were under way.
- **No test moved.** Each drives whole ledgers with commands. `access`, `witness` and `missiontime` have a few new tests of their own; `flight` and `governance` have none.

## How it was checked

- For seeds 1 to 36 and four treacherous ones, the simulator's digest and tally were the same before and after each move. `witness` and `missiontime` were compared together.
  The digest covers every byte in every nation's store.
- The ledger's tests passed at each landing. One failed at first, as it should: the list of what a new life does about each kind of state didn't look for prefixes in the parts.
- `freeze` needed no change, since it gives each package that it reaches a folder. It names that by the last element of the path, so no part may share its name with another package of rules.

`TestTheLargestTypesDoNotGrow` now holds `Ledger` and `Node` to their numbers of methods.
