# Bug 11: votes were matched by a 64-bit id

## How it showed
A proposer writes both texts, so it needs only a birthday search of about 2^32 hashes. Two minutes found a pair: "revoke me, my key is
stolen", and "give nation 0's last possible mandate to this key". Three honest votes for the first and the liar's vote for the second made
a certificate for the second, and the liar had nation 0's mandate.

## Cause
A motion's id was the first 64 bits of its SHA-256 hash, and a certificate's votes were compared by id. The same short ids named motions in the
ledger and on a satellite's disk, and rulings in a satellite's reports.

## Fix
Every id of signed content is a `msg.Digest`, all 32 bytes. Comparing the votes' texts would have closed one hole, and left a colliding motion
to overwrite another's votes, or to pass for a ruling that a satellite has. `boreal vote` takes no prefix either: a liar could show one text to the
operator who reads the id out, and the other to the nation that votes.

We searched for other shortened hashes. What is left stands for nothing that a party signed: boot ids and nonces are random, CRCs guard a machine's own disk,
the console's ETags name its own files, and a STAPI order id may be 128 bits of the hash of a desk's own idempotency key.

## Tests
`TestVotesForOneMotionDoNotCarryAnotherWhoseHashBeginsAlike` has the pair that was found.

## Cost
A motion's id is 64 digits, to be pasted. A report grows by 26 bytes for each ruling on board. Reports, and the formats of a replica's disk, a backup and a satellite's disk, have changed.

## Review
Every use of a motion's or a ruling's id was read, on the ground and on board, and nothing broke. The changed tests changed only in the type of the id.
