/*
 * Holds on a place, and a borrower that has a successor: a new leader, a new key or a new life (journal/holds-review.md).
 *
 * A lying lender signs two rivals, and pleads for either at any time. The borrower is answered with deed 0 and its
 * successor with deed 1. Their words are numbered as witnesses order them. Any that was sent can arrive at any time, or never.
 * One witness of the six lies. One that has recorded a deed, or has begun a new life, signs no other, so it leaves the model.
 *
 *   NEW_LIFE  the successor's copy may lack the order, or its end, and the former life runs on
 *   THIEF     a thief of the old key sends any word. Only orders that the successor grants are owed anything
 *   STRICT    a limit: an order is owed as much if the new life lacks it, or a thief had the key when it was granted
 *   REACH     must fail: an order outlives its leader under a hold, and the successor later grants on the rival
 *
 * Each of these plants a mistake that must be found:
 *   NO_EPOCH       a deposed leader's proposal can commit after its successor's first word
 *   FORGETS_ORDERS the successor's first word releases the holds of orders that are still open
 *   LAST_TO_COME   a witness goes by the word that came last, or by an old key's with a higher counter
 *   OLD_TICKET     the successor grants a new order on a deed that was taken under the old mandate
 *   ENDS_ON_RULING a witness ends the holds of a revoked nation, which may be cut off
 */
#define HONEST 5
#include "holds_witnesses.h"

#define OPEN_0   1
#define NAMES_0  2
#define CLOSED_0 3
#define KEEPS_0  4 /* from here on they are the successor's */
#define DROPS_0  5
#define OPEN_1   6
#define NAMES_1  7

#define WORD  7 /* the newest that a witness has */
#define HOLDS 8
#define GONE  16
#define word(w)     (witness[w] & WORD)
#define opening(d)  (d == 0 -> OPEN_0 : OPEN_1)
#define names(n, d) (d == 0 -> n == NAMES_0 || n == KEEPS_0 : n == NAMES_1)
#define quorum(n)   (n + 1 >= 4)
#define send(n)     sent = sent | 1 << (n)
#define isSent(n)   ((sent >> (n)) & 1)
#define count(n)    n = (quorum(n) -> n : n + 1)

#ifdef LAST_TO_COME
#define heeds(w, n) (n > word(w) || n == CLOSED_0 && is(w, HOLDS))
#else
#define heeds(w, n) (n > word(w))
#endif
#if defined(NEW_LIFE) || defined(NO_EPOCH)
#define formerCommits true
#else
#define formerCommits !succeeded
#endif
#ifdef FORGETS_ORDERS
#define FIRST_WORD DROPS_0
#else
#define FIRST_WORD (inherited -> KEEPS_0 : DROPS_0)
#endif
#if defined(STRICT)
#define owed granted[0]
#elif defined(THIEF)
#define owed false
#elif defined(NEW_LIFE)
#define owed (granted[0] && (!succeeded || inherited))
#else
#define owed granted[0]
#endif

byte sent, yeses[2], signatures[2];
bool spent, granted[2], succeeded, inherited, grantedAgain;
hidden byte twice, occurs;

inline check() {
	twice = (owed || grantedAgain) && (granted[1] || quorum(signatures[1])) || granted[1] && quorum(signatures[0]); assert(!twice);
#ifdef REACH
	occurs = isSent(KEEPS_0) && granted[1] && signatures[0] == 2; assert(!occurs)
#endif
}

#define takes(w, n) (!is(w, GONE) && isSent(n) && heeds(w, n))
#define OPEN(w, d)  :: d_step { takes(w, opening(d)) -> count(yeses[d]); change(w, (opening(d) | HOLDS), WORD) }
#define NAME(w, n)  :: d_step { takes(w, n) -> change(w, n, WORD | (n == NAMES_1 && word(w) != OPEN_1 -> HOLDS : 0)) }
#define CLOSE(w, n) :: d_step { takes(w, n) -> change(w, n, WORD | HOLDS) }
/* A witness that has recorded a deed would say yes for it, so that yes is counted at once. */
#define SIGN(w, d) :: d_step { !is(w, GONE) && (!is(w, HOLDS) || names(word(w), d)) -> \
	yeses[d] = (word(w) < opening(d) && !quorum(yeses[d]) -> yeses[d] + 1 : yeses[d]); \
	count(signatures[d]); change(w, GONE, WORD | HOLDS); check() }
#ifdef ENDS_ON_RULING
#define RULING(w) :: d_step { is(w, HOLDS) && word(w) < KEEPS_0 -> change(w, 0, HOLDS) }
#else
#define RULING(w)
#endif
#define WITNESS(w) OPEN(w, 0) OPEN(w, 1) NAME(w, NAMES_0) NAME(w, KEEPS_0) NAME(w, NAMES_1) \
	CLOSE(w, CLOSED_0) CLOSE(w, DROPS_0) SIGN(w, 0) SIGN(w, 1) RULING(w)

active proctype accord() {
	send(OPEN_0);
#ifdef THIEF
	send(NAMES_0); send(CLOSED_0);
#endif
end:	do
	EACH_WITNESS
	:: d_step { formerCommits && !spent && quorum(yeses[0]) -> spent = true; granted[0] = true; send(NAMES_0); check() }
	:: d_step { formerCommits -> spent = true; granted[0] = false; send(CLOSED_0) }
#ifdef NEW_LIFE
	:: d_step { !succeeded -> succeeded = true; send(DROPS_0) }
	:: d_step { !succeeded && isSent(NAMES_0) -> succeeded = true; inherited = true; send(FIRST_WORD) }
	:: d_step { inherited -> inherited = false; grantedAgain = false; send(DROPS_0) }
#else
	:: d_step { !succeeded -> succeeded = true; inherited = granted[0]; send(FIRST_WORD) }
	:: d_step { inherited -> inherited = false; grantedAgain = false; granted[0] = false; send(DROPS_0) }
#endif
#ifdef OLD_TICKET
	:: d_step { inherited -> grantedAgain = true; check() }
#endif
	:: d_step { succeeded && !inherited -> send(OPEN_1) }
	:: d_step { isSent(OPEN_1) && quorum(yeses[1]) -> granted[1] = true; send(NAMES_1); check() }
	od
}
