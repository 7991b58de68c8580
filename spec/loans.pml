/*
 * A borrower grants only on a deed that counts, and no third nation can hold a deed up.
 *
 * The lender has debited one second, and promises the deed to the borrower. If it lies, it also pleads for a rival that gives the second
 * to another nation. QUORUM of the HONEST witnesses are enough, beside one that lies. Whatever was sent can arrive at any
 * time, or never: so every state is one in which a cut may begin. A third nation asks for an earmark, and may then fall silent for good.
 *
 *   LIAR   the lender lies
 *   VOTES  a limit: a witness may vote to revoke the lender before the plea comes, and then signs nothing
 *
 * Each of these plants a mistake that must be found:
 *   ON_PROMISE      the borrower grants on the lender's promise
 *   EARMARKS        a witness begins the third nation's earmark
 *   VOID_ON_REFUSAL the lender takes the deed back once so many witnesses have refused it that the rest are no quorum
 */
#define HONEST 5
#define QUORUM 3
#include "holds_witnesses.h"

#define DEED    1
#define RIVAL   2
#define EARMARK 4
#define REFUSES 8
#define counts(d) (those(d) >= QUORUM)

#ifndef LIAR
#define LIAR false
#endif
#ifndef VOTES
#define VOTES false
#endif
#ifndef ON_PROMISE
#define ON_PROMISE false
#endif
#ifndef EARMARKS
#define EARMARKS false
#endif
#ifndef VOID_ON_REFUSAL
#define VOID_ON_REFUSAL false
#endif

bool credited, granted, refunded;
hidden byte twice, backed, settled;

inline check() {
	backed = !granted || credited; assert(backed);
	twice = granted && (counts(RIVAL) || refunded); assert(!twice)
}

#define WITNESS(w) \
	:: d_step { !is(w, DEED | RIVAL | EARMARK | REFUSES) -> change(w, DEED, 0); check() } \
	:: d_step { LIAR && !is(w, DEED | RIVAL | EARMARK | REFUSES) -> change(w, RIVAL, 0); check() } \
	:: d_step { EARMARKS && !is(w, EARMARK) -> change(w, EARMARK, 0) } \
	:: d_step { VOTES && !is(w, DEED | REFUSES) -> change(w, REFUSES, 0) }

active proctype accord() {
	do
	EACH_WITNESS
	:: d_step { !credited && counts(DEED) -> credited = true }
	:: d_step { !granted && (credited || ON_PROMISE) -> granted = true; check() }
	/* The lying witness refuses too, and signs all the same. */
	:: d_step { VOID_ON_REFUSAL && !refunded && those(REFUSES) >= HONEST - QUORUM -> refunded = true; check() }
	:: else -> break /* all that was sent has arrived */
	od;
	atomic { settled = granted || LIAR; assert(settled) }
}
