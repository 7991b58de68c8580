# Bug 517: the status said `direct` just before an order was refused for that partner

A model found it while following up a trial that had failed once. After a cut of about 1.4 s, a partner's feed could come back before its heartbeats.
The status went by the feed, and the partner then turned Down before its first echo. [Bug 62](bug-62-failures-never-explained.md#the-status-said-direct-too-soon-fixed) has the counts and the wrong guesses.

Now an overdue partner is `direct` only while a stream of heartbeats to it is open. The cost is that the status says `relayed` for a moment longer.
`TestAPartnerIsBeingRedialedFromWhenItIsOverdueUntilItsFirstEcho` shows it.
