# Bug 14: one restart stopped a satellite for everyone, if half the nations were revoked on it

## How it showed
Two nations of three were revoked. The satellite restarted with its disk intact, and heard all three. Every order of the third
then expired as `missed`, for good.

## Cause
Safe mode waited for a majority of all the nations, but counted only those in good standing.

## Fix
A revoked nation is heard like any other (`onboard/safemode.go`). What safe mode asks of a nation is how it voted, and a revoked one
may have voted too.

We did not let the nations in good standing be enough by themselves. If they are a minority, the others may have revoked one of them,
and the certificate may have been on a lost disk: that is [bug 13](bug-13-a-revocation-lost-with-the-disk.md) again. So the satellite still
waits while a majority of the nations is silent, whatever their standing.

The simulator's `grants_run` excused every run that had a vote. It now excuses only a satellite that has been told of an open vote: if a majority
has voted and no certificate shows, safe mode rightly lasts (seed 1322226). The old excuse had also covered the contacts in which the fault
`hoodwink` makes a station withhold replies (seed 1310113), so those now count as disturbed.

## Tests
`TestSafeModeEndsThoughMostNationsAreRevoked` and `TestSafeModeEndsOnceAMajorityIsHeardThoughSomeAreRevoked` fail without the fix.

## Cost
A thief of a revoked nation's key can now answer for that nation in safe mode, and hide how it voted. That helps only another revoked
nation, whose certificate the satellite has lost and none of the others that it hears knows of or voted for.

## Review
The wait for a silent majority is needed, and `TestSafeModeEndsThoughTheRevokedNationsAreSilent` shows it as an expected failure.
One open vote excused every nation's orders on a satellite in `grants_run`. It must now be against the order's owner or a nation that gave quota in its hour.
The excuse for withheld replies covers only the contact in which they were, and stays.
Taking out the old excuse had left a false alarm (seed 1401010). A ruling voided a deed that its receiver had already spent on board, so the satellite refused
that nation's gift, and a third's order that rested on it was missed. The energy was really gone. The check now excuses an hour in which a ruling came after such a deed and a run.

## Why the rest stays
A satellite restarts with certificates that revoke nations 1 and 2, and hears only nation 0, which knows of no others. It sees the same in two histories:
- The disk is the newest. The brief wants nation 0's order to run.
- The disk is an old one. Nations 1 and 2 have since revoked nation 0, which never heard of it, and the satellite had that certificate. The brief wants the command refused.

The second needs revoked nations to keep their votes. They must: otherwise the one nation left could make no majority, and nobody could be granted a mandate again.
Hardware with a counter that can't be put back would tell the two apart. A simulated satellite has only files.
