# Leads

Models that tested ledger 43 and its fixes left these. None has been repeated, or has a test.

## Seen once
- The alarm "No station" says that nothing is granted while orders still are. A console that is reloaded without a majority shows no page.
- A revocation that was lifted still counts towards revoking on added satellites. Voters are told.
- One damaged file of the Raft log blocks a restore from a folder whose state is sound.
- A lone replica was moved with no new key, both sites were started, and both halted.
- With slow disks and 19 kills on board, 338 of 1,146 grants ended `no_record`. Nobody compared that with ledger 42.
- On busy cores, a `partner_unreachable` took 6.4 s where 2 are promised ([bug 518](bug-518-slow-commits-are-blamed.md)).

## Only read
- A moved station's old process may never hear of its move, and could vouch for an old disk.
- Many refused writes with ids might push older pieces out of the keepers, since the fix of bug 690.
- A restore doesn't scrub a folder that bears the mark of a crash.

## Not tried
Alerts in a real Prometheus, the systemd units, a loss of power in an upgrade, moves among replicas of mixed releases, and watches across a halt or `set-time`.
The fixes of bugs 375, 380, 382, 400, 541 and 542, and most of those for floors and reserves, have had no tester's run on real processes.
