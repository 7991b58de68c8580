# Bug 109: after a new key, a quiet log could not be relayed

## How it showed
Two of 1,000 simulated seeds (300291 and 300914) broke `partners_within_10s`. A nation had been given a new key. A partner that could reach it
only through a third nation then got none of its earlier claims, until it made another or the direct link came back.

## Cause
Since [bug 59](bug-59-a-stolen-charter-key.md), nobody takes a head that lacks its nation's new key. But a relay's copy gets a new head only with a new entry.

## Fix
At the first tick at which a nation has the key of its voice, its ledger adds an empty entry to both logs. A halted one waits until it is overruled.

A relay's backlog that is too long for one chunk still begins with old heads. They are held until a new head vouches for them, as bug 59's journal says.

Seed 400825 failed in the same check, but was a false alarm. A late key was allowed for only within 10 s of the news, and not of the end of a cut.
The auditor now counts the wait for a key like a cut (`TestALateKeyExcusesNewsOnlyIfThatWasNotYetOverdue`).

## Tests
`TestAQuietLogIsStillRelayedAfterANewKey`.

## Cost
Two empty entries for each new key, and one more field in the ledger's totals.

## Review
The test fails without the empty entries. A long authority log was still not relayed, and now is: see bug 59's review, which also judges the auditor's change.
