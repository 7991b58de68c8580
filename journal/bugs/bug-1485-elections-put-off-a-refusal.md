# Bug 1485: elections put off a refusal for ever

**Found by** simulator seed 86000239, which broke `working_nations_grant`. The fix of [bug 931](bug-931-a-short-stop-refuses-on-a-lifted-blackout.md) brought it in, so no release has it.

**How it shows.** A revoked nation answered no order for three minutes. One partner had been restored from a backup, and gave no more news. That run has an election after a fifth of the commits at which orders wait.

**Cause.** A refusal that may have been lifted waits up to five seconds for partners' news. Each new leader counted those afresh, and none of the run's 234 lasted that long.
A real leader doesn't wait for a partner that it knows itself to be behind with. The simulator doesn't tell it that, which makes the wait commoner there. We left it so.

**Fix.** The wait runs from when the replica first saw the order, even as a follower, as the wait for a faltering lender already did. That is still after the order came, so the news is as fresh as it must be.

**Tests.** `TestNoRunOfElectionsPutsOffARefusalThatWaitsForNews` waited 16 s without the fix. The seed is in `TestSeedsThatShowedBugs`.
