# Bug 615: a revocation that was read late overwrote a new token of the same name

A model found it by reading `takeRecords`, while it fixed bug 505.

A new life made a token `desk`, and then read the former life's revoked `desk` from a late keeper. Tokens are stored by name, and found in memory by hash. So the old record replaced the new one on disk, while both stayed in memory. The new token could no longer write. It could still read, and could not be revoked, until its replica restarted.

The old record is now stored under its name and its hash. `TestARevocationThatIsReadLateSparesANewTokenOfTheSameName` fails without that.
