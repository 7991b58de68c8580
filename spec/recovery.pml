/*
 * A nation has lost its ledger, and its partners grant it a new life. The old site may be alive.
 *
 * There is one window of one satellite, and two units of quota in it: the nation's SHARE, and a LOAN
 * that partner 0 may make it. The old site may grant an order on either, or deed its share to partner 0,
 * at any time, since it may never hear of the vote. The new life knows nothing of that. Its backup may
 * show the old site's order as it was before it was sealed.
 *
 * The rules (escrow/life.go and ledger/life.go):
 *   - The new life's share, and loans to the old life, are frozen in a slot unless the slot lies beyond
 *     the horizon of the vote, or every partner has voted without a deed of the old life there.
 *   - They stay frozen too if a voter has a deed that came ahead of the log, since that lifts the cut over unnamed ones.
 *   - A partner that has the ruling takes no deed of the old life until it has the certificate, and then only below the cut.
 *   - They stay frozen until the satellite has reported the certificate, before the window.
 *   - A deed names its receiver's life, and no earlier life takes it.
 *   - An order from the backup ends only by the word of a satellite that has the certificate.
 *
 * The promises: if two orders were granted on one unit, then one is the old site's and did not run. No ending is false.
 * One case is left, which NO_EXCUSE shows: a partner that has heard nothing borrows from the old site, beyond the horizon of the vote.
 *
 * FAR puts the window beyond the horizon of the vote. Each other define takes a rule out.
 */

#define PARTNERS 4
#define MAJORITY 3 /* of five nations; the new life doesn't vote */

#define SHARE 0
#define LOAN  1

#define NONE    0
#define OLD     1
#define NEW     2
#define PARTNER 3

bit voted[PARTNERS], named[PARTNERS], seen[PARTNERS];
byte votes;
#define carried  (votes >= MAJORITY)
#define anyNamed (named[0] || named[1] || named[2] || named[3])

bit deeded, early;    /* the old site's deed of its share; partner 1 has voted with a later one, ahead of the log */
bit ruled, certified; /* what partner 0 has: the ruling for the new life, and the certificate */
bit unaware;          /* it took the deed before the ruling */
byte lentTo;          /* the life that the loan names */
bit oldHasLoan;
bit byOld[2], byNew[2], byPartner; /* the orders that were granted, by unit */

bit fenced, reported; /* the satellite has the certificate; the new life has heard so, before the window */
bit rebooted, opened;
byte aboard[2], ran[2];
bit recorded;         /* the satellite's disk has the outcomes */

bit inBackup, endedRevoked;

#ifdef FAR
#define reaches carried /* no ledger grants or gives beyond the horizon */
#define proven  true
#elif defined(MAJORITY_PROVES)
#define reaches true
#define proven  (votes - named[0] - named[1] - named[2] - named[3] >= MAJORITY)
#elif defined(NO_FREEZE)
#define reaches true
#define proven  true
#elif defined(EARLY_PROVES)
#define reaches true
#define proven  (votes == PARTNERS && !anyNamed)
#else
#define reaches true
#define proven  (votes == PARTNERS && !anyNamed && !early)
#endif

/* Without the inventories, it can tell only whether the deed is below the cut. One for an hour beyond the horizon is void. */
#ifdef TAKES_LATE
#define partnerTakes true
#elif defined(FAR)
#define partnerTakes (!ruled)
#else
#define partnerTakes (!ruled || certified && (anyNamed || early))
#endif

#if defined(FAR) && !defined(NO_EXCUSE)
#define excused unaware
#else
#define excused false
#endif

#ifdef NO_REPORT
#define thawed (carried && proven)
#else
#define thawed (carried && proven && reported)
#endif

#ifdef NO_LIFE_IN_DEED
#define oldTakes (lentTo != NONE)
#else
#define oldTakes (lentTo == OLD)
#endif

#ifdef ANY_LOAN
#define newTakes (lentTo != NONE)
#else
#define newTakes (lentTo == NEW || lentTo == OLD && thawed)
#endif

inline fence() {
#ifndef NO_FENCE
	if :: aboard[SHARE] == OLD -> aboard[SHARE] = NONE :: else fi;
	if :: aboard[LOAN] == OLD -> aboard[LOAN] = NONE :: else fi;
#endif
	fenced = 1
}

inline load(unit, who) { if :: aboard[unit] == NONE -> aboard[unit] = who :: else fi }

inline vote(p) { voted[p] = 1; named[p] = seen[p]; votes++ }

active proctype accord() {
	do
	/* The old site. */
	:: d_step { reaches && !opened && !deeded && !byOld[SHARE] -> byOld[SHARE] = 1 }
	:: d_step { reaches && !opened && !deeded && !byOld[SHARE] -> deeded = 1 }
	:: d_step { oldTakes && !oldHasLoan -> oldHasLoan = 1 }
	:: d_step { !opened && oldHasLoan && !byOld[LOAN] -> byOld[LOAN] = 1 }
	:: d_step { byOld[SHARE] && !carried && !inBackup -> inBackup = 1 }

	/* Its partners. Partner 0 may be cut off from the rest, and lend to either site. */
	:: d_step { !ruled -> ruled = 1 }
	:: d_step { ruled && carried && !certified -> certified = 1 }
	:: d_step { deeded && !seen[0] && partnerTakes -> seen[0] = 1; unaware = !ruled }
	:: d_step { deeded && !seen[1] -> seen[1] = 1 }
	:: d_step { deeded && !seen[2] -> seen[2] = 1 }
	:: d_step { ruled && !voted[0] -> vote(0) }
	:: d_step { !voted[1] -> vote(1) }
	:: d_step { deeded && !voted[1] -> vote(1); early = 1 }
	:: d_step { !voted[2] -> vote(2) }
	:: d_step { !voted[3] -> vote(3) }
	:: d_step { !opened && seen[0] && !byPartner -> byPartner = 1 }
	:: d_step { reaches && lentTo == NONE -> lentTo = OLD }
	:: d_step { reaches && lentTo == NONE && voted[0] -> lentTo = NEW }

	/* The new life. */
	:: d_step { !opened && thawed && !byNew[SHARE] -> byNew[SHARE] = 1 }
	:: d_step { !opened && carried && newTakes && !byNew[LOAN] -> byNew[LOAN] = 1 }
	:: d_step { !opened && fenced && !reported -> reported = 1 }
#if defined(EXPIRE_UNSEALED)
	:: d_step { carried && inBackup -> endedRevoked = 1 }
#elif defined(FORGETFUL)
	:: d_step { fenced && inBackup && !(recorded && ran[SHARE] == OLD) -> endedRevoked = 1 }
#else
	/* A boot that may have lost the outcome says no_record, which is always true. */
	:: d_step { fenced && inBackup && !(recorded && ran[SHARE] == OLD) && !(opened && rebooted) -> endedRevoked = 1 }
#endif

	/* The satellite. Every segment of the new life's brings the certificate. */
	:: d_step { carried && !fenced -> fence() }
	:: d_step { !opened && !fenced && byOld[SHARE] -> load(SHARE, OLD) }
	:: d_step { !opened && !fenced && byOld[LOAN] -> load(LOAN, OLD) }
	:: d_step { !opened && byNew[SHARE] -> fence(); load(SHARE, NEW) }
	:: d_step { !opened && byNew[LOAN] -> fence(); load(LOAN, NEW) }
	:: d_step { !opened && byPartner -> load(SHARE, PARTNER) }
	/* After a lost disk it runs nothing until a majority has told it every certificate: see electorates.pml. */
	:: d_step { !rebooted -> rebooted = 1; recorded = 0; aboard[SHARE] = NONE; aboard[LOAN] = NONE }
	:: d_step { !opened -> opened = 1; recorded = 1; ran[SHARE] = aboard[SHARE]; ran[LOAN] = aboard[LOAN] }

	:: assert(!(byNew[SHARE] && ran[SHARE] == OLD))
	:: assert(!(byNew[LOAN] && ran[LOAN] == OLD))
	:: assert(!(byNew[SHARE] && byPartner && !excused))
	:: assert(!(endedRevoked && ran[SHARE] == OLD))
#ifdef THAWS /* to show that the rules let the new life use its share at all */
	:: assert(ran[SHARE] != NEW)
#endif
	od
}
