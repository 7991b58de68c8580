/*
 * Earmarks, and a borrower that has a successor: a new leader, a new key or a new life (journal/earmarks.md).
 *
 * A lying lender promises the borrower a second, and pleads at any time for a deed that gives it to another nation.
 * The words of the borrower and its successor are numbered as witnesses order them. Any that was sent can arrive at any time, or
 * never. No release is committed, and a proposal to grant may commit at any time after it was made. One witness of the six lies.
 *
 *   NEW_LIFE  the successor's copy may lack the order, and the former life runs on
 *   THIEF     a thief of the old key sends any word. Only orders that the successor grants are owed anything
 *   STRICT    a limit: an order is owed as much if the new life lacks it, or a thief had the key when it was granted
 *   REACH     must fail: an order outlives its leader under an earmark, and the successor later grants under its own
 *
 * Each of these plants a mistake that must be found:
 *   NO_EPOCH       a deposed leader's proposal can commit after its successor's first word
 *   RELEASES_BLIND a leader releases while it doesn't know what became of its proposal
 *   FORGETS_ORDERS the successor's first word releases the earmarks of orders that are still open
 *   LAST_TO_COME   a witness goes by the word that came last, or by an old key's with a higher number
 *   OLD_YESES      the successor grants on yeses from before its epoch
 *   ENDS_ON_RULING a witness ends the earmarks of a revoked nation, which may be cut off
 */
#define HONEST 5
#include "holds_witnesses.h"

#define OPENS   1
#define CLOSES  2
#define KEEPS   3 /* from here on they are the successor's */
#define DROPS   4
#define REOPENS 5

#define WORD   7 /* the newest that a witness has */
#define STANDS 8
#define SIGNED 16
#define word(w)   (witness[w] & WORD)
#define quorum(n) (n + 1 >= 4)
#define send(n)   sent = sent | 1 << (n)
#define isSent(n) ((sent >> (n)) & 1)

#ifdef LAST_TO_COME
#define heeds(w, n) (n > word(w) || n == CLOSES && is(w, STANDS))
#else
#define heeds(w, n) (n > word(w))
#endif
#if defined(NEW_LIFE) || defined(NO_EPOCH)
#define formerCommits true
#else
#define formerCommits !succeeded
#endif
#ifdef RELEASES_BLIND
#define mayRelease !granted[0]
#else
#define mayRelease (!granted[0] && !proposed)
#endif
#ifdef FORGETS_ORDERS
#define FIRST_WORD DROPS
#else
#define FIRST_WORD (inherited -> KEEPS : DROPS)
#endif
#ifdef OLD_YESES
#define successorMayGrant (succeeded && (quorum(yeses[0]) || quorum(yeses[1])))
#else
#define successorMayGrant quorum(yeses[1])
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

byte sent, yeses[2];
bool proposed, closed, granted[2], succeeded, inherited;
hidden byte twice, occurs;

inline check() {
	twice = (owed || granted[1]) && quorum(those(SIGNED)); assert(!twice);
#ifdef REACH
	occurs = isSent(KEEPS) && granted[1] && those(SIGNED) == 2; assert(!occurs)
#endif
}

#define takes(w, n)   (!is(w, SIGNED) && isSent(n) && heeds(w, n))
#define OPEN(w, n, y) :: d_step { takes(w, n) && yeses[y] < HONEST -> yeses[y]++; change(w, (n | STANDS), WORD) }
#define CLOSE(w, n)   :: d_step { takes(w, n) -> change(w, n, WORD | STANDS) }
#ifdef ENDS_ON_RULING
#define RULING(w) :: d_step { is(w, STANDS) && word(w) < KEEPS -> change(w, 0, STANDS) }
#else
#define RULING(w)
#endif
#define WITNESS(w) OPEN(w, OPENS, 0) OPEN(w, REOPENS, 1) CLOSE(w, CLOSES) CLOSE(w, DROPS) RULING(w) \
	:: d_step { takes(w, KEEPS) -> change(w, KEEPS, WORD) } \
	:: d_step { !is(w, SIGNED | STANDS) -> change(w, SIGNED, WORD); check() }

active proctype accord() {
	send(OPENS);
#ifdef THIEF
	send(CLOSES);
#endif
end:	do
	EACH_WITNESS
	:: d_step { !closed && !proposed && quorum(yeses[0]) -> proposed = true }
	:: d_step { proposed -> proposed = false; granted[0] = granted[0] || formerCommits; check() }
	:: d_step { granted[0] -> granted[0] = false } /* the order ends */
	:: d_step { mayRelease -> closed = true; send(CLOSES) }
	:: d_step { !succeeded -> succeeded = true; inherited = granted[0]; send(FIRST_WORD) }
#ifdef NEW_LIFE
	:: d_step { !succeeded -> succeeded = true; send(DROPS) }
	:: d_step { inherited -> inherited = false; send(DROPS) }
#else
	:: d_step { inherited && !granted[0] -> inherited = false; send(DROPS) }
#endif
	:: d_step { succeeded && !inherited -> send(REOPENS) }
	:: d_step { successorMayGrant -> granted[1] = true; check() }
	od
}
