# What we take from escrow, demarcation and fencing

**The problem.** Several owners spend the same satellites' time, energy and storage. Any of them may be out of reach for
hours, and nothing may be spent twice. Three known ideas each solve a part.

## Escrow
Patrick O'Neil, "The Escrow Transactional Method", ACM Transactions on Database Systems 11(4), 1986.

A long transaction doesn't lock a busy total. It sets aside the amount that it needs, if the total stays in bounds
however the other open transactions end. What is set aside survives a crash, so the transaction can commit later.

**We take** the test against the worst case. An order's quota is set aside, durably, before we answer. Quota whose fate
is unknown counts as spent: a sealed order's, or a deed's in transit.

**We don't take** the single database that keeps the total, since a cut-off nation couldn't reach it. Nor the right to
abort at will: once an order is sealed, only the satellite can free its quota. And a total suits energy and storage,
but not time. Two nations with ten seconds each could pick the same ten. So each second has a holder.

## The demarcation protocol
Daniel Barbará and Hector Garcia-Molina, Princeton report TR-320-91, 1991; later in the VLDB Journal, 1994.

A constraint across sites is replaced by a limit at each site, chosen so that the limits together imply it. A site
works alone within its limit. To move the line, one site first tightens its own limit, and only then tells the other
to loosen. The constraint holds however late that message is.

**We take** nearly all of it. Charter shares are the first limits. A deed is the moving of the line: the giver commits
its debit, then sends. No transfer needs a two-phase commit, and none is undone by a timeout. We also keep its split
between the rule, which makes a move safe, and the policy, which says when to ask and how much to give. A bad lending
policy can waste quota, but can't overspend it.

**We don't take** its trust. Our messages can be lost or repeated, and a partner may lie. So deeds are signed and
numbered, name what they rest on, are credited once, and are checked again by the satellite. Nor do we let each order
that meets a limit ask for more, which in a crisis would be a storm. Wants are merged, and asks are capped.

## Fencing tokens
The sequencers in Mike Burrows's paper on Chubby, 2006; the name is from Martin Kleppmann's writing on locks, 2016.

A holder can stall, lose its right, and act on it later without knowing. No check by the holder can prevent that. So
each grant has a rising number, and the resource itself refuses a number lower than one that it has seen.

**We take** the check at the resource. The satellite refuses a stale command, whatever the ground believed. It checks
on arrival and again at execution, because a command waits on board for hours.

**We don't take** the lock service that issues the numbers. Ours have two parts, and neither needs one. A second's
epoch is raised by the deed that moves it. A nation's mandate is raised by a majority's signed votes, and these merge
in any order. We don't take leases, so no clock decides who holds what. Above all, we don't hand a fenced holder's
quota to somebody else. Fencing stops a cut-off nation's commands from running, but can't stop it acknowledging
orders. If its seconds went to another nation, two acknowledged orders would overlap. So revoked quota is frozen.

One assumption fails in orbit: that the resource remembers the highest number. A satellite may come back with an old
disk. So it starts in safe mode, and hears from a majority of nations before it runs anything.

## The price
Safety costs idle quota. What a cut-off nation doesn't use is lost to everyone, and a deed in transit is of use to
nobody. We accept that, because the other choice is a wrong answer.
