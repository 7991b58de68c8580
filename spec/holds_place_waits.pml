/*
 * The waits for holds on a place form no circle (journal/holds-review.md).
 *
 * Two honest borrowers each have an order that needs a deed in one slot from each of LENDERS honest lenders. A lender has
 * WITNESSES, more than half of them are a quorum, and it stops pleading for a deed that has one. A borrower needs every yes, which
 * among three witnesses is one more than a quorum. Before the calm a lender may decline, and a ticket may be released for no reason,
 * as by a new leader. After it no timer runs, and every deed must count and every hold end.
 *
 *   CUT    the second borrower is also the last witness, and is cut off for good. A deed that the first has named must still credit it
 *   REACH  must fail: a borrower has named its own deed and the other's before it, and no witness has recorded either
 *
 * Each of these plants a mistake that must be found:
 *   NAMES_WITH_GRANT a borrower names a deed only in the commit that grants the order
 *   LATE_ANSWER      the lender answers only once the deed counts, as control/lender.go does
 *   NO_LAST_WORD     a hold that was used ends only when its deeds are recorded
 *   BARE_QUORUM      a quorum of yeses is enough
 */
#ifndef LENDERS
#define LENDERS 1
#endif
#ifndef WITNESSES
#define WITNESSES 3
#endif
#define QUORUM (WITNESSES / 2 + 1)
#ifdef BARE_QUORUM
#define NEEDED QUORUM
#else
#define NEEDED WITNESSES
#endif

/* A ticket is x. The other borrower's at the same lender is x ^ 1, and the same borrower's at the other lender is x ^ 2. */
#define OPEN   1
#define NAMED  2
#define CLOSED 3
#define WORD     3 /* the newest of those that a witness has */
#define HELD     4
#define RECORDED 8

#define at(x, w)        witness[(x) * WITNESSES + (w) % WITNESSES]
#define is(x, w, flag)  (w < WITNESSES && (at(x, w) & flag) != 0)
#define word(x, w)      (at(x, w) & WORD)
#define counts(x)       (signatures[x] >= QUORUM)
#define credited(x)     (counts(x) && (number[x] == 1 || counts((x) ^ 1)))
#define admits(y, w, x) (!is(y, w, HELD) || word(y, w) == NAMED && (x == y || namesBoth[y]))
#define fulfilled(x, w) (word(x, w) == NAMED && is(x, w, RECORDED) && (!namesBoth[x] || is((x) ^ 1, w, RECORDED)))
#define held(x)         (is(x, 0, HELD) || is(x, 1, HELD) || is(x, 2, HELD))
#define nameable(x)     (stage[x] == OPEN && answered(x) && number[x] > 0 && yeses[x] >= NEEDED)
#define hopeless(x)     (number[x] == 0 || noes[x] > WITNESSES - NEEDED || cut && yeses[x] < NEEDED)
#define acts(x)         (!cut || x % 2 == 0)
#define hears(w)        (!cut || w < WITNESSES - 1)
#define done(x)         (x >= 2 * LENDERS || (number[x] == 0 || counts(x)) && !held((x) % (2 * LENDERS)))

#ifdef LATE_ANSWER
#define answered(x) (decided[x] && (number[x] == 0 || counts(x)))
#else
#define answered(x) decided[x]
#endif
#ifdef NAMES_WITH_GRANT
#define inTime(x) (credited(x ^ 2) || nameable(x ^ 2) || stage[x ^ 2] == NAMED || decided[x ^ 2] && number[x ^ 2] == 0)
#else
#define inTime(x) true
#endif
#ifdef NO_LAST_WORD
#define closes(x) false
#else
#define closes(x) credited(x)
#endif

byte witness[2 * LENDERS * WITNESSES], stage[4], number[4], yeses[4], noes[4], signatures[4];
bool decided[4], namesBoth[4], calm, cut;
hidden byte settled, occurs;

#define endIfFulfilled(x, w) at(x, w) = (fulfilled(x, w) -> at(x, w) & ~HELD : at(x, w))
#define moveTo(x, next)      stage[x] = next; yeses[x] = 0; noes[x] = 0

#define WITNESS(x, w) \
	:: d_step { hears(w) && stage[x] > 0 && word(x, w) == 0 && !is(x ^ 1, w, HELD) -> \
		at(x, w) = at(x, w) | OPEN | HELD; yeses[x] = yeses[x] + (stage[x] == OPEN) } \
	:: d_step { hears(w) && stage[x] > 0 && word(x, w) == 0 && is(x ^ 1, w, HELD) -> \
		at(x, w) = at(x, w) | CLOSED; noes[x] = noes[x] + (stage[x] == OPEN) } \
	:: d_step { hears(w) && acts(x) && stage[x] > OPEN && word(x, w) < stage[x] -> \
		at(x, w) = at(x, w) & ~WORD & ~(stage[x] == CLOSED -> HELD : 0) | stage[x]; endIfFulfilled(x, w) } \
	:: d_step { hears(w) && number[x] > 0 && !counts(x) && !is(x, w, RECORDED) && admits(x, w, x) && admits((x ^ 1), w, x) -> \
		at(x, w) = at(x, w) | RECORDED; signatures[x]++; endIfFulfilled(x, w); endIfFulfilled((x ^ 1), w) }
#if WITNESSES == 1
#define WITNESSES_OF(x) WITNESS(x, 0)
#elif WITNESSES == 2
#define WITNESSES_OF(x) WITNESS(x, 0) WITNESS(x, 1)
#else
#define WITNESSES_OF(x) WITNESS(x, 0) WITNESS(x, 1) WITNESS(x, 2)
#endif
#define TICKET(x) WITNESSES_OF(x) \
	:: d_step { acts(x) && stage[x] == 0 -> stage[x] = OPEN } \
	:: d_step { stage[x] > 0 && !decided[x] -> decided[x] = true; number[x] = 1 + (number[x ^ 1] > 0) } \
	:: d_step { !calm && stage[x] > 0 && !decided[x] -> decided[x] = true } \
	:: d_step { acts(x) && nameable(x) && inTime(x) -> moveTo(x, NAMED); namesBoth[x] = number[x] == 2 && !counts(x ^ 1) } \
	:: d_step { acts(x) && stage[x] == OPEN && (!calm || answered(x) && hopeless(x)) -> moveTo(x, CLOSED) } \
	:: d_step { acts(x) && stage[x] == NAMED && closes(x) -> moveTo(x, CLOSED) }

active proctype accord() {
	do
	TICKET(0) TICKET(1)
#if LENDERS == 2
	TICKET(2) TICKET(3)
#endif
#ifdef CUT
	:: d_step { !calm -> calm = true; cut = true }
#else
	:: d_step { !calm -> calm = true;
#ifdef REACH
		occurs = stage[0] == NAMED && namesBoth[0] && signatures[0] + signatures[1] == 0; assert(!occurs)
#endif
	}
#endif
	:: timeout -> break
	od;
	atomic { settled = (cut -> stage[0] != NAMED : done(0) && done(1) && done(2) && done(3)); assert(settled) }
}
