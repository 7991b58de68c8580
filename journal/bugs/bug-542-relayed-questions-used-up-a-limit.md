# Bug 542: relayed questions about keys used up the relay's own limit

A model found it by reading `node/possession.go`. A vote for a new key or life needs the word of most of that nation's replicas, which limit each nation's calls of `HoldsKey`.
A relayed call counted as the relay's own. So a partner that asked all of a voter's replicas to relay could keep the voter's own questions from being answered in time.

A relay now names the nation that asked it, and each caller has one limit for each such nation. A relayed question is refused at once if it is over its limit, since a waiting one holds a connection of the relay's.
None is relayed twice. `TestQuestionsThatANationRelaysDoNotUseUpItsOwnLimit` shows the bug on real replicas in virtual time.

The cost: a liar can name every nation, and so have a replica read its folder of keys that many times as often. The fix holds once the relay and the asked replica have both been upgraded.
