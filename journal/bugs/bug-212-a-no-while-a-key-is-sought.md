# Bug 212: a lender said no while it was looking for a key that it had

## How it showed
The review of [bug 208](bug-208-waiting-for-a-deed-without-a-key.md) found it on real processes. A partner's orders needed a loan just after the lender had changed to a key that it held.
Over eight changes, 9 of 16 were refused for good as `no_energy`. None was when the key changed on another satellite.

## Cause
Since [bug 122](bug-122-no-key-just-after-a-grant.md) the ledger puts off a gift until a tick has said whether the key is there. The lender dropped that error, and answered with a plain no.

## Fix
A lender waits up to half a second for that tick, and otherwise answers that it is unavailable (`node/lend.go`). It does the same if the grant carries while it answers.

## Tests
`TestALenderDoesNotSayNoWhileItLooksForItsKey`. On real processes all 16 orders are now granted, within 0.1 s.

## Cost
Borrowers wait while the key is looked for. Where it was really missing, the first order took up to 0.3 s, and not 0.1 s. By the code, they also wait while hand-overs to a sibling that has it fail.

## Review
Nothing broke. The test fails without the fix, as does the one for a deed behind one without a key (bug 208).
On real processes three desks kept borrowing through five changes to a key that the lender held, on one satellite or all, and once with its leader killed just after the vote. All 172 orders were granted, within 0.9 s.
A lender that never got its key kept no order waiting for over 1.1 s. If that was on all satellites, it was no longer heard, and the refusal took 4 s. A key that only one sibling holds was not tried.
