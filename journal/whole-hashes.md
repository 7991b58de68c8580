# Motions are named by their whole hash

**The problem.** A motion's id was the first 64 bits of its SHA-256 hash, and a certificate's votes were compared by id. That is
ample against accidents. But a proposer writes both texts, so it needs only a birthday search of about 2^32 hashes, and the free
text of the reason gives it room. A reviewer found a pair in two minutes on four cores: "revoke me, my key is stolen", and "give nation
0's last possible mandate to this key". Three honest votes for the first and the liar's vote for the second made a certificate
for the second.

**The choice.** Every id of signed content is now `msg.Digest`, all 32 bytes: motions, rulings, the rulings that a satellite reports, and
the keys under which both are saved. A report grows by 26 bytes for each ruling on board. Comparing the votes' texts would have closed the one hole,
and left a colliding motion to overwrite another's votes in the ledger, or its certificate on a satellite's disk.

**No prefixes for people.** We thought of letting `boreal vote` take any prefix that is unambiguous, as git does. But it can be
unambiguous only among the motions that have reached this nation. A liar could show one text to the operator who reads the id out, and
the other to the nation that votes. So the id is 64 digits, to be pasted.

**What else is short, and stays so.** Boot ids are 64 random bits that the satellite picks. The CRCs guard a machine's own disk against
damage. A STAPI order id may be 128 bits of the hash of a desk's own idempotency key, and a collision is an id conflict within one nation.
None stands for anything that another party signed.
