# One sequence of rulings

A launch, a new member or a stolen charter key each needed a new Accord. The nations must be able to change the charter while some of them are cut off,
one of them lies, and a thief holds a key. [amendments.md](../docs/amendments.md) says what was built.

## How rulings are ordered

The plan was that each ruling has a subject and a version, the highest wins, and only changes of the electorate are ordered. We dropped that before building it.

| option | why not |
|---|---|
| Subjects and versions, merged in any order | A ruling must then stay valid under the electorate that signed it, for ever. Five keys that were replaced over the years could sign a new version of any subject. Closing that means listing every ruling at each change of electorate, which orders them after all. It also leaves gaps in the numbers of satellites. |
| One sequence, and a nation signs one text for each place | Two texts with three signatures each block the charter for good. `ONE_BALLOT` in the model finds that in 11 states. |
| The same with ballots, and one signature in each | A nation can't know whether the liar has completed a quorum in private, so it can never safely move on. `ONE_STEP` carries two texts. |
| Administrators sign for a place and a ballot | Every ruling would void the signatures on all other open amendments, and people take hours to sign. |
| **Administrators sign a text, and leaders order the signed texts** | Chosen. |

The leaders' part is Tendermint's two steps, without its proposer: all prepare the first text that has a quorum's signatures, so those who have heard the same agree in the first ballot.
There is no separate lock. A nation keeps the highest quorum of PREPAREs that it has seen, and always prepares that text. Its state is one record in its ledger, and partners fetch it with
the bulletin, so nothing is resent and no message is special. An edition is just a number, and so is "who has heard".

We first wanted no timeout: leave a ballot as soon as a quorum has reached it without agreeing. A liar that always answers first, with nonsense, would then drive the honest nations from
ballot to ballot. So a nation waits 4 s in the first full ballot, and longer in each later one.

`spec/rulings.pml` holds for 4 nations with a liar in three ballots (0.7 million states), for 5 (10.8 million), and for 7 with two liars in two ballots (6.7 million). Its check of
progress shows only that no state rules a decision out. That the real code gets there is shown by a test with a liar, and by the simulator.

## What a new electorate does to certificates

A revocation must stay valid after its voters' keys are replaced, and a group that was cut off may have carried one under the old keys. But replaced keys must not add up to a majority.

- *Judge every certificate by the present keys:* revocations would come undone.
- *Judge each by the electorate that it names:* four replaced keys could revoke anyone, at any later time (`NO_CLOSING`).
- *List the carried motions in the amendment, and close the rest at once:* the revocation of a stolen key is voted at just the time when its replacement is being signed, and would be lost.
- **Chosen: close the electorate before the last.** Each change lists the motions of that one, which have had a whole term to be heard of. At most one replaced key ever counts.

Safe mode rested on two majorities sharing a nation. We expected that admitting one nation at a time would keep that true, as it does in Raft. It doesn't: two founders of three revoke, two nations
are admitted, and they and the third founder are a majority that knows nothing (`NEWEST_ONLY`). So a satellite waits for a majority of every electorate, and doesn't count an
owner whose rulings it lacks (`HEARD_BEHIND`). Nothing helps a satellite that has forgotten the replacements: `EMPTY_DISK` holds with three of seven keys stolen, and fails with four.

## What a new key does to mandates

Honest deeds bear the old key, so it can't simply stop verifying, and a thief can sign new deeds under old numbers. Votes with inventories solve that already. So the ruling changes only who votes and signs logs, and
each nation then votes by itself for the next mandate and the next appointment as pilot.

The text at first named the satellites for that appointment. The first trial on real processes proposed it a moment before an appointment arrived, and left the old key a pilot. Now each ledger works
the motions out from its mandates, until no old key has any say.

## What else the trials found

A retired satellite lost all its contacts at once. It never heard, and an order on board ended `no_record` where it could have ended truly. Contacts that are planned now stay.

A newcomer had no part of any contact, and a satellite in safe mode may need its word. Taking bytes from the founders would make a cut-off founder wrong about its room, so a newcomer gets what they leave.

## Cost

An Accord that never changes sends no more messages than before.

We first had a ledger take a ruling by loading all of itself again, so that no field had to learn to grow, and guessed that this would cost 0.2 s.
We measured the longest wait of one desk's orders, with 50,000 open, on four nations that shared three cores with 240 satellites and 60 stations:

| the ledger | retiring a satellite | adding one | admitting a nation |
|---|---|---|---|
| loads everything again | 590 and 860 ms | 1,202 ms, on busier cores | not measured |
| keeps its lanes, and loads deeds and motions again | 114 and 111 ms | 178 ms | 212 ms |

So it keeps its lanes. Tests and the simulator compare it with a twin that is loaded afresh. Replacing a nation's own key held its orders for 1.7 s, while all 50,000 expired in one batch.
