# Bug 505: a revoked secret worked again after `node found`

A model that tested recovery found two ways.

1. Before a founded ledger had read its copy, a revoked bootstrap secret made an administrator's token, which outlived the reading.
2. A secret that was revoked under ledger 40 was never in the copy, and worked again for good. Any revocation was sent only once, so it could also age out. What a restore had ended was never sent.

## Fix
- An administrator's request waits until the replica has heard half of its stations, or has halted and read the keepers within reach. The token is then checked again. Orders, deeds and the audit trail can't be read during that reading either, since a revocation comes back after the orders before it.
- A token records its maker. When a revocation is read from the copy, the tokens that it has made since are revoked, and theirs. That covers a keeper that returns late.
- All revocations, and the last restore's mark, go into the copy at the migration to ledger 43, as a life begins, and every day.

`node found` could instead draw a new secret, as `restore` does. But it also founds every new nation, so each deployment's steps would change, and disks that are rolled back would still have the gap.

## Cost
After all its replicas have restarted, a nation that hears under half of its stations makes no token, backup or vote. So a new nation starts its stations before it makes its first token.

## What that left
A nation that can't hear its stations must be able to mend that. So the `mendingRoutes` still took a secret whose revocation only those stations had.
No rule inside the ledger can close this: a founded disk with no station to ask is the same whether or not its secret was revoked. Those routes now ask for [proof of the nation's keys](../dead-stations.md#bug-505).

## Tests
`TestARevokedSecretDoesNothingAtANationThatIsFoundedAgain`, `TestTheTokensThatARevokedSecretMadeGoWhenItsRevocationIsRead`, `TestTheSecretsThatARestoreEndedStayEndedAfterAFounding`, `TestAnUpgradeGivesTheCopyThePolicyAndTheRevocations` and `TestANewLifeHasEverySetting`.

**Script.** `bench/bugs/505-a-revoked-secret-removes-a-station/run`, with `NEW_DISKS=1` for the second form.
