# Bug 61: the documents made false claims, and cited tests that don't show them

## How it showed
A reader who sorted all that the documents admit, at `43124bd`, listed nineteen claims. We went through those, and then read the README and `docs/` against the code and the other bugs' journals.

| claim | now |
|---|---|
| Safe mode ends once a majority is heard. A 4xx changed nothing. What clients make a replica hold is bounded. | True since bugs 14, 9 and 55. Open votes can make safe mode wait for more, which the glossary now says too. |
| Nothing undoes a revocation. An expired order never ran. None runs twice, or late. A wrong clock only costs passes. | Mostly true since bugs 2, 12, 13 and 37. What is still open is named beside each claim. |
| A hostile partner's log is kept for seven days. `no_record` is excused only by a lost disk. A stolen key is answered by revoking. | Rewritten with bugs 56, 60 and 59. |
| 8 GiB of disk is enough. | It had become 20, which does not hold the full rooms of all partners. `deploy.md` says what those take. |
| Overload is turned away with 429. | Only by a replica that gets processor time to say so. |
| A station's key can drop commands, and no more. | The runbook lists the rest. |
| `runs_once` finds an order off its window. | `drills.md` gives the allowance and the excuse. `transfers_are_whole` lost its excuses with bug 60. |
| The test of a backdated deed. | It now wants the victim's order to run, since bug 48. |
| The tests of a lying partner, of endless claims and notices, of six hungry nations, and of callers' certificates. | Each is cited only for what it shows. So is `TestARevokedKeyCannotGiveTheFarFutureAway`, which shows less since countersigning. |
| The time lasts 13 hours. | It says 12, as the test does. |
| Only Debian's packages make tests skip. | The README and the guarantees name `BOREAL_LONG`. |

These had gone stale since: what a refusal for quota means, a restored nation's lists by state, that no order is refused to save an ask (bug 21), and "today's code" in `performance.md`.
A sentence had also split the API's table of operations. The README did not say that images may be taken in the dark, or that real orbits would drift from the charter's.

## Cause
Claims were written with the code, and nothing looked at them again when a bug was found or a rule changed.

## Fix
The pages are mended. Each exception in the guarantees that is a known issue bears its bug's number, and each figure that was not measured again names its commit.

## Tests
`TestTheDocumentsMakeNoClaimThatIsKnownToBeFalse` only keeps nine sentences from coming back. `TestEveryTestThatTheDocumentsCiteExists` and `TestTheGuaranteesNameOnlyBugsThatAreOpen`
catch two ways of going stale. No test can tell that a sentence is true, or that a test shows it.

We ran the README's tour, on 24 satellites, and compared the flags, routes, reasons, checks and limits with the program. We read the code of seven cited tests, and only the names and comments of the rest.
We did not follow `deploy.md` or the runbook's rehearsals again, or take new pictures of the console.

## Cost
None.
