/*
 * Holds, and a ruling that ends the borrower's mandate (journal/holds-on-quota.md).
 *
 * A lying lender signs one second over to the borrower, and pleads only for a rival. The borrower asks with ticket OLD under
 * its first mandate, and with NEW under the next. Its grants stand until it hears of the ruling, since it may be cut off.
 * One witness of the six lies, and FORGETS of the others may lose their records and begin a new life.
 * Witnesses take the old key's releases for ever, as one that never hears of the ruling would.
 *
 *   NEW_LIFE  the next mandate goes to any earlier copy of the ledger. The former life may die, or run on with its commands fenced
 *   THIEF     a thief has the old mandate's key and a replica's. The borrower is owed nothing until it has its new mandate
 *   STRICT    a limit: it is owed as much before that, and so is a former life that runs on
 *   REACH     must fail: the borrower grants under NEW, and its release has ended all holds of OLD, on which it had granted too
 *
 * Each of these plants a mistake that must be found:
 *   ENDS_ON_RULING    a witness ends the holds of a mandate that has ended
 *   OWN_TICKETS       a new life releases no ticket of a former one's
 *   BY_TERM           tickets are ordered by Raft's term, which a restored ledger repeats
 *   KEEPS_PROVISIONAL a provisional deed outlives the mandate under which it was taken
 *   UNSIGNED          a release needs only a replica's key, which no ruling replaces
 *   YES_AGAIN         a witness's new life says yes, or (SIGNS_AGAIN) countersigns, for an hour that a former one could reach
 */
#ifndef FORGETS
#define FORGETS 0
#endif
#define HONEST 5
#include "holds_witnesses.h"

#define OLD 0
#define NEW 1
#define HOLDS(t)    (1 << t)
#define SAID_YES(t) (4 << t)
#define SIGNED      16 /* the rival */
#define FORGOT      32
#define ANY_HOLD    (HOLDS(OLD) | HOLDS(NEW))
#define quorum(flag) (those(flag) + 1 >= 4)

#ifdef BY_TERM
#define OLD_RELEASE ANY_HOLD
#else
#define OLD_RELEASE HOLDS(OLD)
#endif
#ifdef YES_AGAIN
#define showsNoRival(w) (is(w, FORGOT) || !is(w, SIGNED))
#else
#define showsNoRival(w) !is(w, FORGOT | SIGNED)
#endif
#ifdef SIGNS_AGAIN
#define signs(w) !is(w, ANY_HOLD)
#else
#define signs(w) !is(w, ANY_HOLD | FORGOT)
#endif

bool ruled, onceProvisional;
bool runs[2], provisional[2], released[2]; /* of the ledger, by mandate */
byte ending;                               /* the holds that a witness would end, on some message that has been sent */
hidden byte owed, twice, occurs, settled;

inline takeNewMandate() {
	runs[NEW] = true;
#ifndef NEW_LIFE
	onceProvisional = provisional[OLD]; runs[OLD] = false; provisional[OLD] = false;
#endif
#ifdef KEEPS_PROVISIONAL
	provisional[NEW] = onceProvisional;
#endif
#ifndef OWN_TICKETS
	ending = ending | (provisional[NEW] -> 0 : HOLDS(OLD))
#endif
}

inline check() {
#if defined(STRICT)
	owed = true;
#elif defined(THIEF)
	owed = false;
#else
	owed = !runs[NEW];
#endif
	twice = quorum(SIGNED) && (provisional[NEW] || provisional[OLD] && owed); assert(!twice);
#ifdef REACH
	occurs = provisional[NEW] && onceProvisional && !released[OLD] && those(HOLDS(OLD)) == 0; assert(!occurs)
#endif
}

#define TICKET(w, t) \
	:: d_step { (t == OLD || runs[NEW]) && !is(w, SAID_YES(t)) && showsNoRival(w) -> change(w, (SAID_YES(t) | HOLDS(t)), 0) } \
	:: d_step { is(w, HOLDS(t) & ending) -> change(w, 0, HOLDS(t)) }
#define WITNESS(w) TICKET(w, OLD) TICKET(w, NEW) \
	:: d_step { !is(w, SIGNED) && signs(w) -> change(w, SIGNED, 0); check() } \
	:: d_step { !is(w, FORGOT) && those(FORGOT) < FORGETS -> change(w, FORGOT, ANY_HOLD) }
#define LEDGER(t, ended) \
	:: d_step { runs[t] && !released[t] && !provisional[t] && quorum(SAID_YES(t)) -> \
		provisional[t] = true; onceProvisional = onceProvisional || t == OLD; check() } \
	:: d_step { runs[t] && !released[t] -> released[t] = true; provisional[t] = false; ending = ending | ended }

active proctype accord() {
	runs[OLD] = true;
	do
	EACH_WITNESS LEDGER(OLD, OLD_RELEASE)
#ifdef OWN_TICKETS
	LEDGER(NEW, HOLDS(NEW))
#else
	LEDGER(NEW, ANY_HOLD)
#endif
	:: d_step { !ruled -> ruled = true }
	:: d_step { ruled && !runs[NEW] -> takeNewMandate(); check() }
#ifdef NEW_LIFE
	:: d_step { runs[OLD] -> runs[OLD] = false }
#endif
#ifdef ENDS_ON_RULING
	:: d_step { ruled && !ending -> ending = HOLDS(OLD) }
#endif
#ifdef THIEF
	:: d_step { !ending -> ending = OLD_RELEASE }
#ifdef UNSIGNED
	:: d_step { ending != ANY_HOLD -> ending = ANY_HOLD }
#endif
#endif
	:: timeout -> break
	od;
	atomic { settled = those(ANY_HOLD) == 0; assert(settled) }
}
