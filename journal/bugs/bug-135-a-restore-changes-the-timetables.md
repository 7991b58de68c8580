# Bug 135: a restore from an old backup changed the nation's contacts, and partners' orders expired

## How it showed
A tester of the operator's tools found it. After a backup of 61 hours was restored, 102 of the 119 contacts that the nation had published for the next hour were not kept. Three of 336 partners' orders were `missed`.

## Cause
Each hour's plan follows from the hours before. The restored ledger skipped to the present, and so made other plans than the lost one had published. Its stations then dropped the contacts that it no longer named, with all owners' bookings.

## Fix
A restored ledger plans every hour since its backup's last, which gives the published plans again. It keeps the timetables that it needs for that, whatever the retention.
The plans still differ if the lost ledger was itself down for over two days after the backup. The nation is then a partner that doesn't keep its contacts, as in [bug 53](bug-53-a-partner-spoils-anothers-orders.md).

## Tests
`TestARestoredNationPlansTheContactsThatItHadPublished` and `TestARestoredLedgerKeepsTheTimetablesThatItMustPlanOnFrom`. In the tester's case no contact is dropped, and no order is missed.

## Cost
A plan and a commit for each hour by which the backup is over two days old, before its stations get new contacts.

## Review
Nothing broke, with real processes. A backup of 121 hours was restored to three replicas, which were all killed before they had planned up to the present. Ten seconds later the nation listed just the 293 contacts
that a partner counted on for the next four hours. Until then it listed none. Both tests fail without the fix.
By reading, an overrule that comes before it has caught up ends the replanning, and the plans then differ as before. That was not run.

A second review ran it, and it broke. A backup of 60 hours was restored during a cut, and overruled as soon as it answered. Of the 421 contacts that partners counted on for four hours, 319 were dropped.
With no overrule none was. The word was wrong, but it was the partners' contacts that went. Now the replanning covers every hour that a lost ledger can have planned by the time of the word, and the same case drops none.
`TestAnOverruleDoesNotCutTheReplanningShort` fails without that. The ledger has a new version. After an early overrule, the nation has no contacts of its own until it has caught up. Nobody else has checked this mending.
