# Bug 636: a vote that was cast again split a later majority

A model that tested the core found it on real processes. Two nations voted to revoke, two days apart. The first vote lapsed and was cast again, and then the second lapsed.
Three nations of four then proposed the same, and nobody was revoked: two took the motion for failed and began another, while the first went on voting for the old one.

A nation replaced a near miss if it had a later vote of its own. That rightly puts off its signature on the renewal, but it also moved the date on which the motion fails, for that nation alone.
A motion now fails by its first near miss, and a later one is kept beside that, only for the renewal.

The cost is that the vote which was cast again must be cast once more, for the new motion. A near miss that an earlier release has replaced keeps its later date.
Test: `TestAVoteThatIsCastAgainDoesNotSplitALaterMajority`.
