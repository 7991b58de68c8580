/*
 * Holds, and a ruling that ends the lender's mandate (journal/holds-on-quota.md).
 *
 * The lender's old key signs a deed for one second, at any time. Whether a former life or a thief did that, the ledger
 * that has the new mandate knows nothing of it. That ledger grants on the second once a quorum has cleared the slot, as in
 * ledger/testimony.go. Each witness hears of the ruling in its own time, and the borrower never does. Anyone may bring
 * the plea. One witness of the six lies, and FORGETS of the others may lose their records and begin a new life.
 *
 *   REACH=1  must fail: the borrower takes the deed as provisional after a quorum has heard of the ruling
 *   REACH=2  must fail: the lender uses a slot that a quorum once held
 *
 * Each of these plants a mistake that must be found:
 *   DEEDS_ONLY      testimony names the recorded deeds, but no hold
 *   ANY_MANDATE     a yes doesn't say under which mandate of the lender's it was given
 *   YES_BINDS       a witness that has said yes countersigns whatever the rulings are
 *   TESTIFIES_AGAIN a witness's new life testifies
 */
#ifndef REACH
#define REACH 0
#endif
#ifndef FORGETS
#define FORGETS 0
#endif
#define HONEST 5
#include "holds_witnesses.h"

#define KNOWS    1 /* of the ruling */
#define HOLDS    2
#define SAID_YES 4
#define SIGNED   8
#define CLEARED  16
#define FORGOT   32
#define quorum(flag) (those(flag) + 1 >= 4)

#ifdef DEEDS_ONLY
#define NAMED SIGNED
#else
#define NAMED (SIGNED | HOLDS)
#endif
#ifdef ANY_MANDATE
#define yesCounts(w) true
#else
#define yesCounts(w) !is(w, KNOWS)
#endif
#ifdef YES_BINDS
#define takesOldKey(w) (!is(w, KNOWS) || is(w, HOLDS))
#else
#define takesOldKey(w) !is(w, KNOWS)
#endif
#ifdef TESTIFIES_AGAIN
#define clears(w) (is(w, FORGOT) || !is(w, NAMED))
#else
#define clears(w) !is(w, FORGOT | NAMED)
#endif

bool deed, provisional, released, lenderGrants;
bool late; /* the deed was signed when too few witnesses were ignorant of the ruling */
hidden byte twice, backdated, occurs;

#define WITNESS(w) \
	:: d_step { !is(w, SAID_YES | FORGOT) && yesCounts(w) -> change(w, (SAID_YES | HOLDS), 0) } \
	:: d_step { is(w, HOLDS) && released -> change(w, 0, HOLDS) } \
	:: d_step { deed && !is(w, SIGNED | FORGOT) && takesOldKey(w) -> change(w, SIGNED, 0) } \
	:: d_step { !is(w, KNOWS) -> change(w, KNOWS, 0) } \
	:: d_step { is(w, KNOWS) && !is(w, CLEARED) && clears(w) -> change(w, CLEARED, 0) } \
	:: d_step { !is(w, FORGOT) && those(FORGOT) < FORGETS -> change(w, FORGOT, HOLDS) }

active proctype accord() {
	do
	EACH_WITNESS
	:: d_step { !deed -> deed = true; late = quorum(KNOWS) }
	:: d_step { deed && quorum(SAID_YES) && !released && !provisional ->
		provisional = true; occurs = REACH == 1 && quorum(KNOWS); assert(!occurs)
	}
	:: d_step { released = true; provisional = false }
	:: d_step { quorum(CLEARED) -> lenderGrants = true; occurs = REACH == 2 && quorum(SAID_YES); assert(!occurs) }
	:: d_step {
		twice = lenderGrants && (provisional || quorum(SIGNED)); assert(!twice);
		backdated = late && quorum(SIGNED); assert(!backdated)
	}
	od
}
