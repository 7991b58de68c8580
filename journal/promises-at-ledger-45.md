# The check of promises, at ledger 45

A model that wrote none of the product played all 66 scenarios of [the outside check](../bench/promises/README.md) at `09306524`, on the new seed 45101: 943,178 requests, 529,172 saved orders and 774 faults.
It then added eight scenarios and three checks for losses of disks and keepers, and played those on other new seeds. It also wrote the fix of bug 1531, so its word on that is not independent.

**By the checker as it stood, 61 held and 5 broke. No check of lost orders, overlaps, quota or running twice broke.** The records show two new bugs, [1530 and 1531](bugs/bug-1530-found-in-recoveries.md), both since fixed, and the open bugs 129 and 933.
With [the mended checker](replaced-tests-45-outside.md), 64 of the same records hold.

The runs had seven cores, with disks in memory. Up to four scenarios ran at once, beside other work at the lowest priority.

## What broke in the suite

| scenario | check | what the record shows | what it is |
|---|---|---|---|
| `crisis` | `all_or_nothing`, 1 | A gift was made 0.04 s after the third vote against its giver was answered, and never got its witnesses | The product: open bug 129 |
| `crisis` | `names_missing`, 1 | `cutoff_too_close`, after two seconds in which that nation's requests took 100 to 900 ms | Probably a starved host. The reason was true |
| `deaf-leaders` | `names_missing`, 2 | The same, and a partner that was named as silent. Replicas of all three nations then took 100 to 440 ms for a status | A starved host |
| `silences` | `names_missing`, 8 | Each names a partner that had lost one of its two keepers. Stalls excused 125 more | The checker. Mended, it holds with no stall as an excuse |
| `stale-epoch`, `rosters` | `paging`, 1 each | An order was tried again while the list was read, and kept its place | The checker. Mended |

`amid-changes` held, but 174 of its orders were `missed`, where the other recoveries lost at most 4. That was bug 1530. Any fault of a replica excused every order that it overlapped, so **no check had judged whether a recovered nation's orders run.** `goes_on` now does.

## Each way of losing disks and keepers

Seeds 45102 to 45105. Those marked \* ran at `d3aa120c`, which has both fixes.

| fault | scenarios, with their runs | outcome |
|---|---|---|
| All replicas' disks are lost, during a cut too | `recovery`, `hard-recovery`, `recovered-thrice`\*, `amid-changes` twice | A grant came 7.5 to 10.5 s after the command, and every earlier grant that had a way up ran. `amid-changes` broke for 96 orders (1530), and held\* on the same seed after the fix |
| The old site still runs or comes back, whatever its operator types | `old-site`, `stubborn-site` twice (one\*) | It confirmed nothing. Once halted, it refused to choose the centre or a spare, or to remove a keeper. With its keepers down, those commands got no answer, though the nation's keys were given |
| All replicas go back to old disks | `old-disks` twice (one\*) | They confirmed nothing, and a recovery needed no partner. **They do answer before they have caught up:** see below |
| A minority of keepers is dead, slow, emptied, paused or rolled back | `keeper-faults` twice (one\*) | No request failed. Of 2,916, the slowest took 235 ms |
| Most keepers are lost | `appeal` twice (one\*), `centre-alone`\* | Nothing was confirmed before the vote. A grant came 2.2 to 6.6 s after the command, and the orders ran |
| Most keepers and all replicas are lost, or a key is stolen | `all-lost`, `stolen-key` | A new life, with no order lost |
| A recovery, a new life and a recovery | `recovered-life`, `life-of-three` three times | Held among five nations. Among three, see below. The last run\* held |

Whose fault the earlier failures were:

| check | what the record shows | what it is |
|---|---|---|
| `own_reads`, 1, and `scenes`, 8, in `old-disks` | Halted disks showed orders as `executed`, which was true. After the recovery they were `on_board` until the next contact | The product: open bug 933. It is not excused, and showed in one run of two |
| `saved`, 5, in `old-disks` | Halted disks showed retryable refusals as `no_record` | The checker, since P19 says so |
| `prompt_no`, 7, in `life-of-three` | Orders waited up to 5.7 s, and 176 deeds credited nobody | The product: bug 1531. After the fix, 6 and 2 such deeds, and waits of 0.8 and 0.2 s |
| `old_ledger_halts`, 35 | A recovered nation that was founded anew showed orders as `unknown` | The checker, which didn't know that |
| `no_record`, 9 | The new life was down at two satellites' first contacts, so it couldn't know their boots. None of the orders had run | A limit that the manual lacked. The answer is true of what the nation knows, and the checker now allows it |
| `names_missing`, 2, in `life-of-three` | `cutoff_too_close`, while requests took up to 790 ms | Probably a starved host |

Campaigns start throughout these runs again, and none was blamed for its rounds.

## Weakened promises

Against the list at `a16cec8c`, four promises had become weaker since ledger 44 with no word in the changelog. The limits or the architecture had each.

- A forged deed can show at a third nation for 7 s (P54, P61).
- A fault of an idle path to a partner's station can go unnoticed for 10 s more (P862).
- Beyond its rate, an order that only partners' stations can take up waits its turn, where it got 429 (P125).
- A loan can be a whole hour (P706).

That comparison was by reading the guarantees, the limits, the API's pages and the changelog. The promises of the console, STAPI and the operator's commands were carried over, and only spot-checked.

## What this doesn't show

- Only eight scenarios were played after the fixes, and later commits not at all.
- Twelve scenarios stalled for over a fifth of their runs. Judged with no stall as an excuse, ten of them still hold. `named-witnesses` then has two `names_missing`, and `disaster` one expiry, which were not traced.
- `flood` and `overload` excuse delays and expiries, and end with most of their orders open. `literal_check.py` was not run.
- No rival deed was put to a recovered witness, which needs the wire format. The two sites never run at once, since they share addresses.
- The operator of a site without keepers waits only 1.5 s for each command, so the runs show no confirmation, and not a refusal.
- A keeper that goes back in time while the old site runs was not played. The limits say that both sites may then confirm orders.
- In `all-lost` the station that is left has every confirmed order, so no loss was really accepted.
