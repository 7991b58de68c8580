/*
 * Earmarks, and a ruling that ends the lender's mandate (journal/earmarks.md).
 *
 * The lender's old key signs a deed for one second, and may plead for it at any time. Whether a former life or a thief did
 * that, the ledger that has the new mandate knows nothing of it. That ledger uses the second once a quorum has cleared the slot.
 * Each witness hears of the ruling in its own time, and the borrower never does. Its words arrive at any time, and again.
 * One witness of the six lies, and FORGETS of the others may lose their records and begin a new life.
 * In the end the borrower releases its earmark, and the slot must then be cleared unless a witness has recorded the deed or forgotten.
 *
 *   REACH  must fail: the borrower has granted, a quorum has testified that the slot is held, and it is cleared after all
 *
 * Each of these plants a mistake that must be found:
 *   DEEDS_ONLY      testimony names the recorded deeds, but no earmark
 *   ANY_MANDATE     a yes under the new mandate counts for a deed of the old one
 *   REFRESHES       a repeated word moves an earmark to the lender's new mandate
 *   FIRST_TESTIMONY the lender keeps each witness's first testimony
 */
#ifndef FORGETS
#define FORGETS 0
#endif
#define HONEST 5
#include "holds_witnesses.h"

#define KNOWS     1 /* of the ruling */
#define HOLDS     2
#define UNDER_OLD 4 /* the earmark was taken under the old mandate */
#define SAID_YES  8
#define SIGNED    16
#define SAID_HELD 32
#define CLEARED   64
#define FORGOT    128
#define quorum(flag) (those(flag) + 1 >= 4)

#ifdef DEEDS_ONLY
#define suspects(w) false
#else
#define suspects(w) is(w, UNDER_OLD)
#endif
#ifdef ANY_MANDATE
#define LATE_YES SAID_YES
#else
#define LATE_YES 0
#endif
#ifdef REFRESHES
#define refreshes(w) (is(w, KNOWS) && is(w, UNDER_OLD))
#else
#define refreshes(w) false
#endif
#ifdef FIRST_TESTIMONY
#define UNCLEARED (SIGNED | FORGOT | SAID_HELD)
#else
#define UNCLEARED (SIGNED | FORGOT)
#endif

bool granted, released;
hidden byte twice, occurs, settled;

inline check() {
	twice = quorum(CLEARED) && (granted && !released || quorum(SIGNED)); assert(!twice);
#ifdef REACH
	occurs = granted && quorum(SAID_HELD) && quorum(CLEARED); assert(!occurs)
#endif
}

/* An earmark that arrives after its release is left out, since it gives no yes that can be used, and ends in the same way. */
#define takes(w) (!released && !is(w, HOLDS | SAID_YES | FORGOT))
#define WITNESS(w) \
	:: d_step { takes(w) && !is(w, KNOWS) -> change(w, (HOLDS | UNDER_OLD | SAID_YES), 0) } \
	:: d_step { takes(w) && is(w, KNOWS) && !is(w, SIGNED) -> change(w, (HOLDS | LATE_YES), 0) } \
	:: d_step { refreshes(w) -> change(w, 0, UNDER_OLD) } \
	:: d_step { is(w, HOLDS) && released -> change(w, 0, HOLDS | UNDER_OLD) } \
	:: d_step { !is(w, KNOWS | SIGNED | FORGOT) -> change(w, SIGNED, 0); check() } \
	:: d_step { !is(w, KNOWS) -> change(w, (KNOWS | (suspects(w) -> SAID_HELD : 0)), 0) } \
	:: d_step { is(w, KNOWS) && !is(w, CLEARED | UNCLEARED) && !suspects(w) -> change(w, CLEARED, 0); check() } \
	:: d_step { !is(w, FORGOT) && those(FORGOT) < FORGETS -> change(w, FORGOT, HOLDS | UNDER_OLD) }

active proctype accord() {
	do
	EACH_WITNESS
	:: d_step { !granted && !released && quorum(SAID_YES) -> granted = true; check() }
	:: d_step { !released -> released = true }
	:: timeout -> break
	od;
	atomic { settled = those(HOLDS) == 0 && those(CLEARED | SIGNED | FORGOT) == HONEST; assert(settled) }
}
