/*
 * Several provisional deeds in one chain, and deeds that fall (journal/holds-on-quota.md).
 *
 * A lying lender writes three deeds in one slot, with any spans. Each moves one of two seconds or, with BUDGET, some
 * of a budget of 2. The borrower may take deeds 0 and 1 as provisional, each under a hold of its own, and has orders on
 * all that its book gives it. Deed 2, or deeds 1 and 2, may go to another nation instead.
 *
 * Only the HONEST witnesses are here, and a quorum needs most of them. So 5 stands for four of six with one liar.
 * A release reaches them all at once, and nothing gets more than a quorum. That is the lender's best case.
 *
 *   REACH=1  must fail: the borrower has two provisional deeds, and one deed that counts fells both
 *   REACH=2  must fail: it has two, and the first is credited while the second stands
 *
 * Each of these plants a mistake that must be found:
 *   HEAD_BY_AFTER     a head is compared with the deed's predecessor, though that may be provisional
 *   RELEASES_ON_COUNT a ticket is released once its deed has a quorum, though the deed is not credited
 *   FALLS_ALONE       only a deed with a rival that counts falls, and those after it stay
 *   KEEPS_ORDERS      the orders on a fallen deed stay
 */
#ifndef HONEST
#define HONEST 3
#endif
#ifndef REACH
#define REACH 0
#endif
#ifdef BUDGET
#define UNITS 1
#define SHARE 2
#else
#define UNITS 2
#define SHARE 1
#endif
#include "holds_witnesses.h"

#define SIGNED(d) (1 << (d))
#define HOLDS(d)  (8 << (d))
#define most(flag) (2 * those(flag) > HONEST)

#define has(set, d)     (((set) >> (d)) & 1)
#define rivals(x, y)    (x != y && after[x] < number[y] && after[y] < number[x])
#define rivalIn(set, d) (has(set, 0) && rivals(0, d) || has(set, 1) && rivals(1, d) || has(set, 2) && rivals(2, d))
#define part(set, d, u) (has(set, d) && unit[d] == u -> amount[d] : 0)
#define sum(set, u)     (part(set, 0, u) + part(set, 1, u) + part(set, 2, u))
#define fits(d)         (after[d] == last && sum(applied, unit[d]) + amount[d] <= SHARE)
#define follows(d)      (after[d] == 0 || after[d] == number[0] || after[d] == number[1] || after[d] == number[2])
#define bars(w, h, d)   (is(w, HOLDS(h)) && has(others, d) && unit[h] == unit[d])

byte after[3], number[3], unit[3], amount[3];
byte head[2];                              /* the highest in a hold's yeses */
byte others, known, provisional, released; /* sets of deeds; the borrower has the countersignatures of those known */
byte granted;                              /* the deeds on which it has orders */
hidden byte applied, last, credited, lastCredited, before, pass, e, twice, occurs;

/* Applies those of some deeds that continue the chain. */
inline extend(set) {
	for (pass : 1 .. 3) {
		for (e : 0 .. 2) {
			if
			:: has(set, e) && fits(e) -> applied = applied | 1 << e; last = number[e]
			:: else
			fi
		}
	}
}

/* The borrower's book: first the deeds that count, and then the provisional ones. */
inline book() {
	applied = 0; last = 0; extend(known);
	credited = applied; lastCredited = last; extend(provisional)
}

/* A provisional deed that no longer continues the chain falls, and its orders expire. */
inline rejudge() {
	book();
#ifdef FALLS_ALONE
	for (e : 0 .. 1) { applied = applied | (has(provisional, e) && !rivalIn(known, e)) << e }
#endif
	provisional = provisional & applied & ~credited;
#ifdef KEEPS_ORDERS
	applied = applied | granted;
#endif
	granted = applied & ~others
}

inline check() {
	before = most(SIGNED(0)) | most(SIGNED(1)) << 1 | most(SIGNED(2)) << 2;
	applied = 0; last = 0; extend(before);
	applied = granted | applied & others;
	twice = sum(applied, 0) > SHARE || sum(applied, 1) > SHARE; assert(!twice)
}

inline sayYes(w, d) {
	for (e : 1 .. 2) { head[d] = (has(others & witness[w], e) && number[e] > head[d] -> number[e] : head[d]) }
	change(w, HOLDS(d), 0)
}

inline take(d) {
	book();
#ifdef HEAD_BY_AFTER
	lastCredited = after[d];
#endif
	if
	:: fits(d) && head[d] <= lastCredited -> provisional = provisional | 1 << d; rejudge(); check()
	:: else
	fi
}

inline hear(d) {
	before = provisional; known = known | 1 << d; rejudge();
	occurs = before == 3 && (REACH == 1 && !(granted & 3) || REACH == 2 && provisional && (granted & 3) == 3); assert(!occurs);
	check()
}

/* The borrower may give up a provisional deed at any time. The commit that releases its ticket drops it. */
inline release(d) {
	released = released | 1 << d; head[d] = 0;
	for (e : 0 .. HONEST - 1) { witness[e] = witness[e] & ~HOLDS(d) }
	change(0, 0, 0);
#ifdef RELEASES_ON_COUNT
	provisional = provisional & (known | ~(1 << d));
#else
	provisional = provisional & ~(1 << d);
#endif
	book(); provisional = provisional & applied; rejudge()
}

#define SIGN(w, d) :: d_step { !most(SIGNED(d)) && !is(w, SIGNED(d)) && !rivalIn(witness[w], d) && \
	!bars(w, 0, d) && !bars(w, 1, d) -> change(w, SIGNED(d), 0); if :: most(SIGNED(d)) -> check() :: else fi }
#define YES(w, d) :: d_step { !has(others | released, d) && !most(HOLDS(d)) && !is(w, HOLDS(d)) -> sayYes(w, d) }
#define WITNESS(w) SIGN(w, 0) SIGN(w, 1) SIGN(w, 2) YES(w, 0) YES(w, 1)
#define HEAR(d) :: d_step { most(SIGNED(d)) && !has(known, d) -> hear(d) }
#define TICKET(d) \
	:: d_step { most(HOLDS(d)) && !has(granted, d) -> take(d) } \
	:: d_step { most(HOLDS(d)) -> release(d) }

active proctype accord() {
	byte d, pick;
	atomic {
		for (d : 0 .. 2) {
			select (pick : 0 .. 2); after[d] = pick;
			select (pick : after[d] + 1 .. 3); number[d] = pick;
			select (pick : 1 .. (d == 0 -> 1 : UNITS)); unit[d] = pick - 1;
			select (pick : 1 .. SHARE); amount[d] = pick
		}
		if :: others = 0 :: others = 4 :: others = 6 fi;
		pick = 0
	}
	/* A deed that follows none is of no use to the lender, and two to one receiver need be tried in only one order. */
endUseless:
	follows(0) && follows(1) && follows(2) && (others == 6 -> number[1] <= number[2] : number[0] <= number[1]);
end:	do
	EACH_WITNESS HEAR(0) HEAR(1) HEAR(2) TICKET(0) TICKET(1)
	od
}
