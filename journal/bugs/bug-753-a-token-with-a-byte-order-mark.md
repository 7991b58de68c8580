# Bug 753: a token from a file with a byte-order mark was only "not a token"

A model that tested the operator's tools saw it once.

The mark counted as a part of the secret. The API now drops it from what a client sends.
A node whose `--admin-token-file` has one stops, and says so. To drop it there would make another secret of the file, and so undo that token's revocation.

Tests: `TestATokenMayKeepTheByteOrderMarkOfItsFile` and `TestANodeSaysThatItsTokensFileHasAByteOrderMark`.
