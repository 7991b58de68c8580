# Bug 537: the documents contradicted each other, or the program

A model that listed the promises found 16 such places. Most had one cause: a rule was written on several pages, and only one had its exception, or was kept up to date.
Each was settled by what the code does. Where the code breaks the promise, the promise stands, and the page names the open bug.

| subject | what holds |
|---|---|
| An earlier release's undrained disk | It opens, since the fix of bug 501. |
| A halted nation and safe mode | It answers satellites, unless it was restored or replaced. That is [bug 710](bug-710-a-restored-nation-holds-safe-mode.md). |
| A halted nation's lists | They say `incomplete`, since the fix of bug 513. |
| `cancelled` | Setting the time back causes it too. |
| One grant for each id | An unnoticed rollback breaks that, which is bug 284. |
| A restarted satellite | It waits for five nations of seven, and not for just any contact. |
| What is lost with most disks | More than a second, if the keepers were out of reach. That is bug 502. |
| `--json`, and "a firm no" | Not every command has the flag, and not every refusal is final. |
| Debits in a cut | They stop within a second on ordinary links. The outside check judges 3 s. |
| A silent lender | An order is told within 2 s, or 5 s around an election or a start. |
| A silent station | It counts for 1.2 s. The nation's own counted for five minutes, for contacts two hours off, and the order expired if it stayed away. That rule is deleted (`TestNoGrantCountsOnASilentStation`). The cost: while the only station that could carry an order restarts, that is refused `station_unreachable`, or queued. |
| An earmark that lasts | A halt or a liar causes that, as a cut does. |
| Bug 201 | It is open. Each limit that is an open bug now names it. |
| The help of `recover` and `restore` | The steps are under "A new life". |
| A partner's room for orders | 680 MiB. |

The rest has no test of its own, since none can tell that two sentences disagree. `TestTheGuaranteesNameOnlyBugsThatAreOpen` fails if a limit outlives the bug that it names.
