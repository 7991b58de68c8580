/*
 * Changes of a nation's set of keepers (internal/rules/keeperset), on top of the copy of quorum.pml.
 *
 * A set is one group of stations, or several while it changes. A change is safe once most of every group has flushed it.
 * A site commits a joint set, and the new group alone once that is safe. Every station is sent the log, with the set as it then is.
 *
 * Two or three sites start in turn, and each may confirm one write, and change the set. An earlier site runs on beside a later one.
 * A later site is one of these, by any choice:
 *   old disks    any prefix of an earlier site's log. It reads a quorum of its own set, and halts at an entry that it lacks
 *   thawed       the same, but it believes that it has read one
 *   a new life   it has only the charter, or such a prefix. It seals and reads stations, and takes the sets that they hold,
 *                until it has a quorum of the newest
 * No site may confirm a write, or begin a life, without every write that was ever confirmed. So two can't both confirm.
 * With WIPE a station may lose its disk, and is then whole again only once a checked site has sent it everything.
 *
 * Not modelled: Raft, pieces in flight (stream.pml), removals (quorum.pml), accepted losses, and forged sets.
 *
 * Each of these changes one rule, and must fail:
 *   NO_JOINT       the set goes straight to the new group
 *   HASTY_END      the old group is dropped before the joint set is safe
 *   OLD_ONLY       a joint set needs only its old group
 *   NEW_ONLY       it needs only its new group
 *   ABORT          a joint set may go back to its old group, once that has it
 *   KEEPS_OWN_SET  a new life reads a quorum of the set that it began with
 *   SPARES_COUNT   any two stations are a quorum
 *   ALL_KEEPERS    with WIPE: to have heard all of a set's keepers is enough, though they are empty
 * REACH must fail too. It shows that a life can follow two whole changes.
 */

#define N 4
#ifndef SITES
#define SITES 2
#endif
#define BIT(i)      (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set)  (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define ALL         15

/* The groups are 0, 1, 2, and then 1, 2, 3, and then 3 alone. A set has a bit for each. The charter's is the first. */
#define MOST(some, members) (2 * COUNT((some) & (members)) > COUNT(members))
#define MEETS(some, groups) ((!HAS(groups, 0) || MOST(some, 7)) && (!HAS(groups, 1) || MOST(some, 14)) && (!HAS(groups, 2) || MOST(some, 8)))

#ifndef ENTRIES
#define ENTRIES 4
#endif

/* All logs make one tree, whose root is entry 0. Each entry has the state after it. */
byte above[ENTRIES + 1];      /* the entries before it, and itself, but for the root */
byte writes[ENTRIES + 1];
byte rank[ENTRIES + 1];       /* 16 for each life, and 1 for each change */
byte groups[ENTRIES + 1] = 1;
byte target[ENTRIES + 1] = 1; /* the group that is to be left */
byte entries;
#define BELOW(a, b) ((above[a] & ~above[b]) == 0)
#define LIFE(e)     (rank[e] / 16)

/* The stations' disks. */
byte head[N];
byte seal[N];
byte kept[N]; /* writes, of any branch */
byte whole = ALL;

hidden byte holders;
byte confirmed;
byte denied; /* the earlier sites' writes that a life has begun without */
byte started = 1;
byte lives;

/* The sites. */
byte end[SITES];
byte has[SITES];     /* the whole stations that it has read */
byte heard[SITES];
bool checked[SITES];
bool halted[SITES];
byte reading[SITES]; /* the life that it is to begin */

/* What the one site that is reading has found. */
byte found, found_rank, found_groups, found_target;

#if defined(OLD_ONLY)
#define NEEDS(e) (groups[e] == target[e] -> groups[e] : groups[e] & ~target[e])
#elif defined(NEW_ONLY)
#define NEEDS(e) target[e]
#else
#define NEEDS(e) groups[e]
#endif

/* An answer may come late, when another site has already sent the station more. */
#define HOLDS(s, i) ((BELOW(end[s], head[i]) && LIFE(head[i]) == LIFE(end[s]) && HAS(whole, i)) << (i))
#define HOLDERS(s)  (HOLDS(s, 0) | HOLDS(s, 1) | HOLDS(s, 2) | HOLDS(s, 3))

#ifdef SPARES_COUNT
#define SAFE(s) (COUNT(holders) >= 2)
#else
#define SAFE(s) MEETS(holders, NEEDS(end[s]))
#endif

#ifdef ALL_KEEPERS
#define HEAR(s, i)   has[s] = has[s] | whole & BIT(i); heard[s] = heard[s] | BIT(i)
#define ENOUGH(s, g) (MEETS(has[s], g) || g == 1 && (heard[s] & 7) == 7)
#else
#define HEAR(s, i)   has[s] = has[s] | whole & BIT(i)
#define ENOUGH(s, g) MEETS(has[s], g)
#endif

#ifdef HASTY_END
#define MAY_END(s) true
#else
#define MAY_END(s) SAFE(s)
#endif

#define RUNS(s)  (s < started && !halted[s] && reading[s] == 0)
#define LEADS(s) (RUNS(s) && checked[s])
#define ROOM     (entries < ENTRIES)
#define JOINT(e) (groups[e] != target[e])

inline append(s) {
	entries++;
	above[entries] = above[end[s]] | BIT(entries); writes[entries] = writes[end[s]]; rank[entries] = rank[end[s]];
	groups[entries] = groups[end[s]]; target[entries] = target[end[s]];
	end[s] = entries; has[s] = 0; heard[s] = 0
}

inline halt(s) { halted[s] = true; has[s] = 0; heard[s] = 0; end[s] = 0; checked[s] = false }

inline change(s, to) {
	append(s); rank[entries]++; target[entries] = to;
#ifdef NO_JOINT
	groups[entries] = to
#else
	groups[entries] = groups[entries] | to
#endif
}

/* A head that is ahead halts a site, unless it is a former life's. */
#define AHEAD(s, i) (seal[i] > LIFE(end[s]) || LIFE(head[i]) >= LIFE(end[s]) && !BELOW(head[i], end[s]))

inline call(s, i) {
	if
	:: AHEAD(s, i) -> halt(s)
	:: !AHEAD(s, i) && checked[s] ->
		head[i] = end[s]; kept[i] = kept[i] | writes[end[s]]; whole = whole | BIT(i)
	:: else ->
		HEAR(s, i);
		if
		:: ENOUGH(s, groups[end[s]]) -> checked[s] = true; has[s] = 0; heard[s] = 0
		:: else
		fi
	fi
}

inline seal_and_read(s, i) {
	seal[i] = reading[s]; found = found | kept[i]; HEAR(s, i);
#ifndef KEEPS_OWN_SET
	if
	:: rank[head[i]] > found_rank -> found_rank = rank[head[i]]; found_groups = groups[head[i]]; found_target = target[head[i]]
	:: rank[head[i]] == found_rank -> found_groups = found_groups | groups[head[i]]
	:: else
	fi
#endif
}

#define S _pid

active [SITES] proctype site() {
	checked[0] = true;
end_:	do
	:: d_step { RUNS(S) -> call(S, 0) }
	:: d_step { RUNS(S) -> call(S, 1) }
	:: d_step { RUNS(S) -> call(S, 2) }
	:: d_step { RUNS(S) -> call(S, 3) }
	:: d_step { LEADS(S) && ROOM && !HAS(writes[end[S]], S) -> append(S); writes[entries] = writes[entries] | BIT(S) }
	:: d_step { LEADS(S) && ROOM && groups[end[S]] == 1 -> change(S, 2) }
	:: d_step { LEADS(S) && ROOM && (groups[end[S]] == 1 || groups[end[S]] == 2) -> change(S, 4) }
	:: d_step {
		LEADS(S) -> holders = HOLDERS(S);
		if
		:: SAFE(S) && HAS(writes[end[S]] & ~confirmed, S) ->
			assert((confirmed & ~writes[end[S]]) == 0 && !HAS(denied, S)); confirmed = confirmed | writes[end[S]]
		:: else
		fi
	}
	:: d_step {
		LEADS(S) && ROOM && JOINT(end[S]) -> holders = HOLDERS(S);
		if
		:: MAY_END(S) -> append(S); rank[entries]++; groups[entries] = target[entries]
		:: else
		fi
	}
#ifdef ABORT
	:: d_step {
		LEADS(S) && ROOM && groups[end[S]] == 5 -> holders = HOLDERS(S);
		if
		:: MEETS(holders, 1) -> append(S); rank[entries]++; groups[entries] = 1; target[entries] = 1
		:: else
		fi
	}
#endif
	:: d_step { reading[S] != 0 && seal[0] <= reading[S] -> seal_and_read(S, 0) }
	:: d_step { reading[S] != 0 && seal[1] <= reading[S] -> seal_and_read(S, 1) }
	:: d_step { reading[S] != 0 && seal[2] <= reading[S] -> seal_and_read(S, 2) }
	:: d_step { reading[S] != 0 && seal[3] <= reading[S] -> seal_and_read(S, 3) }
	:: d_step {
		reading[S] != 0 && ENOUGH(S, found_groups) ->
		assert((confirmed & ~found) == 0); denied = denied | (BIT(S) - 1) & ~found;
#ifdef REACH
		assert(found_rank != 4);
#endif
		if
		:: ROOM ->
			append(S); checked[S] = true;
			writes[entries] = found; rank[entries] = 16 * reading[S]; groups[entries] = found_groups; target[entries] = found_target
		:: else -> halt(S)
		fi;
		reading[S] = 0; found = 0; found_rank = 0; found_groups = 0; found_target = 0
	}
	od
}

active proctype fate() {
	byte from;
end_:	do
	:: atomic {
		started < SITES && found_groups == 0 ->
		select(from : 0 .. entries);
		end[started] = from;
		if
		:: skip
#ifndef WIPE
		:: checked[started] = true /* a thawed site would refill emptied stations, and count them. That is so without sets too */
#endif
		:: lives++; reading[started] = lives; found = writes[from]; found_rank = rank[from]; found_groups = groups[from]; found_target = target[from]
		fi;
#ifdef WIPE
		halt(started - 1); /* as in quorum.pml, the satellites fence an old site that could refill a sealed station */
#endif
		started++; from = 0
	}
#ifdef WIPE
	:: atomic {
		select(from : 0 .. N - 1);
		head[from] = 0; seal[from] = 0; kept[from] = 0; whole = whole & ~BIT(from); from = 0
	}
#endif
	od
}
