# One sequence of rulings

## The problem
Who commands was worked out from an unordered set of certificates. Three rounds of mends left grants that crossed able to leave nobody in command, or to bring an
old key back ([bug 201](bugs/bug-201-a-change-of-key-undoes-a-reinstatement.md)). A key could be granted that its nation didn't have (134). A liar could complete lapsed votes
([43](bugs/bug-43-old-votes.md)), and so could a replaced key ([59](bugs/bug-59-a-stolen-charter-key.md)). Each had a test that was expected to fail.

## Ordering grants
Only the chosen rows were built. The others lost in the model or on paper.

| option | verdict |
|---|---|
| A nation signs one text for each place | A split vote blocks the sequence for good. `ONE_BALLOT` in `spec/sequence.pml` finds that in 11 states. |
| Ballots with one step | A liar can finish a quorum in private, so two texts carry (`ONE_STEP`). |
| A majority as the quorum | Two may share only the liar (`MAJORITY`). So three nations or fewer have no sequence. |
| Over two thirds of the administrators must vote | It changes who decides, and every script that collects four votes of seven would stop working. Order needs no person's consent. |
| **A majority of administrators votes, and over two thirds of the leaders order it** | Chosen. The ballots are Tendermint's with no proposer, as first tried at `ff3034a`. |

At `ff3034a` a satellite had to have every ruling in order, and on a thin uplink that cost orders. Here a ruling names the keys of its signers, as a deed's roll does. So it
is one more kind of certificate, judged by itself, in any order, and a satellite needs only those that cover it. The price is that the charter keys of a whole quorum
could forge one even after they are replaced. A majority of them could forge a certificate before.

We first meant to tell a restarted satellite of every open vote for a grant, as before. But four votes of seven that wait for a fifth signer would then hold their nation in
safe mode. A nation now tells only of the grant on which it is locked, since no other can have carried with its help.

## Certificates from before the sequence
A grant that follows no mandate is of the old kind, and a majority's votes still certify it. No nation votes for another such, so no more can be made, except from votes that were open at the upgrade.
One that comes late is void if a grant in the sequence has passed over it. Nothing stored had to be migrated.

We had hoped to delete most of `escrow/succession.go`. Old certificates need its reading half, and three nations its writing half. Only the voters' checks for
crossed grants went, since `follows` covers them.

## Holding the key
The proof could not be in the motion: its id would depend on which replicas answered, and nations that propose the same must vote for the same. Publishing a proof for every key in the folder
needs state, and races with the proposal. So the first voter asks the replicas, through other nations if need be, its vote bears their answers, and later voters copy those. A ruling in the sequence doesn't carry it up to satellites, which have no use for it.

## Renewals
The plan was to renew a mandate under the next number. But a new number makes every satellite wait for the owner's time again, changes the rolls of deeds, and looks like a reinstatement, all to a nation that may be cut off.
So a renewal keeps the number, and voids one motion by its id. If no liar acts it changes nothing. The next revocation takes a higher number.

| when to void | verdict |
|---|---|
| As soon as a voter's key is replaced | It would close 59 at once. But a revocation that had truly carried behind a cut would be undone with no liar at all. |
| As the votes lapse | The same, for one that carried in its last hour. |
| **A week later** | Chosen. It outlasts the longest cut that we plan for, 72 hours. Until then a liar can only do what its timely vote could have done. |

The model has the two rules that keep a renewal from voiding votes that stand: a nation whose own vote stands signs none (`RENEW_STANDING`), and none votes for a motion that is to be voided (`VOTE_CLOSED`).
Among seven, two honest votes and two liars still make a certificate that no renewal voids. To renew after two votes would let two liars fill every satellite with rulings.

On real processes, four nations at 10,000 times real speed cast two of the three votes for a revocation. All four had the renewal by day 40, and both satellites logged it. The old motion took no more votes, and a new revocation carried.
