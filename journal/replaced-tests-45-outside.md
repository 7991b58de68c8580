# Replaced tests: the outside check, at ledger 45

The model that [played it at ledger 45](promises-at-ledger-45.md) made these changes to `bench/promises`. [Another model has checked them](replaced-tests-45-last.md#the-review). Each allowance has a near miss that is still blamed, as a plant or a test, and the selftest catches all 203 plants.

| check | it wrongly blamed | it now allows only | near miss |
|---|---|---|---|
| `campaigns`, `scenes` | A campaign that was saved after its first round | As many fewer rounds as were over at `created`, which must now lie between the first sending and the answer. The recovery scenarios start 12 campaigns throughout, where they had started 8 before the loss | "a campaign lacks a round, and blames a late creation" |
| `names_missing` | A refusal that names a nation without a majority of its keepers | That, if a station's fault or the second after it came within a second of the order's wait. `cutoff_too_close` may come 4 s after the nation's own | "a refusal blames a partner whose keeper had long been back" |
| `no_stall`, `prompt_no` | The time in which the order's own nation had no such majority | That time, and a second. The limits are the same | The old plants |
| `prompt_no` | A wait of over 2 s for a lender that had just lost its keepers | 5 s for that lender. **This is looser,** though the manual allows it 10 s | "a lender without keepers keeps a desk waiting for long" |
| `available` | A nation whose only unanswered orders had gone to its dead replica | That. One order to a running replica is enough for blame | `TestOrdersToADeadReplicaAloneShowNoSilence` |
| `paging` | An order that was tried again while a list was read, and kept its place | Its former serial's place, for such an order alone | `TestOnlyAnOrderThatIsTriedAgainDuringAListKeepsItsPlace` |
| `saved`, `attempts` | A retryable refusal that halted old disks show as `no_record`, as P19 says | That, for the same serial, while the scenario has those disks fenced | "old disks doubt a refusal that was final", "sound disks doubt a retryable refusal" |
| `old_ledger_halts` | Open orders shown as `unknown` by a recovered nation that is founded anew | That, from the loss until 3 s after it asks for its new life | "a nation that was never recovered is founded anew, and calls an order unknown" |
| `no_record` | A former life's order that never ran, where the new life was down at that satellite's first contact | Windows before that life first reached the satellite. **This is looser than the manual was,** which knew of `no_record` only after a restart on board | "a new life that was there at the first contact doubts a later window" |
| `earmarks`, and `holders` in `names_missing` | | Deleted with their plants, since no answer has those fields. Five plants of `promised_loans` broke one line, and two remain | |

The new check `goes_on` first blamed orders that a later new life had superseded, and now leaves those to `new_life`. The operator of `stubborn-site` and `appeal` got 1.5 s for each command in place of 0.7 s, after both had passed.
