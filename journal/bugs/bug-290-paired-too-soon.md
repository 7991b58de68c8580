# Bug 290: the status said `paired` too soon, and did not say whom a nation waited for

## How it showed
Among five replicas, two were away. A tester killed the other three as soon as `boreal status` said `paired`, which promises that any may restart. They then waited for the two.
In another run one was dead and two restarted. The two that had kept running said only that a majority must reach each other, which four of five did.

## Cause
Each member of a pair takes the last stage by itself, and the status showed the stage of the replica that answered. A replica with no leader said nothing of what its polls had shown.

## Fix
The status says `paired` once a poll has shown every member at the last stage. A replica with no leader names those that don't answer, and those that have restarted and wait for them.
No rule of pairing changed.

## Tests
`TestNoReplicaSaysPairedUntilAllOfThePairMayCrash` and `TestAReplicaWithNoLeaderNamesTheDeadOneThatTheOthersWaitFor`.

## Cost
`paired` comes up to 0.3 s later.
