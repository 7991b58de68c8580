/*
 * Who may go on alone: a centre without its keepers, or the keepers without their centre (internal/rules/keeperset/alone.go).
 *
 * The centre has one log, and each entry has the state after it. A keeper is a place in the roster, and has a first machine and a
 * second one, which starts empty. The first runs on after it is replaced or removed. Any call may never come, which covers every cut.
 * The centre's operator removes keepers, lists their second machines, chooses who may go on alone, changes the key, and appeals to the partners.
 * A rival recovers once, in one step: sites.pml has the steps. After that the centre's disks may go back to any entry.
 *
 * Once the rival has begun, the centre must confirm nothing under the rival's mandate.
 *
 * Assumed: a keeper that answers the centre hears its roster, and passes that on to the rival. Old disks hear of every second machine:
 * if they reach only first ones that have heard nothing, both sides go on (docs/limits.md). Old disks that hear of a later
 * mandate halt, since partners show them their logs.
 *
 * Not modelled: joint sets (keepers.pml), and a first machine that is emptied.
 *
 * Each of these changes one rule, and must fail:
 *   NO_NOTICE        a keeper is removed, or most are replaced, before a notice of that is safe
 *   ONE_NOTICE       a notice serves for any number of changes
 *   EACH_ALONE       a keeper is replaced without notice if it is a minority by itself
 *   FORGETS_NOTICE   with N=2: that minority leaves out a keeper that has been given notice
 *   FORGETS_REMOVAL  it is counted in a group whose shrinking is not safe
 *   LAST_KEEPER      with N=1: a recovery ignores the notice to its only keeper
 *   HASTY_CHOICE     the centre is free before its choice is safe
 *   RECOVERS_ANYWAY  a recovery ignores the choice
 *   SWITCH_BACK      the keepers may go on as soon as the choice is taken back
 *   SHARED_APPEAL    the rival keeps the centre's appeal, and so takes the ruling for its own
 * REACH_VOTE, REACH_FREE and REACH_BACK must fail too. They show that each way on can be taken.
 */

#ifndef N
#define N 3
#endif
#ifndef ENTRIES
#define ENTRIES 3
#endif
#define BIT(i)      (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set)  (HAS(set, 0) + HAS(set, 1) + HAS(set, 2))
#define ALL         (BIT(N) - 1)
#define NOBODY      3

typedef Entry {
	byte members = ALL;
	byte moved;            /* the keepers whose second machine is listed */
	byte vouched;          /* those of them whose listing is known to be safe */
	byte leaving;          /* the keepers that have been given notice */
	bool shrunk;           /* by a removal that is not known to be safe */
	bool centre, barred, free, appealed;
	byte mandate
}
Entry entry[ENTRIES + 1];
byte end;
#define NOW        entry[end]
#define MOST(some, e) (2 * COUNT((some) & entry[e].members) > COUNT(entry[e].members))
#define MACHINE(i, e) ((i) + N * HAS(entry[e].moved, i))

byte head[2 * N];   /* how far each machine has the log */
byte roster[2 * N]; /* the second machines that it has heard of, while a rival may still ask */
byte whole = ALL;
byte shut; /* machines that are claimed, or ahead of old disks: the centre halts if it calls one */

bool rival, rival_appealed, went_back;
byte rival_mandate;

#define HOLDS(i) ((i < N && !HAS(shut, MACHINE(i, end)) && HAS(whole, MACHINE(i, end)) && head[MACHINE(i, end) % (2 * N)] == end) << (i))
#define SAFE     (NOW.members == 0 || MOST(HOLDS(0) | HOLDS(1) | HOLDS(2), end))
#define ROOM     (end < ENTRIES)

inline hear_roster(machine) { roster[machine] = (rival -> 0 : NOW.moved) }

inline append() {
	end++;
	NOW.members = entry[end - 1].members; NOW.moved = entry[end - 1].moved; NOW.vouched = entry[end - 1].vouched; NOW.shrunk = entry[end - 1].shrunk;
	NOW.leaving = entry[end - 1].leaving; NOW.mandate = entry[end - 1].mandate;
	NOW.centre = entry[end - 1].centre; NOW.barred = entry[end - 1].barred; NOW.free = entry[end - 1].free; NOW.appealed = entry[end - 1].appealed
}

byte giving = NOBODY, noticed = NOBODY; /* the command that is under way has given notice to a keeper, and has seen that become safe */

#ifdef NO_NOTICE
#define MAY_CHANGE(i) true
#elif defined(ONE_NOTICE)
#define MAY_CHANGE(i) (NOW.free || noticed != NOBODY)
#else
#define MAY_CHANGE(i) (NOW.free || noticed == i)
#endif

#if defined(EACH_ALONE)
#define DOUBTED 0
#elif defined(FORGETS_NOTICE)
#define DOUBTED (NOW.moved & ~NOW.vouched | NOW.shrunk * ALL)
#elif defined(FORGETS_REMOVAL)
#define DOUBTED (NOW.moved & ~NOW.vouched | NOW.leaving)
#else
#define DOUBTED (NOW.moved & ~NOW.vouched | NOW.leaving | NOW.shrunk * ALL)
#endif
#define FEW_MOVE(i) (!MOST(DOUBTED | BIT(i), end))

inline changed() {
	NOW.leaving = NOW.leaving & ~BIT(i); giving = NOBODY;
#ifndef ONE_NOTICE
	noticed = NOBODY
#endif
}

#ifdef HASTY_CHOICE
#define CHOICE_HOLDS true
#else
#define CHOICE_HOLDS SAFE
#endif

#if defined(RECOVERS_ANYWAY)
#define BARRED(e) false
#elif defined(SWITCH_BACK)
#define BARRED(e) entry[e].centre
#else
#define BARRED(e) entry[e].barred
#endif
#ifdef LAST_KEEPER
#define MAY_RECOVER(e) (!BARRED(e) && entry[e].members != 0)
#else
#define MAY_RECOVER(e) (!BARRED(e) && (COUNT(entry[e].members) > 1 || (entry[e].members & ~entry[e].leaving) != 0))
#endif

active proctype nation() {
	byte i, some, e, counted;
end_:	do
	:: atomic { /* the centre sends its log to a keeper that is whole */
		select(i : 0 .. N - 1);
		if
		:: HAS(NOW.members, i) && HAS(whole & ~shut, MACHINE(i, end)) -> head[MACHINE(i, end)] = end; hear_roster(MACHINE(i, end))
		:: else
		fi;
		i = 0
	}
	:: atomic { /* it hears some, and fills the empty ones if those are all, or a whole majority */
		select(some : 1 .. ALL);
		for (i : 0 .. N - 1) {
			some = some & ~(HAS(shut, MACHINE(i, end)) << i);
			counted = counted | (HAS(some, i) && HAS(whole, MACHINE(i, end))) << i
		}
		for (i : 0 .. N - 1) {
			if
			:: HAS(some & NOW.members, i) && (MOST(counted, end) || (NOW.members & ~some) == 0) ->
				hear_roster(MACHINE(i, end));
				head[MACHINE(i, end)] = (HAS(counted, i) -> head[MACHINE(i, end)] : end); whole = whole | BIT(MACHINE(i, end))
			:: else
			fi
		}
		i = 0; some = 0; counted = 0
	}
	:: atomic { ROOM && !NOW.free -> append(); select(i : 0 .. N - 1); NOW.leaving = NOW.leaving | BIT(i); giving = i; noticed = NOBODY; i = 0 }
	:: atomic { giving != NOBODY && SAFE -> noticed = giving }
	:: atomic {
		ROOM -> select(i : 0 .. N - 1);
		if
		:: MAY_CHANGE(i) && HAS(NOW.members, i) -> append(); NOW.members = NOW.members & ~BIT(i); NOW.shrunk = true; changed()
		:: (MAY_CHANGE(i) || FEW_MOVE(i)) && HAS(NOW.members & ~NOW.moved, i) -> append(); NOW.moved = NOW.moved | BIT(i); changed()
		:: else
		fi;
		i = 0
	}
	:: atomic { ROOM && (NOW.vouched != NOW.moved || NOW.shrunk) && SAFE -> append(); NOW.vouched = NOW.moved; NOW.shrunk = false }
	:: atomic { ROOM && !NOW.centre -> append(); NOW.centre = true; NOW.barred = true }
	:: atomic { ROOM && NOW.centre && !NOW.free && CHOICE_HOLDS -> append(); NOW.free = true }
	:: atomic { ROOM && NOW.centre -> append(); NOW.centre = false; NOW.free = false }
	:: atomic { ROOM && !rival && NOW.barred && !NOW.centre -> append(); NOW.mandate++; NOW.barred = false } /* a routine change of key */
	:: atomic { ROOM && !NOW.appealed -> append(); NOW.appealed = true }
	:: atomic { /* the partners grant the appeal. The rival may hear of that, and be given the key */
		ROOM && NOW.appealed && (!rival || NOW.mandate == rival_mandate) ->
		append(); NOW.mandate++; NOW.appealed = false; NOW.members = 1; NOW.barred = NOW.centre; changed();
		rival_mandate = (rival && rival_appealed -> NOW.mandate : rival_mandate)
	}
	:: atomic {
		!rival -> select(e : 0 .. end); select(some : 1 .. ALL);
		for (i : 0 .. N - 1) {
			counted = counted | (HAS(some, i) && HAS(whole, MACHINE(i, e)) && head[MACHINE(i, e)] <= e) << i
		}
		for (i : 0 .. N - 1) { /* each that it calls tells of machines that are no longer listed */
			counted = (HAS(some, i) -> counted & ~(roster[MACHINE(i, e)] & ~entry[e].moved) : counted)
		}
		if
		:: MAY_RECOVER(e) && MOST(counted, e) && counted == some ->
			rival = true; rival_mandate = entry[e].mandate;
#ifdef SHARED_APPEAL
			rival_appealed = entry[e].appealed;
#endif
#ifdef REACH_BACK
			assert(entry[e].mandate == 0 || entry[e].members != ALL);
#endif
			for (i : 0 .. N - 1) {
				shut = shut | HAS(some, i) << MACHINE(i, e); roster[i] = 0; roster[N + i] = 0
			}
		:: else
		fi;
		i = 0; e = 0; some = 0; counted = 0
	}
	:: atomic {
		rival && !went_back -> went_back = true; select(e : 0 .. end); some = NOW.moved; end = e; giving = NOBODY; noticed = NOBODY;
		for (i : 0 .. 2 * N - 1) {
			shut = shut | (head[i] > e) << i
		}
		if
		:: some != NOW.moved -> append(); NOW.moved = some /* the old disks hear of the newer roster */
		:: else
		fi;
		i = 0; e = 0; some = 0
	}
	:: atomic { /* the centre could confirm a write, if the keepers that hold its log took one more entry */
		SAFE ->
		bool alone = !rival || NOW.mandate != rival_mandate;
		assert(alone);
#ifdef REACH_VOTE
		assert(!rival || NOW.mandate == 0);
#endif
#ifdef REACH_FREE
		assert(!NOW.free || NOW.members != 1);
#endif
		alone = false
	}
	od
}
