# Bug 151: a ledger that had lost a setting of its time granted orders that no satellite took

## How it showed
The review of [bug 121](bug-121-versions-that-go-back.md) found it by reading, and a test confirmed it. A nation's time was set after a backup, and a satellite heard that.
The backup was restored and overruled. The nation went on granting, the satellite took none of its commands, and nothing halted.

## Cause
A satellite drops the commands of an earlier era without a word, and its reports named no era.

## Fix
A report names the latest era under the owner's newest mandate, and a segment from an earlier one always gets a report. A ledger that is in an earlier era halts, as on any proof of a loss.
It does not just skip to that era: it has also lost which orders [may have run early](bug-02-clocks-wrong-in-turn.md), and which were cancelled.

## Tests
`TestALedgerThatHasLostASettingOfItsTimeHalts` fails without the fix. `TestAnOldSegmentOrAnEndedMandatesEraHaltsNobody` tries a replay, and a thief's era after a new key.

## Cost
Four bytes or so in each report to a nation whose time has been set. A thief of the key has one more way to cause a halt. Orders that are granted before the first report are still lost, as after any wrong overruling (bug 71).
So is the proof, if the restored ledger's time is set as often as the lost one's was before any report comes.

## Review
The test fails without the halt, and without the report. With real processes a nation that was rolled back over two settings halted, and one that had lost none did not. But the runbook's way out [did nothing](bug-196-a-setting-that-did-nothing.md).
While halts are overruled this one is too, so for that day a satellite could still drop commands unseen. That was [bug 202](bug-202-an-overruling-hid-a-lost-setting.md).
