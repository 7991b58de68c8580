/*
 * A hold on the next places in a lender's chain for one slot, whatever is given there (journal/holds.md).
 *
 * While a witness keeps such a hold, it records only the deeds that the holder names. So a provisional deed has no rival that
 * counts or is provisional, and all of them lie in one chain. countersign.pml and witnesses.pml show that one chain is enough.
 * Rivalry is between pairs, so here a lying lender signs just two rivals. One witness of the six lies, and FORGETS of the others
 * may lose their records. One borrower has tickets 0 and 1, which may be open together, and another has ticket 2.
 * Whatever was sent can arrive at any time, again, or never. A witness may decline to record any deed, as after a ruling.
 *
 *   HONEST=4  a limit: two witnesses lie
 *   REACH=1   must fail: a deed is provisional under two tickets and has no countersignature, while its rival has two
 *   REACH=2   must fail: a provisional deed counts in spite of its rival, and its holds have ended with no release
 *
 * Each of these plants a mistake that must be found:
 *   PLEAS_PASS      a hold doesn't bar a plea, such as one for another deed to the holder
 *   TWO_HOLDERS     a hold doesn't bar another borrower's
 *   NO_RECORD       a yes doesn't say what the witness has recorded
 *   OLD_WORD        a word counts under a ticket that was drawn after it
 *   ENDS_UNRECORDED a word ends the hold even if its deed is not recorded
 *   KEEPS_TICKETS   giving up a deed releases only the tickets that were used
 */
#ifndef HONEST
#define HONEST 5
#endif
#ifndef FORGETS
#define FORGETS 0
#endif
#ifndef REACH
#define REACH 0
#endif
#include "holds_witnesses.h"

#define HOLDS(t)    (1 << (t))
#define SIGNED(d)   (8 << (d))
#define FORGOT      32
#define ANY_HOLD    7
#define ticketsOf(b) (b == 0 -> 3 : 4)
#define owner(t)    (t / 2)
#define quorum(n)   (n + 6 - HONEST >= 4)
#define holds(w)    (witness[w] & ANY_HOLD)
#define has(set, t) (((set) >> (t)) & 1)

/* Each ticket will be answered with deed 0 or 1. Only the yeses that show no rival of that deed are counted. */
bit deed[3];
byte yeses[3];
byte drawn, used, released, signatures[2];
byte provisional[2]; /* by borrower: its deed, plus one */
byte word[4];        /* by borrower and deed: the tickets that were drawn when the borrower last named that deed */
hidden byte twice, occurs;

#ifdef PLEAS_PASS
#define admits(w, d) true
#elif defined(OLD_WORD)
#define admits(w, d) (!holds(w) || word[d] && is(w, ticketsOf(0)) || word[2 + d] && is(w, ticketsOf(1)))
#else
#define admits(w, d) (!(holds(w) & ~(word[d] | word[2 + d])))
#endif
#ifdef TWO_HOLDERS
#define vacant(w, t) true
#else
#define vacant(w, t) !is(w, ticketsOf(1 - owner(t)))
#endif
#ifdef NO_RECORD
#define clean(w, t) true
#else
#define clean(w, t) !is(w, SIGNED(1 - deed[t]))
#endif
#ifdef ENDS_UNRECORDED
#define ends(w, t) has(released | used, t)
#else
#define ends(w, t) (has(released, t) || has(used, t) && is(w, SIGNED(deed[t])))
#endif
#ifdef KEEPS_TICKETS
#define givenUp used
#else
#define givenUp drawn
#endif
#define stands(d) (provisional[0] == d + 1 || provisional[1] == d + 1 || quorum(signatures[d]))

inline check() {
	twice = stands(0) && stands(1); assert(!twice);
	occurs = REACH == 1 && used == 3 && !released && signatures[deed[0]] == 0 && signatures[1 - deed[0]] == 2 ||
		REACH == 2 && used == 1 && !released && quorum(signatures[deed[0]]) && those(ANY_HOLD) == 0 && signatures[1 - deed[0]] == 2;
	assert(!occurs)
}

#define open(t) has(drawn & ~used & ~released, t)
#define HOLD(w, t) \
	:: d_step { open(t) && !is(w, HOLDS(t) | FORGOT) && vacant(w, t) && clean(w, t) -> yeses[t]++; change(w, HOLDS(t), 0) } \
	:: d_step { is(w, HOLDS(t)) && ends(w, t) -> change(w, 0, HOLDS(t)); check() }
#define SIGN(w, d) \
	:: d_step { !is(w, SIGNED(0) | SIGNED(1) | FORGOT) && admits(w, d) -> signatures[d]++; change(w, SIGNED(d), 0); check() }
#define WITNESS(w) HOLD(w, 0) HOLD(w, 1) HOLD(w, 2) SIGN(w, 0) SIGN(w, 1) \
	:: d_step { !is(w, FORGOT) && those(FORGOT) < FORGETS -> change(w, FORGOT, (FORGOT - 1)) }
#define DRAW(t, d) :: d_step { !has(drawn, t) && (t != 1 || has(drawn, 0)) && (t != 0 || d == 0) -> drawn = drawn | 1 << t; deed[t] = d }
#define TICKET(t) DRAW(t, 0) DRAW(t, 1) \
	:: d_step { open(t) && quorum(yeses[t]) && provisional[owner(t)] != 2 - deed[t] -> \
		used = used | 1 << t; yeses[t] = 0; provisional[owner(t)] = deed[t] + 1; check() } \
	:: d_step { open(t) -> released = released | 1 << t; yeses[t] = 0 }
#define BORROWER(b) \
	:: d_step { provisional[b] -> word[2 * b + provisional[b] - 1] = drawn & ticketsOf(b) } \
	:: d_step { provisional[b] -> provisional[b] = 0; released = released | givenUp & ticketsOf(b) }

active proctype accord() {
end:	do
	EACH_WITNESS TICKET(0) TICKET(1) TICKET(2) BORROWER(0) BORROWER(1)
	od
}
