# Modelling deeds

**The problem.** That no two acknowledged orders overlap rests on an argument about debits, cuts and revocations, and we
wanted a machine to attack it.

**The model** (`spec/deeds.pml`) is three nations, one second, up to three deeds, crashes, a revocation and a new
mandate. Partitions have no state: anything may arrive at any step or never. In each state the satellite is checked
against every set of deeds and rulings that it could know. It holds in all 1,715,161 states (13 s), and with two deeds
in 226,721. It leaves out energy, storage, lanes and givers that lie.

Six planted mistakes are each found within about 5,000 states. One is easy to make: a ledger that takes back a deed
which its next mandate disowns. The receiver may be cut off and have granted an order on it, and then two are acknowledged.

**What it showed about the design.** A revocation's cut is only a number. A revoked key can sign a new deed under an
old number, and it is honoured. The variant `BACKDATED` shows this. When we tried it on the real book, the old key gave
away a nation's whole share of energy 10,000 hours ahead, after the next mandate had been granted. No quota is doubled, but
the revocation does not stop a thief who can get a deed on board.

**What we did about it.** Each vote now names the last hour that a deed could reach when it was cast, and the ruling takes
the median. An ended mandate's deed for a later hour is void. So a thief can still backdate, but for 72 hours, not for ever.
The price: if the votes are days apart, an honest deed from between them can be void too. Its receiver's orders then expire.

Reading the book as an attacker gave five more holes. None doubled any quota. Each now has a test.
- One voter could claim to have seen deed 2^63, and so have every late deed honoured. A nation now leaves out votes above
  what it has seen itself, counts again when it sees more, and betters a certificate that someone else made with one.
- Unknown fields let one voter make a certificate of 524 KB, too large for any uplink. Deeds and votes must now be exactly
  what we would encode, and their wrappers are rebuilt.
- 256 unasked gifts of 1 J came first in a proof. The largest credits now do.
- A deed for a far hour cost a page of memory. Ground and satellite already refused those, but a ledger that did not know the
  time yet refused honest ones too, for good. It now waits for the time before it reads a partner's log.
- The first mandate's key also signs the feeds, so its thief can sign a head that halts the nation. An administrator can now
  overrule a halt for a day. The thief can still fork the feed, and only a new charter ends that.

**A wrong guess.** We first asserted that all deeds, taken together, always apply. That fails in a correct run, since a
deed under the second mandate needs that mandate's certificate too.

## Backdating again
The thief needed nobody's help: a satellite took the deeds in any segment with a true signature, even under a revoked mandate. Such a
segment's commands all expire, so they need no deeds, and it now brings none. The model is unchanged, since it already tries every
set of deeds that a satellite could have.

A partner can still carry a backdated deed. We saw three ways to stop that, and built none.
- *Refuse every old deed that comes after the revocation.* Honest borrowers would lose the deeds that the cut honours.
- *Let the new mandate say which old deeds are true.* The nation could then take back what it really lent.
- *Have each vote carry a hash tree of the deeds that its voter saw.* That is sound. But each old deed would need its path on the
  uplink, and satellites would have to unpick deeds that they took before the revocation. It would save at most 72 hours of one
  nation's quota, from a thief who also has a partner's key.

We later built [a form of the third](naming-deeds.md).
