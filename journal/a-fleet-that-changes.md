# A ruling appends or retires satellites

## The problem
A new satellite needed a new Accord, with empty ledgers. About 100 places in the product read the charter's satellites, and took them for a constant.
`ff3034a` had general amendments, in 2,123 lines, with agreement and a channel of their own. We kept none of that code.

## The design
| question | chosen | not chosen |
|---|---|---|
| Who gets number 240, if two additions cross? | The sequence of rulings. Among three nations or fewer it runs too, and then needs all. | Votes alone, each nation voting once for a number. A split vote would block the fleet for 30 days, and one liar could give two satellites one number. |
| How do nations vote? | A notice in the nation's log, which signs it already. One vote at a time, so the state is bounded and a split can be mended. | A new kind of `Motion`. All the code on motions assumes a nation and a mandate, and certificates ride on every uplink. |
| How do stations hear? | The rulings are one more chain in `roster.Set`, so handshakes, data folders and `roster save` carry them. | A new call. Replicas with no leader, and the new satellite itself, would each have needed another. |
| Does a retired satellite refuse commands? | No. Only the ground stops. A nation that is cut off loses nothing to a vote that it has not heard, and endings still rest on the satellite's word. | To end sealed orders as `retired` at once. The satellite may have run them. |

## Traps
- **A certificate's meaning depended on the fleet's size.** A grant's lists have one entry for each satellite, and one that names all gives a voice. Judged by a longer fleet, old
  certificates would be malformed at the next start. And a revocation that named satellite 240 would be malformed on every satellite that had not heard of that one. So motions speak only of the founders.
  The price is that no nation can be revoked on an added satellite alone. To let each added one follow a founder's mandates would be as safe, and more surprising.
- **A new lane must start in doubt** if the nation was ever reinstated or has a new life, since a thief or the old site may have heard of the satellite first. Witnesses testify again at each addition.
- **Claims overtake authority** after a cut, on purpose, and a mirror drops a bad claim for good. To pause the log would mean decoding every chunk twice. So a claim says that its satellite was added, and is kept with no check of its budget or allowance for its slew.
- **A station turns down a whole timetable** for one unknown satellite. Ours asks again once it has heard. One of wire 11 is sent only the founders' contacts.
- **A restored ledger** would have dropped the copy's orders on satellites that its backup lacks. The rulings that the keeper's handshake brought now go first in the same commit.
  A review found that too little, since a keeper of wire 11 never hears of one. So the copy has the rulings too, again each day.
- **A lender that has not heard** answers "later", so that the borrower's refusal is not final.

## How it is checked
One simulator seed in five, from a million on, adds or retires a satellite among the usual faults. About 400 such seeds found no fault in the product, and four in the simulator and the auditor,
which also took the fleet for a constant. The rehearsal under `boreal up` found that the launcher installed no program for a process that was added, which had broken the rehearsal of adding a station too.
The drills change no fleet, and the check of promises only retires a satellite. So no addition has been tried under load, or at full size, where antennas have fewer gaps.
