# Bug 551: what the held-back work showed

Commit 567762f6 was never released, and its last check of promises did not hold: 9 scenarios of 60 broke on one seed, and 3 of 15 on another. The host withheld over a quarter of the cores' time.
A model read that check, the changelog and the attempts to break the release, and searched the rest of that journal for faults. It did not read all of the code's changes. These are the faults that a16cec8c may share.
[The list of known bugs](README.md) says how each stands.

## From the check of promises

| what broke | bug |
|---|---|
| A lost order ran, and its id was refused with `ran: no`. An executed order was open again | [502](bug-502-the-last-second.md) |
| A deed was debited, and not credited in its hour | [129](bug-129-deeds-that-nobody-signs.md) |
| Five `cutoff_too_close` outside any stall, and a refusal that took 2.06 s | [518](bug-518-slow-commits-are-blamed.md) |
| Earmarks stood for up to 2.8 s with no fault | 664, below |
| A refusal called a lender silent that was within reach | 665, below |
| `copy_whole` and `policy_kept`, once each | None: the check's and the scenario's own timing |

## From the journal and the changelog

| what went wrong | bug |
|---|---|
| Those that had numbers | 370, 375, 380 to 382, 400, 420, 421; and 410, below |
| A lost best angle; `direct` too soon | 516, 517 |
| A rolled-back lender granted what it had lent, in 1 try of 13 | [303](bug-303-a-rollback-past-a-delivered-loan.md) |
| Ctrl-C left a nation undrained | [501](bug-501-a-killed-ledger-opens-in-no-release.md) |
| Only 66% of grants ran while satellites kept restarting | [521](bug-521-safe-mode-in-a-cut.md) |
| On a starved machine an upgrade held an order for 7.2 s, and a reinstated nation's orders were missed | [550](bug-550-four-tests-that-failed-in-ci.md) |
| After 72 hours away, five million orders took up to 39 s to show | [74](bug-74-a-backlog-too-large-for-its-link.md), far beyond the brief's size |
| A list of deeds drops `pending` before the giver has published the deed | 660, below |
| A call waited on after its node had stopped | [661](bug-661-a-call-outlived-its-node.md) |
| A large share ran out of room for deeds | [662](bug-662-a-large-share-ran-out-of-room.md) |
| The copy lacks the orders that ended under ledger 40 | [663](bug-663-the-copy-lacks-orders-of-ledger-40.md) |

Missed targets of speed, fill and overload are not counted as bugs. Nor are the 1 to 2% of grants that expired across an upgrade in which every satellite restarted, which nobody traced.

## Bug 410
Not a bug here. The copy lacked the new lane number of a sealed order that an urgent one had passed. Only the held-back work has urgent orders.

## Bug 660
Not a bug. [The API](../../docs/api.md) says that a gift is `pending` until its witnesses have countersigned it. A receiver credits only a deed with a quorum's signatures, so its word shows that they have.
Commit 2f426d5b chose this on purpose, and the outside check demands it. The status's `pending_deeds` counts the deed until its giver has those signatures too, which [bug 380](bug-380-a-deed-that-only-a-third-nation-has.md) could put off for good.

## Bug 664
In `desk-chaos` and `overload`, seed 8402, 48 and 72 statuses showed earmarks of up to 2.8 s, where the check allows 2. No answer was wrong.
It may be starvation. It has not been replayed: the first scenario needs the held-back features, and the second more cores than were free.
It has ended with [bug 584](bug-584-a-grant-on-a-promise.md), since this release asks for no earmarks. We never learned its cause.

## Bug 665
In `named-witnesses`, seed 8401, one retryable refusal called a lender silent that was on its own side of a cut. That lender lacked its witnesses, so the refusal was right and only its reason wrong.
The scenario needs a held-back feature, and has not been replayed.
`TestNoRefusalCallsALenderSilentThatIsWithinReach` sends orders through such a cut in virtual time. It passed 20 runs of 20, and so did a split of nine nations, so this is not reproduced.
A lender that is Up is named only if the order's last ask to it failed, which a starved machine can cause.
A test could lose that ask on purpose, but the lender would then have been silent, and the reason true. So no test is expected to fail.
