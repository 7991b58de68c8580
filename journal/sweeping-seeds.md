# What tens of thousands of seeds found

The long tests draw some 2,000 new simulator seeds at each run. A fault that shows in one seed of 2,000 thus fails most runs, and
a few hundred seeds before a commit won't find it. So we sweep: we play every kind of seed by the ten thousand, and read the story of each that fails.

Any change of the rules gives a seed another run, so a seed shows its fault only at the commit that is named. Each fault therefore has a small test of its own.
`TestSeedsThatOnceFailed` plays the seeds too, for as long as they are worth anything.

## The first sweep: six of 16,000

At `9af4aca`. All six still fail at `e5a2d7a`, and pass at `89c7b9f`.

| `boreal simulate` | what we saw | what was mended |
|---|---|---|
| `--seed 1125899964508707`, `…709`, `1125900012237548` | At 600 bit/s, after a key was replaced, one order was refused its own quota and others went up too late. | The system (`d620b94`, `89c7b9f`). The search for a window strode past seconds that needed no deed. A proof that fitted no one contact never went up. One long reply left its owner no room to vouch for the time. |
| `--seed 1103483290781` | An order expired on a deed whose funding had fallen. | The auditor lost track of a fallen deed if its giver later lost its ledger (`e156a4b`). |
| `--physical --seed 2815677668` | An order was refused `no_pass` after a burn. | The auditor counted a contact that a later revision had added (`e156a4b`). |
| `--physical --seed 2815677731` | An order stayed sealed. | The simulator's new pilot published before it was appointed (`1de933c`). |

We had put the first three down to rulings that fill the uplink. That is a real fault, as the next sweep showed, but mending other things was enough for these.

## One that the long tests found

`7881301364299535`, with the program of `make next`: a revoked nation believed that a partner held 87 s which that partner knew to have fallen.
A giver keeps the debit of its own void deed, so in its book alone the chain of its deeds was whole, and the next deed was honoured.
It could have borrowed those seconds back, and the satellite would have refused the order. Now a void deed breaks the chain in every book.

Our first cure also left the void deed out of what the giver's next deed names as its predecessor. `TestHonestBooksAgreeWhateverTheOrder` refuted that in 91 tries:
without that link a book may take the deeds in another order, and find the older one unfunded.

## The second sweep: 30 of 26,000

At `6633e30`, 5,200 seeds of each of five kinds. Growth seeds, which were the newest, had 21 of the failures.

| seeds | what we saw | cause | whose fault |
|---|---|---|---|
| 1 | A retired satellite's orders stayed sealed. | They were written off by the settled time, which lags for a month after a leap. But a nation's time also leaps if it first runs, or comes back, after more than 12 hours. | the system's |
| 1 | A station sent up a segment that was 50 minutes old. | A timetable came late, and replaced its own revision. The station flew the old contact, and the owner booked the new one. A deposed leader can do that. | the system's |
| 2 | A report was refused as from no satellite. | The leader went by the charter of its last look, and the ledger had just added that satellite. | the system's |
| 1 | Claims did not get round a cut link after a key was replaced. | The relays had heads under the former key only. Logs now start afresh under each key. | the system's |
| 6 | At 600 bit/s, rulings left no room for orders. | A grant left no room for them, and an added satellite was sent those that it was launched with. What comes after the grant can't be helped. | both |
| 11 | A panic. | The simulator named satellites that a restored nation had forgotten, or a newcomer that a proposer had not heard of. | the simulator's |
| 8 | An order was refused or lost, or a nation did not halt. | See below. | the auditor's |

### What no ground can prevent

Here a check asked for more than can be promised. Each new excuse needs its own evidence, and `audit/room_test.go` shows that the blame stays without it.

- **A deed is refused on board because its giver's credit fell** (3 seeds). A gives B all its energy, and grants orders on a loan from C. C is revoked, and the loan falls.
  The satellite has not seen A's deed yet, so it runs A's orders on A's share. When B brings the deed, that energy is spent. The satellite refuses it, which keeps the battery safe, and B's order expires.
  A could send its debits up once it knows, so that its own orders expire and not B's. We have not built that. It would not help if A is cut off, so the limit would stay.
- **An old ledger doesn't halt if its key is replaced meanwhile** (2). The proof is signed with the former key. Believing that would let a thief halt the nation for ever.
- **Own quota is refused `no_pass` because the contact is full** (2), of 77 commands and 41 deeds in one case. Granting it would be a false promise.
- **The last contact is lost, and the one before is too small** (1). The guarantees said so already.

## The third sweep: 3 of 12,800

At `344efb5`, of the six kinds that the long tests draw. Two are mended. The simulator's station choked on a timetable after its nation was restored.
And the auditor took a deed for safe by its number, though its giver had lost the log before most voters saw it.

The third was `--seed 520010010`, on a thin uplink. In an hour that had a fallen deed, an order's proof followed the nation's present backing, and not the one that it was granted on.
The nation went on borrowing, the proof of two orders grew from 13,143 to 18,024 bytes, the contact had 16,875, and one was missed.
To keep the backing of the grant is not enough: a later debit that named the fallen credit leaves the order short on board.
So a ledger now notes what the hour needs at the ruling that makes a deed fall, and proofs cover that much and no more. If its credits then fall short, they take in later ones only until the gap is closed.

## The fourth sweep: 10 of 61,000

At `bf23773`, of seven kinds, now with recovery. Five failures were growth seeds, and three were recovery seeds.

| `boreal simulate` | what we saw | cause | whose fault |
|---|---|---|---|
| `--seed 5629500234914713` | No deed of one giver arrived any more. | Its log had a deed under a mandate whose certificate was closed before the receiver saw it, and the collector waited for that for ever. It now passes over such a deed once the certificate can't be taken, or its hour is over. | the system's |
| `7881300048098691`, `…49100124` | A report was refused as from no satellite. | The nation had not yet heard the ruling that added the satellite. That is no fault of anyone's, so the report is now dropped without an error. | the system's |
| `6755400061056719`, `5629500234813301` | An order ended `no_record`, though its satellite had restarted before the grant. | The nation heard of the restart only after its time was set back, so it could not tell which came first. The excuse needs both the wrong clock and the lack of a sure contact in between. | the auditor's |
| `7881300049001496`, `…48098741` | A refused chunk, and a panic. | A newcomer's log reached a nation after a restore had made it forget the newcomer. | the simulator's |
| `7881300048501427` | At 600 bit/s, the last segment of a plan missed the contact's end. | The station looked at its clock every 30 s of mission time, and began 26 s late. A real one wakes when a contact is due. | the simulator's |
| `5629500234714669` | A new life's share was still frozen at the end. | The run was judged at rest while that ledger still waited for its vote. | the simulator's |
| `--physical --seed 701202377` | A lying pilot was never replaced. | With two nations, the second vote was in the forked log of a restored one. Real leaders also poll bulletins. | the simulator's |

Seeds that begin with 78813 need the program of `make next`.

## The fifth sweep: 3 of 61,800

At `499e6f4`, of the same seven kinds, about 7,000 to 10,500 of each. Before it, 10,500 seeds at `08a043f`, mostly of growth and recovery, had no failure. None of the three is a fault of the system.

| `boreal simulate` | what we saw | cause | whose fault |
|---|---|---|---|
| `--physical --seed 801101732` | An order on board was missed. | Its satellite had restarted and heard one of two nations, which was revoked before it heard the other. So it rightly stayed in safe mode. | the auditor's |
| `--seed 7881300150198550` | Claims took 10.4 s after a cut. | Three rulings came 2 s apart, and each chunk overtook one. The simulator dropped the chunk and paused for 2 s, where a real follower keeps it until the ruling comes. | the simulator's |
| `5629500336914270` | A satellite left safe mode without a certificate. | With two nations and two lost ledgers, the certificate was closed before an amendment upheld it, and no satellite takes such a one. The check allowed for that only if its holder had lost a ledger, and not the nation that it is about. | the simulator's |

That is one in 20,000, where we aimed at one in 30,000. A run of the long tests draws 2,100 seeds, so about one run in ten would have failed.
All three are mended, but each sweep so far has found kinds that the last one had not. So expect a long test to fail now and then, and read its story.

## The sixth sweep: 3 of 65,750, and two are open

At `56aec78`: 19,250 seeds of growth, 17,250 of recovery, and 4,500 to 7,000 of each other kind. All three failures are the system's.

| `boreal simulate` | what we saw | cause | mended |
|---|---|---|---|
| `--seed 1100512632463` | Two replicas' ledgers differed. | Quota that came free had a satellite's queue tried again only if its list was not empty. That list kept orders that had left the queue, except at a replica that had restarted. So one replica ended an order some batches before the other. | yes |
| `7881300349203958` | At 600 bit/s, a satellite that had lost its disk refused a granted order as `over_budget`. | See below. | no |
| `5629500535416189` | At 600 bit/s, a satellite that had lost its disk took an order again 56 s before its window, and missed it. | The segment had waited two minutes behind other nations'. The signed time was then 223 s old, the leeway was 80 s, and a fresh segment came too late. | no |

With the first one mended, 22,250 more seeds had no failure, about 3,000 of each kind.

**The refusal.** Four orders of one hour needed every joule of three loans. An order goes up with the loans that it and the orders granted before it need.
After the restart the two youngest orders came before the oldest, and the satellite could not take the third loan, as it did not know that lender's new mandate yet.
It could afford them without that loan, and took them. The oldest came next with only the first two loans, which were now partly spent. The third arrived 42 s later.
A proof could also cover the orders that are on board already. But then it can grow after its grant, which is what the third sweep found, so that needs a sweep of its own.

Each open fault cost one order, whose owner was truly told that it had not run. Both are in the [limits](../docs/limits.md). The auditor has no excuse for either,
so both seeds still fail. Two in 88,000 would fail about one run of the long tests in twenty.

## Tests that failed by chance

- **`TestAFloodOfGrantsLosesNoneOfThem`** wants 50,000 windows within a fixed span, and four cores give 58,000. It now judges a longer span if too few have come, and still allows no loss.
  A first version always judged some 20 minutes more, and once found 60,073 orders not run. That is four seconds of windows, on a disk that others were stalling. We could not repeat it.
- **`TestSiblingsThatCannotCopyDoNotKeepAMirrorFromFilling`** had found a real fault. A mirror that was slow to save its first chunk took its partner for silent, and called itself filled (`14630e3`).
- **`TestSmoke`** read the satellites' logs a tenth of a second after the last window opened. A drill now gives them 2 s.
