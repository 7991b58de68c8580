/*
 * Holds and direct delivery, with quota that is lent on or comes back (journal/holds-on-quota.md).
 *
 * Three nations share one second, which the charter deals to nation 0. Any may hold it at any other, again and again.
 * Anyone may get a deed's countersignatures before its giver does. A nation grants whenever its book gives it the second.
 * A giver's witnesses act as one here; the other models of holds have real quorums.
 *
 *   LIAR=n   signs any deed of its own
 *   REACH=1  must fail: a nation has a deed that gives the second back, before it has published the loan
 *   REACH=2  must fail: a nation has a provisional deed that rests on all the other deeds
 *
 * Each of these plants a mistake that must be found:
 *   SETS_ASIDE    a deed that rests on an unpublished one of the nation's own is refused for good
 *   TAKES_AT_ONCE or enters the book at once
 *   NOT_ITS_OWN   a giver takes its own deed's countersignatures only from the witnesses
 *   LENDS_ON      a nation lends what it has by a provisional deed
 *   UNFUNDED      a provisional deed need only continue its giver's chain
 */
#define N 3
#ifndef DEEDS
#define DEEDS 3 /* at most */
#endif
#ifndef LIAR
#define LIAR N
#endif
#ifndef REACH
#define REACH 0
#endif
#define NONE 7
#define me   _pid

#define has(set, d) (((set) >> (d)) & 1)
#define name(d)     (giver[d] * 4 + number[d]) /* deeds name each other by number */
#define follows(d)  (after[d] == last[giver[d]])
#define fits(d)     (follows(d) && giver[d] == holder && funder[d] == via)
#ifdef UNFUNDED
#define stands(d) follows(d)
#else
#define stands(d) fits(d)
#endif
#ifdef LENDS_ON
#define mayTake (own[me] == 0) /* or it would take again the deed that it has lent on, which is another mistake */
#else
#define mayTake true
#endif

byte giver[DEEDS], receiver[DEEDS], after[DEEDS], number[DEEDS], funder[DEEDS], written, counted;
byte own[N], proven[N], refused[N]; /* sets of deeds. A nation has the countersignatures of those proven, and publishes its own */
byte heldAt[N] = NONE, head[N], provisional[N] = NONE;

/* Scratch, which only means something within one step. */
hidden byte last[N], holder, via, applied, inBook, outside, d, k, n, x, able, holders, runs, whole, occurs;

inline judge(set) {
	holder = 0; via = 0; applied = 0; last[0] = 0; last[1] = 0; last[2] = 0; d = 0;
	do
	:: d == written -> break
	:: d < written && has(set, d) && fits(d) ->
		holder = receiver[d]; via = name(d); last[giver[d]] = number[d]; applied = applied | 1 << d; d = 0
	:: else -> d++
	od;
	skip
}

/* A deed that rests on one of the keeper's own waits outside the book until that is published. */
inline book(keeper, known) {
	outside = 0;
#ifndef TAKES_AT_ONCE
	for (d : 0 .. written - 1) {
		able = funder[d] == 0 || funder[d] / 4 != keeper;
		for (k : 0 .. written - 1) { able = able || name(k) == funder[d] && has(known, k) }
		outside = outside | (!able && has(known, d)) << d
	}
#endif
	inBook = (known | own[keeper]) & ~outside & ~refused[keeper];
	judge(inBook)
}

inline write(from, to, itsAfter, itsNumber, itsFunder) {
	giver[written] = from; receiver[written] = to; after[written] = itsAfter; number[written] = itsNumber; funder[written] = itsFunder;
	own[from] = own[from] | 1 << written; written++
}

inline give(to) {
	book(me, proven[me]);
#ifdef LENDS_ON
	inBook = inBook | 1 << provisional[me]; judge(inBook);
#endif
	if
	:: holder == me -> write(me, to, last[me], last[me] + 1, via); provisional[me] = NONE
	:: else
	fi
}

inline hold(lender) {
	heldAt[me] = lender;
	for (d : 0 .. written - 1) {
		head[me] = (has(counted & own[lender], d) && receiver[d] != me && number[d] > head[me] -> number[d] : head[me])
	}
	skip
}

inline countersign(y) {
	able = true;
	for (n : 0 .. N - 1) { able = able && (heldAt[n] != giver[y] || n == receiver[y]) }
	for (d : 0 .. written - 1) { able = able && !(has(counted & own[giver[y]], d) && after[d] < number[y] && after[y] < number[d]) }
	counted = counted | able << y
}

/* A provisional deed ends as it is credited, or falls. */
inline hear(y) {
	proven[me] = proven[me] | 1 << y; book(me, proven[me]);
	occurs = REACH == 1 && has(outside, y) && receiver[y] == me; assert(!occurs);
#ifdef SETS_ASIDE
	refused[me] = refused[me] | outside;
#endif
	provisional[me] = (provisional[me] != NONE && stands(provisional[me]) -> provisional[me] : NONE)
}

inline take(y) {
	book(me, proven[me]);
	provisional[me] = (stands(y) && head[me] <= last[giver[y]] -> y : NONE);
	occurs = REACH == 2 && provisional[me] == DEEDS - 1; assert(!occurs)
}

inline check() {
	holders = 0; runs = true; whole = true;
	for (n : 0 .. N - 1) {
		book(n, proven[n]);
		holders = holders + (n != LIAR && (holder == n || provisional[n] != NONE));
		if
		:: n != LIAR && holder == n -> x = via; judge(proven[n]); runs = runs && holder == n && via == x
		:: else
		fi
	}
	for (x : 0 .. written - 1) {
		if
		:: has(proven[giver[x]], x) && receiver[x] != LIAR ->
			n = proven[giver[x]];
#ifdef NOT_ITS_OWN
			n = n & ~own[receiver[x]];
#endif
			n = n | proven[receiver[x]]; book(receiver[x], n); whole = whole && has(applied, x)
		:: else
		fi
	}
	assert(holders <= 1);
	assert(runs); /* a nation can prove on board whatever it may seal */
	assert(whole) /* an honest nation's published deed credits its receiver, with no help but what that fetches from the giver */
}

#define WITH(partner) \
	:: d_step { written < DEEDS -> give(partner) } \
	:: d_step { heldAt[me] == NONE && heldAt[N - me - partner] != partner -> hold(partner) }
#define ABOUT(y) \
	:: d_step { has(counted & ~proven[me], y) -> hear(y) } \
	:: d_step { y < written && receiver[y] == me && giver[y] == heldAt[me] && provisional[me] == NONE && mayTake -> take(y) }
#define SIGN(y) :: d_step { y < written && !has(counted, y) -> countersign(y) }
#if DEEDS == 2
#define EACH(step) step(0) step(1)
#elif DEEDS == 3
#define EACH(step) step(0) step(1) step(2)
#elif DEEDS == 4
#define EACH(step) step(0) step(1) step(2) step(3)
#endif

active [N] proctype ledger() provided (_pid != LIAR) {
end:	do
	WITH((me + 1) % N) WITH((me + 2) % N) EACH(ABOUT)
	:: d_step { heldAt[me] != NONE -> heldAt[me] = NONE; head[me] = 0; provisional[me] = NONE }
	od
}

active proctype world() {
	byte to, span, source;
	do
	EACH(SIGN)
	:: d_step { check() }
#if LIAR != N
	/* The liar picks a receiver, a span, and any deed to itself or none to fund it, even nation 0's first before it is written. */
	:: atomic { written < DEEDS ->
		select (to : 1 .. 2); select (span : 0 .. 2); select (source : 0 .. written + (written == 0 && LIAR != 0));
		d_step {
			if
			:: source < written && receiver[source] != LIAR
			:: else -> k = (source < written -> name(source) : source - written); write(LIAR, (LIAR + to) % N, span / 2, 1 + (span > 0), k)
			fi;
			to = 0; span = 0; source = 0
		}
	}
#endif
	od
}
