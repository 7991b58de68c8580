/*
 * While a borrower's earmark stands, a lying lender gives nobody else what the borrower has granted (journal/earmarks.md).
 * Only ledger 42 begins earmarks, and grants on them. Later ones keep and release those. loans.pml has the present rule.
 *
 * The lender has two seconds, and signs four deeds: two rivals for each of the first two places in its chain. Each gives either
 * second, to the borrower or to another nation. The borrower is promised deeds 0 and 2. The lender pleads for any at any time.
 * QUORUM of the HONEST witnesses are enough, beside those that lie. Whatever was sent can arrive at any time, or never.
 * Two borrowers can't both have a quorum of yeses, as holds_place.pml shows.
 *
 *   HONEST=4 QUORUM=2  a limit: two witnesses of the six lie
 *   REACH              must fail: the borrower has granted on deed 2, and deed 0 to another nation counts through its earmark
 *
 * Each of these plants a mistake that must be found:
 *   PLEAS_PASS        an earmark bars no deed
 *   NO_RECORD         a yes doesn't say what the witness has recorded
 *   AFTER_UNCOUNTED   a yes may list a rival of an earlier promised deed that doesn't count yet
 *   PASSES_ANY        the borrower lets a deed pass that doesn't fit behind its own
 *   RELEASES_ON_COUNT it releases once its own deed counts, though an earlier one doesn't
 *   ENDS_ON_RECORD    a witness ends the earmark once it has recorded the promised deeds
 */
#ifndef HONEST
#define HONEST 5
#define QUORUM 3
#endif
#include "holds_witnesses.h"

#define SIGNED(d) (1 << (d))
#define STANDS    16
#define rival(d)  ((d) ^ 1)
#define counts(d) (those(SIGNED(d)) >= QUORUM)

bit second[4], toOther[4];
byte mine;  /* the promised deed that the borrower grants on */
byte yeses; /* that list nothing which it doesn't know */
bool granted, released;
hidden byte twice, occurs;

#define funded(d)   (d < 2 || counts(0) && second[0] != second[d] || counts(1) && second[1] != second[d])
#define takes(d)    (toOther[d] && second[d] == second[mine])
#define took(d)     (takes(d) && counts(d) && funded(d))
#ifdef PASSES_ANY
#define promised(d) (d == 0 || d == 2)
#else
#define promised(d) (d == 0 || d == 2 && second[0] != second[2])
#endif
#ifdef PLEAS_PASS
#define admits(w, d) true
#else
#define admits(w, d) (!is(w, STANDS) || !toOther[d] || promised(d))
#endif
#ifdef AFTER_UNCOUNTED
#define known(d) (promised(d) || d == 1 && mine == 2)
#else
#define known(d) (promised(d) || d == 1 && counts(0))
#endif
#ifdef NO_RECORD
#define clean(w) true
#else
#define clean(w) ((!is(w, SIGNED(1)) || known(1)) && (!is(w, SIGNED(2)) || known(2)) && !is(w, SIGNED(3)))
#endif
#ifdef RELEASES_ON_COUNT
#define credited counts(mine)
#else
#define credited (counts(0) && counts(mine))
#endif
#ifdef ENDS_ON_RECORD
#define ends(w) (released || is(w, SIGNED(0)) && is(w, SIGNED(mine)))
#else
#define ends(w) released
#endif

inline check() {
	twice = granted && (took(0) || took(1) || took(2) || took(3)); assert(!twice);
#ifdef REACH
	occurs = granted && mine == 2 && toOther[0] && counts(0) && those(STANDS) == HONEST; assert(!occurs)
#endif
}

#define SIGN(w, d) :: d_step { !is(w, SIGNED(d) | SIGNED(rival(d))) && !counts(d) && admits(w, d) -> change(w, SIGNED(d), 0); check() }
#define WITNESS(w) SIGN(w, 0) SIGN(w, 1) SIGN(w, 2) SIGN(w, 3) \
	:: d_step { !released && yeses < HONEST && !is(w, STANDS) && clean(w) && !ends(w) -> yeses++; change(w, STANDS, 0) } \
	:: d_step { is(w, STANDS) && ends(w) -> change(w, 0, STANDS) }
#define either(x) if :: x = 0 :: x = 1 fi

active proctype accord() {
	atomic {
		either(second[1]); either(second[2]); either(second[3]);
		either(toOther[0]); either(toOther[1]); either(toOther[2]); either(toOther[3]);
		if :: mine = 0 :: second[0] != second[2] -> mine = 2 fi
	}
end0:	!toOther[mine] && (takes(1) || takes(2) || takes(3));
end:	do
	EACH_WITNESS
	:: d_step { !released && !granted && yeses >= QUORUM -> granted = true; check() }
	:: d_step { !released -> released = true; yeses = 0; granted = granted && credited } /* an order that still awaits has ended */
	od
}
