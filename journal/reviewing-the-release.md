# The review before the release

A reviewer who wrote none of it read every change to a fault test or a check since [the last such review](replaced-tests-a-fourth-time.md), and read again the newest that it covers.
Then the last fixes to the system were attacked. One fault and one loose check were found, and both are mended.

## The fault

Since [the early roll call](an-early-roll-call.md), a starting replica keeps each sibling's last answer for as long as it waits. It dropped one under a replaced key only if its own ledger knew of that.
A wiped replica has no ledger. So it could hear from a sibling's former machine, learn of the new key from the third replica, and still count the old answer. The two could then elect a leader that lacked an
acknowledged order. An answer now counts only while its member has the key that it was asked under (`TestAnAnswerStopsCountingOnceItsKeyIsKnownToBeReplaced`).

No random test could have met an early answer, since in virtual time a disk opens at once. `TestChaosWhileDisksOpen` has them, and passed 60 seeds with three replicas and with five.

**What is left.** A wiped replica that has an old charter file believes a former machine that still runs, until somebody tells it of the new key. So shut that machine down, and start replicas from a fresh export.

## The loose check

The simulator wants a new life to have its share back at the horizon. That was wrong if the vote fell in the run's last hour, but its replacement looked only beyond the ledger's own date for the thaw.
We planted a freeze that lasts 100 hours too long, and 45 s of seeds did not find it. The check now believes the ledger for a day at most. The first seed finds the bug, and 300 new seeds pass without it.

## As strict as before

"Caught" means that we planted the bug, and the new test failed. The others were judged by reading.

| change | was the old one wrong? | why the new one will do |
|---|---|---|
| The trial of replicas' keys asks a survivor directly. | Yes. A client that retried rightly doubted the refusal. | Caught: counting the replica whose key is replaced. |
| The trial of a live old site orders in an hour that has a deed. | Yes. It raced the satellite's first report. | Caught: freezing nothing. |
| The trial of a rotting ledger runs at real speed. | Yes. The replica answered rightly from memory. | Caught: not starting over after the damage. |
| A lying pilot's first two blackouts come within the hour. | Yes. It left to luck whether any order was struck. | The liar does more harm, and the assertions are the same. |
| The test of siblings that can't copy waits for its set-up. | Yes. Empty mirrors may call themselves filled if their partner is silent. | Its refill is judged as before. A slow first save has a test of its own. |
| Five mirrors fill in turn. | Its 10 s are patience, and promise nothing. | Each must still have everything when it says that it is filled. |
| The test of a detour runs by itself. | Yes. It timed other tests' work too. | Its own Accord, cuts and 10 s are the same. |
| Three trials wait for a deed to arrive before its giver loses its disks. | Yes. Partners can't show what was never published. | The assertions are the same, and now always meet the case. |
| The trial of a crashed store waits until the siblings serve. | Yes. A replica rightly keeps its disk before that. | The assertions are the same. |
| The trial of a partner that never lends orders on until that one is asked. | Yes. It could end without having tried anything. | It needs at least as many grants. |
| The flood of grants may judge a longer span. | Yes. It timed the machine. | It judges at least the old span, and allows no loss. |
| A drill gives satellites 2 s to log. | Yes. It read the logs before they were written. | The same windows, by the same limit. |
| Property tests have fixed inputs in the short run. | No, but they could fail without a change. | The long run draws new ones for each. |
| The gauge of threads is given half the loads. | It is no fault test, and its thresholds were halved. | Each load is on the same side of them. |
| The simulator runs on while a new life is dormant or unheard. | Yes. It judged the share before any contact. | Its limit of time is the same. |
| The simulator's stations begin on time, and it carries a restored nation's certificates by bulletin. | Yes. Real processes do both. | A station gains one beat at most. No outcome is excused. |
| The auditor's excuses for undercut deeds, full contacts, a replaced key and a lost log. | Yes, as the last review found. | Each has a test in which the blame stays without its evidence. |
| An unheard restart can explain `no_record`. | Yes. A ledger whose time was set back can't tell whether it came before the grant. | It needs a restart, no sure contact since, and a wrong clock after the grant. |
| A revocation can keep a satellite in safe mode for longer. | Yes. The satellite stops counting a revoked nation. | Only if it comes before a majority has been heard. A test keeps the blame for a later one. |
| The simulator demands no closed certificate about a nation that lost its ledger. | Yes. No satellite would take it. | It must be closed, and its holder or subject must have a new life. This excuse has no test of its own. |
| The simulator tries a chunk again at once if it overtook a ruling. | Yes. A real follower keeps it. | No check changed. |
| A drill asks no nation to propose within 10 s of destroying it. | Yes. A text can't outlive all its proposer's disks. | Another nation proposes the same text, and the faults and checks are the same. |

Every package that has a long test is found by `.ci/run`, and played with `BOREAL_LONG=1`. That covers the tests which were moved out of the short run.

## Attacked by reading, and nothing found

- **A clean stop's token** is still spent by the first start that its holder hears of, so no copy of the disk can show it later.
- **The mirror opens beside Raft's stores.** The ledger is loaded only after it, and a mirror's failure can't have Raft's disk set aside.
- **Proofs after a fallen deed,** and **inventories that are passed on,** depend only on what the ledger has saved. So a restart can't make replicas differ.
- **A station's list of contacts** is checked before any of it is used, and a partner's station is not asked. A silent one costs 3.6 s.
- **A deed is no longer in transit at its receiver,** which lists it only once its ledger has it.
- **A client sends a call again after `refilling`,** and no handler answers so after it has committed.

## Not settled

A version of the flood of grants that judged a longer span [once found 60,073 orders not run](sweeping-seeds.md#tests-that-failed-by-chance). A stalled disk is the likely cause, but that was never shown.
