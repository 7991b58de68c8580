/*
 * The waits for earmarks form no circle (journal/earmarks.md).
 *
 * Two honest borrowers each ask an honest lender for a deed in one slot. The lender has three witnesses, of which two are a quorum,
 * and stops pleading for a deed that has one. A borrower grants on all three yeses, or does not grant at all, as when its order also
 * waits for another lender. Before the calm the lender may decline, and a borrower may give up an earmark on which it has not
 * granted. After it no timer runs, and every deed must count and every earmark end.
 *
 *   CUT    the second borrower is also the last witness, and is cut off for good. The first one's order must still get its deed
 *   REACH  must fail: a borrower has granted behind the other's deed, and no witness has recorded either
 *
 * Each of these plants a mistake that must be found:
 *   PASSES_WITH_GRANT a borrower lets the deed before its own pass only once it has granted
 *   LATE_ANSWER       the lender answers only once the deed counts
 *   BARE_QUORUM       a quorum of yeses is enough
 */
#ifdef BARE_QUORUM
#define NEEDED 2
#else
#define NEEDED 3
#endif

#define OPEN   1
#define PASSES 2
#define CLOSED 3
#define WORD     3 /* the newest of those that a witness has */
#define STANDS   4
#define RECORDED 8

#define at(b, w)       witness[(b) * 3 + (w)]
#define is(b, w, flag) ((at(b, w) & flag) != 0)
#define word(b, w)     (at(b, w) & WORD)
#define counts(b)      (signatures[b] >= 2)
#define credited(b)    (counts(b) && (number[b] == 1 || counts(1 - b)))
#define acts(b)        (!cut || b == 0)
#define hears(w)       (!cut || w < 2)
#define done(b)        ((number[b] == 0 || counts(b)) && !is(b, 0, STANDS) && !is(b, 1, STANDS) && !is(b, 2, STANDS))

#ifdef LATE_ANSWER
#define answered(b) (decided[b] && (number[b] == 0 || credited(b)))
#else
#define answered(b) decided[b]
#endif
#ifdef PASSES_WITH_GRANT
#define passes(b) granted[b]
#else
#define passes(b) answered(b)
#endif

byte witness[6], stage[2], number[2], yeses[2], signatures[2];
bool decided[2], granted[2], calm, cut;
hidden byte settled, occurs;

#define WITNESS(b, w) \
	:: d_step { hears(w) && stage[b] > 0 && word(b, w) == 0 && !is(1 - b, w, STANDS) -> at(b, w) = at(b, w) | OPEN | STANDS; yeses[b]++ } \
	:: d_step { hears(w) && stage[b] > 0 && word(b, w) == 0 && is(1 - b, w, STANDS) -> at(b, w) = at(b, w) | OPEN } \
	:: d_step { hears(w) && acts(b) && stage[b] == PASSES && word(b, w) < PASSES -> \
		at(b, w) = at(b, w) & ~WORD | PASSES | (is(1 - b, w, STANDS) -> 0 : STANDS) } \
	:: d_step { hears(w) && acts(b) && stage[b] == CLOSED && word(b, w) < CLOSED -> at(b, w) = at(b, w) & ~STANDS | CLOSED } \
	:: d_step { hears(w) && number[b] > 0 && !counts(b) && !is(b, w, RECORDED) && (!is(1 - b, w, STANDS) || word(1 - b, w) == PASSES) -> \
		at(b, w) = at(b, w) | RECORDED; signatures[b]++ }
#define BORROWER(b) WITNESS(b, 0) WITNESS(b, 1) WITNESS(b, 2) \
	:: d_step { acts(b) && stage[b] == 0 -> stage[b] = OPEN } \
	:: d_step { stage[b] > 0 && !decided[b] -> decided[b] = true; number[b] = 1 + (number[1 - b] > 0) } \
	:: d_step { !calm && stage[b] > 0 && !decided[b] -> decided[b] = true } \
	:: d_step { acts(b) && stage[b] == OPEN && number[b] == 2 && passes(b) -> stage[b] = PASSES } \
	:: d_step { acts(b) && stage[b] != CLOSED && !granted[b] && answered(b) && number[b] > 0 && yeses[b] >= NEEDED -> granted[b] = true } \
	:: d_step { acts(b) && stage[b] > 0 && stage[b] != CLOSED && (credited(b) || decided[b] && number[b] == 0 || !calm && !granted[b]) -> \
		stage[b] = CLOSED }

active proctype accord() {
	do
	BORROWER(0) BORROWER(1)
#ifdef CUT
	:: d_step { !calm -> calm = true; cut = true }
#else
	:: d_step { !calm -> calm = true;
#ifdef REACH
		occurs = granted[0] && number[0] == 2 && signatures[0] + signatures[1] == 0; assert(!occurs)
#endif
	}
#endif
	:: timeout -> break
	od;
	atomic { settled = (cut -> !granted[0] || credited(0) : done(0) && done(1)); assert(settled) }
}
