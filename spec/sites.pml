/*
 * A nation that has lost its replicas' disks goes on from its keepers' log, under the same mandate (internal/node/offsite).
 *
 * A site is one set of replicas with one history. The first has ballot 0, and each recovery takes a higher one. Every head that a
 * site sends names its ballot. A keeper holds its newest head and, apart from that, the last claim of a recovery.
 *
 * A recovery claims keepers, and rebuilds some ledger: here, any that ever was, so nothing rests on which log or base it finds.
 * It then asks the keepers again. It begins if a quorum of that ledger's set was claimed before, still has the claim, is whole,
 * and has a head that the ledger covers: one that it holds, or one of a lower ballot.
 * A site halts at a higher ballot, and at a head of its own ballot that it lacks. It fills an empty keeper only once it has heard a
 * quorum afresh. Earlier sites run on, and a later one may instead be old disks, which check a quorum, or thawed ones, which don't.
 *
 * No site may confirm a write without every write that was ever confirmed.
 * With WIPE one keeper loses its disk, once. With CHANGE the set may go from 0, 1, 2 to 1, 2, 3, by a joint step.
 *
 * Not modelled: Raft, pieces in flight (stream.pml), new lives (keepers.pml), removals, and forged heads.
 *
 * Each of these changes one rule, and must fail:
 *   NO_CLAIM      a keeper's claim stops no piece
 *   ANY_LEDGER    a recovery doesn't compare heads with its ledger
 *   LONGEST       a ledger covers any head that is no longer than itself
 *   EMPTY_COUNTS  with WIPE: an emptied keeper counts in a recovery
 *   BLIND_REFILL  with WIPE: a site fills an empty keeper without asking the others
 *   ONE_ROUND     with WIPE: a recovery believes the answers to its claims, and doesn't ask again
 *   CHARTERS_SET  with CHANGE: a recovery counts the charter's keepers
 *   FORCE         a site may confirm with no quorum
 * REACH must fail too. It shows that a recovered site can confirm a write.
 */

#ifdef CHANGE
#define N 4
#else
#define N 3
#endif
#ifndef SITES
#define SITES 2
#endif
#ifndef ENTRIES
#define ENTRIES 3
#endif
#define BIT(i)      (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set)  (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define MOST(some, members) (2 * COUNT((some) & (members)) > COUNT(members))
#define MEETS(some, groups) ((!HAS(groups, 0) || MOST(some, 7)) && (!HAS(groups, 1) || MOST(some, 14)))

/* All logs make one tree, whose root is entry 0. Each entry has the state after it. */
byte above[ENTRIES + 1]; /* the entries before it, and itself, but for the root */
byte writes[ENTRIES + 1];
byte ballot[ENTRIES + 1];
byte groups[ENTRIES + 1] = 1;
byte entries;
#define BELOW(a, b) ((above[a] & ~above[b]) == 0)
#define LENGTH(e)   COUNT(above[e] >> 1)

/* The keepers' disks. */
byte head[4];
byte claim[4];
byte whole = 15;
bool wiped;

byte confirmed;
byte started = 1;

/* The sites. */
#define STOPPED  0
#define CLAIMING 1
#define ASKING   2
#define CHECKING 3
#define LEADING  4
byte stage[SITES];
byte end[SITES];
byte wanted[SITES];  /* a recovery's ballot */
byte claimed[SITES];
byte heard[SITES];   /* in this round of questions */
byte blank[SITES];   /* seen to be so before that round */
byte cleared[SITES]; /* empty ones that it may fill */
byte acked[SITES];   /* those that have flushed its end */

#define ROOM (entries < ENTRIES)

inline append(s) {
	entries++;
	above[entries] = above[end[s]] | BIT(entries); writes[entries] = writes[end[s]];
	ballot[entries] = ballot[end[s]]; groups[entries] = groups[end[s]];
	end[s] = entries; acked[s] = 0
}

inline halt(s) {
	stage[s] = STOPPED; end[s] = 0; wanted[s] = 0; claimed[s] = 0; heard[s] = 0; blank[s] = 0; cleared[s] = 0; acked[s] = 0
}

#if defined(ANY_LEDGER)
#define COVERS(e, h) true
#elif defined(LONGEST)
#define COVERS(e, h) (LENGTH(h) <= LENGTH(e))
#else
#define COVERS(e, h) (ballot[h] < ballot[e] || BELOW(h, e))
#endif

#ifdef NO_CLAIM
#define FENCED(s, i) false
#else
#define FENCED(s, i) (claim[i] > ballot[end[s]])
#endif
#define AHEAD(s, i) (FENCED(s, i) || ballot[head[i]] >= ballot[end[s]] && !BELOW(head[i], end[s]))

#ifdef BLIND_REFILL
#define FILLS(s, i) true
#else
#define FILLS(s, i) HAS(whole | cleared[s], i)
#endif

inline send(s, i) {
	if
	:: AHEAD(s, i) -> halt(s)
	:: !AHEAD(s, i) && FILLS(s, i) -> head[i] = end[s]; whole = whole | BIT(i); acked[s] = acked[s] | BIT(i)
	:: else -> blank[s] = BIT(i); heard[s] = 0
	fi
}

inline ask(s, i) {
	if
	:: AHEAD(s, i) -> halt(s)
	:: else ->
		heard[s] = heard[s] | whole & BIT(i);
		if
		:: MEETS(heard[s], groups[end[s]]) -> stage[s] = LEADING; cleared[s] = blank[s]; blank[s] = 0; heard[s] = 0
		:: else
		fi
	fi
}

#ifdef EMPTY_COUNTS
#define COUNTS(s, i) (claim[i] == wanted[s] && COVERS(end[s], head[i]))
#else
#define COUNTS(s, i) (claim[i] == wanted[s] && COVERS(end[s], head[i]) && HAS(whole, i))
#endif

inline call(s, i) {
	if
	:: stage[s] == CLAIMING && claim[i] <= wanted[s] ->
		claim[i] = wanted[s]; claimed[s] = claimed[s] | BIT(i);
#ifdef ONE_ROUND
		heard[s] = heard[s] | COUNTS(s, i) << i
#endif
	:: stage[s] == ASKING -> heard[s] = heard[s] | claimed[s] & COUNTS(s, i) << i
	:: stage[s] == CHECKING -> ask(s, i)
	:: stage[s] == LEADING -> send(s, i)
	:: else
	fi
}

#ifdef FORCE
#define SAFE(s) true
#else
#define SAFE(s) MEETS(acked[s], groups[end[s]])
#endif
#ifdef CHARTERS_SET
#define NEEDS(s) 1
#else
#define NEEDS(s) groups[end[s]]
#endif

#define S _pid

active [SITES] proctype site() {
end_:	do
	:: d_step { stage[S] != STOPPED -> call(S, 0) }
	:: d_step { stage[S] != STOPPED -> call(S, 1) }
	:: d_step { stage[S] != STOPPED -> call(S, 2) }
#ifdef WIPE
	:: d_step { stage[S] == LEADING && blank[S] != 0 -> ask(S, 0) }
	:: d_step { stage[S] == LEADING && blank[S] != 0 -> ask(S, 1) }
	:: d_step { stage[S] == LEADING && blank[S] != 0 -> ask(S, 2) }
#endif
#ifdef CHANGE
	:: d_step { stage[S] != STOPPED -> call(S, 3) }
	:: d_step { stage[S] == LEADING && ROOM && groups[end[S]] == 1 -> append(S); groups[entries] = 3 }
	:: d_step { stage[S] == LEADING && ROOM && groups[end[S]] == 3 && SAFE(S) -> append(S); groups[entries] = 2 }
#endif
	:: d_step { stage[S] == LEADING && ROOM && !HAS(writes[end[S]], S) -> append(S); writes[entries] = writes[entries] | BIT(S) }
	:: d_step {
		stage[S] == LEADING && SAFE(S) && HAS(writes[end[S]] & ~confirmed, S) ->
		assert((confirmed & ~writes[end[S]]) == 0); confirmed = confirmed | writes[end[S]];
#ifdef REACH
		assert(ballot[end[S]] == 0 || confirmed != 3)
#endif
	}
	:: d_step { stage[S] == CLAIMING -> stage[S] = ASKING }
	:: d_step {
		stage[S] == ASKING && ROOM && MEETS(heard[S], NEEDS(S)) ->
		append(S); ballot[entries] = wanted[S]; stage[S] = LEADING; wanted[S] = 0; claimed[S] = 0; heard[S] = 0
	}
	od
}

active proctype fate() {
	byte from;
	stage[0] = LEADING;
end_:	do
	:: atomic {
		started < SITES ->
		select(from : 0 .. entries);
		end[started] = from;
		if
#ifdef WIPE
		:: stage[started] = CHECKING; halt(started - 1) /* old disks claim nothing, so an emptied keeper could answer both sites */
#else
		:: stage[started] = CHECKING
		:: stage[started] = LEADING
#endif
		:: stage[started] = CLAIMING; wanted[started] = started
		:: started == 1 -> stage[started] = CLAIMING; wanted[started] = SITES /* so a later one is lower */
		fi;
		if
		:: stage[started] == CLAIMING && wanted[started] <= ballot[from] -> halt(started)
		:: else
		fi;
		started++; from = 0
	}
#ifdef WIPE
	:: atomic {
		!wiped -> wiped = true;
		select(from : 0 .. N - 1);
		head[from] = 0; claim[from] = 0; whole = whole & ~BIT(from); from = 0
	}
#endif
	od
}
