# The limits, row by row

A model that wrote none of them read each row of [the limits](../docs/limits.md) at `27f25a9f`. A row may stay only if it follows from physics or from the brief, and says why. Any other is a bug.
It went by the rows, the journal, and the code behind the doubtful ones. It did not stage the rows that stay.

## Rows that are now open bugs
| row | bug |
|---|---|
| a freeze of under a second | [163](bugs/bug-163-a-freeze-without-a-signal.md), again |
| 512 parts of passes | [980](bugs/bug-980-the-edge-of-a-pass.md) |
| 256 deeds for a satellite's hour | [981](bugs/bug-981-no-time-after-256-deeds.md) |
| late sealing in a flood | [982](bugs/bug-982-late-sealing-in-a-flood.md) |
| seven days away | [983](bugs/bug-983-away-for-over-a-week.md) |
| a second crash within 20 s | [984](bugs/bug-984-two-crashes-before-a-pair.md) |
| five rows on a new life | [985](bugs/bug-985-a-whole-copy-needs-partners.md) |
| two rows on loans for an order that fits its own quota | [986](bugs/bug-986-own-quota-waits-for-a-loan.md) |
| a rolled-back ledger's words, if they are of a setting of the time | [987](bugs/bug-987-a-time-set-in-a-halt.md) |
| a thief who pushes out the copy | [988](bugs/bug-988-a-full-keeper-drops-young-pieces.md) |
| four round trips for a new connection | [989](bugs/bug-989-four-round-trips.md) |
| a deed that a revocation catches pending | [129](bugs/bug-129-deeds-that-nobody-signs.md), which was open already |

The row which said that no test fills a disk was no limit, and is now a [lead](bugs/leads.md#not-tried).

## Close calls that stay
| row | why |
|---|---|
| a deed that is `in_transit` for four days | It has credited nobody, so that is true. To end it sooner would be [wrong after a leap](bugs/bug-239-a-deed-that-waits-past-its-hour.md#review), which looks just like an outage. |
| an impossible contact raises no incident | An operator may load any elements, so no reader can prove a lie. No grant counts on the contact. |
| the mirror may lack a cancellation | Any answer about a partner is half a round trip old. Asking all lenders before each refusal is the storm that the brief forbids. |
| timeouts, rooms and rates | Some bound must exist, but the numbers are ours. We kept such a row if reaching its bound gives an error or a delay, and no untrue answer. |
| Scope, Size and most of Rosters | They bound things that the brief doesn't ask for, such as an eighth nation or a fourth replica. We counted that as following from the brief. |

## The promises that had been weakened
A model had listed 19 ways in which `a16cec8c` promised less than `164d889`. This is how each stands, by the documents.

| what was weakened | now |
|---|---|
| Bugs 13, 14, 53, 72, 74 and 259 became limits | They stay, since each rests on a liar, a thief, or news that has not come. What is left of 14 is bug 521 |
| So did 70, 163 and the rest of 71 | 70 stays, as `no_record`. 163 is open again. 71's loss is fixed (502), and its wait for a vote is 985 |
| A grant on a deed that may never count | Restored (584) |
| A deed is late under a third nation's earmark | Restored, but for what an upgrade from ledger 42 finds under way |
| After a rollback, both nations may acknowledge | Restored (284, 303, 502), unless stations' disks go back too, which nothing can show |
| A majority may not answer | Bugs 543, 581, 630 and 984 |
| A restart needs stations | Stays, and is now a quorum: only they can show that every disk is old |
| A refusal may be retryable | Stays: a final no that a silence had caused would be untrue |
| An own station counts for five silent minutes | No document says so now, and the ledger counts on none that its last survey missed |
| A wrong clock can make an order late | Stays: nothing on board shows it, and the ending says so |
| `no_record` for the reports' delay too | Stays: only reports can date a restart |
| A thief's report of an arrival is taken back | Stays: a thief can't be told from the owner until the votes |
| No refusal while a lender's witnesses come back | **Not restored.** Such a refusal is retryable, and names the lender (`TestAnOrderIsNotRefusedForGoodWhileItsLendersWitnessesComeBack`) |
| No refusal for a station that is silent for under 4 s | **Not restored:** it is 1.6 s. That refusal is retryable, and true |
| 20 s for a slow lender | **Not restored:** it is 10 s and four round trips. That refusal is retryable too |
| A halted nation votes for its new life | Stays: that vote is of use only to those disks |
| The own share comes first | Bug 986 |
| An equal part of a lender's asks for each borrower | **Not restored.** Each borrower has a rate of its own, and `TestANationThatAsksWithoutPauseHoldsUpNoOthersLoan` holds what the promise was for |
| A nation can go on alone after losing its disks | Bug 985 |

The four that are not restored promised more than the brief does, and none gives an untrue answer. We did not list them as bugs.
