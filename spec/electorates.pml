/*
 * What a change of electorate does to certificates, and to a satellite that loses its disk.
 *
 * Rulings come in one sequence (rulings.pml). Here each makes a new electorate: it admits a nation,
 * or with KEYS it replaces a key that a thief holds. Nations hear of rulings and certificates at any
 * time, or never.
 *
 * Without KEYS: a revocation is voted under any one electorate, and a majority of that comes to hold
 * it. A satellite then loses its disk, and hears owners in any order. Checked: it has the revocation
 * before it leaves safe mode.
 *
 * With KEYS: the thief steals the next key once the last has been replaced, and keeps them all.
 * Checked: whoever has heard of the replacements takes no certificate and no ruling that the thief
 * has signed alone.
 *
 * Planted bugs:
 *   NEWEST_ONLY   safe mode ends with a majority of the newest electorate alone
 *   HEARD_BEHIND  an owner counts as heard though the satellite lacks its rulings
 *   NO_CLOSING    a certificate may name any electorate, however old
 * And the risk that remains:
 *   EMPTY_DISK    the thief speaks to a satellite that knows only the founding keys
 */
#ifndef FOUNDERS
#define FOUNDERS 3
#endif
#ifndef RULINGS
#define RULINGS 2
#endif
#define MAJORITY(n) ((n) / 2 + 1)
#define QUORUM(n) (2 * (n) / 3 + 1)

byte made; /* rulings so far */

#ifdef KEYS

/* Ruling r replaces the key of nation r-1. The thief has every key up to that of nation made. */
#define THIEFS(electorate) (made + 1 - (electorate))
#ifdef NO_CLOSING
#define OPEN(electorate, edition) true
#else
#define OPEN(electorate, edition) ((electorate) + 1 >= (edition))
#endif

active proctype thief() {
	byte edition, electorate;
	select (made : 0 .. RULINGS);
#ifdef EMPTY_DISK
	edition = 0;
#else
	edition = made;
#endif
	select (electorate : 0 .. edition);
	bool forgedCertificate = OPEN(electorate, edition) && THIEFS(electorate) >= MAJORITY(FOUNDERS);
	bool forgedRuling = THIEFS(edition) >= QUORUM(FOUNDERS);
	assert(!forgedCertificate);
	assert(!forgedRuling)
}

#else

#define SIZE(edition) (FOUNDERS + (edition))
#define ALL SIZE(RULINGS)

byte edition[ALL];
bool holds[ALL], heard[ALL];
byte votedUnder;
bool wiped, aboard;
byte satellite; /* its edition */

hidden byte i, e, count, enough;

#define MEMBER(n) ((n) < SIZE(edition[n]))

inline tally(size, test) {
	count = 0;
	for (i : 0 .. (size) - 1) { count = count + (test) }
}

inline leaveSafeMode() {
	enough = true;
#ifdef NEWEST_ONLY
	e = satellite;
#else
	e = 0;
#endif
	do
	:: e <= satellite -> tally(SIZE(e), heard[i]); enough = enough && count >= MAJORITY(SIZE(e)); e++
	:: else -> break
	od;
	assert(!enough || aboard)
}

active proctype world() {
	byte n;
	select (votedUnder : 0 .. RULINGS);
end:
	do
	:: d_step { /* a ruling carries once a quorum has all before it, though none need know that it has */
		tally(SIZE(made), edition[i] == made);
		made = made + (made < RULINGS && count >= QUORUM(SIZE(made)))
	}
	:: d_step {
		tally(SIZE(votedUnder), holds[i]);
		wiped = wiped || count >= MAJORITY(SIZE(votedUnder))
	}
	:: atomic {
		select (n : 0 .. ALL - 1);
		if
		:: edition[n] < made -> edition[n]++
		:: MEMBER(n) && edition[n] >= votedUnder -> holds[n] = true
		:: MEMBER(n) && wiped -> d_step {
#ifndef HEARD_BEHIND
			satellite = (edition[n] > satellite -> edition[n] : satellite);
#endif
			heard[n] = true;
			aboard = aboard || holds[n] && satellite >= votedUnder;
			leaveSafeMode()
		}
		:: else
		fi;
		n = 0
	}
	od
}

#endif
