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

**A wrong guess.** We first asserted that all deeds, taken together, always apply. That fails in a correct run, since a
deed under the second mandate needs that mandate's certificate too.
