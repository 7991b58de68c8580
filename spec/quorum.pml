/*
 * The stations' quorums (internal/node/offsite): a write is answered once a majority of the nation's stations has flushed it,
 * and a ledger that may be old answers nothing until it has read a majority.
 *
 * Site 0 commits one order. It may add a fourth station, and remove stations, one change at a time. Site 1 lacks the order.
 *   ROLLBACK  site 0 stops, and site 1 starts from its old disks without knowing it
 *   THAW      likewise, but site 1 is a snapshot of running machines, which believe that they have read a majority
 *   LIFE      site 1 has empty disks or a backup, and has been voted a new life. Site 0 may run on, and hear nothing
 * Any station may be silent for any time, and any number may lose their disks.
 *
 * Not modelled: Raft, damaged pieces, pieces in flight (see stream.pml), and how a roster spreads.
 * A station knows the roster under which it was last sent a piece.
 *
 * Each of these leaves out one rule, and must fail:
 *   NO_WAIT        the order is answered once one station has it
 *   COUNT_EMPTY    a station that has lost its disk counts in a reading
 *   COUNT_PARTIAL  it counts from the first piece that it is sent again
 *   ANY_REFILLS    it counts once a ledger that has not itself read a majority has refilled it
 *   READ_HALF      half of an even number of stations is enough to read
 *   HASTY_CHANGE   the stations are changed again before a majority has caught up with the last change
 *   READ_FIRST     a new life reads a station before it has sealed it
 *   UNSEALS        only the seal names the new life, and not the pieces of shared history that follow it
 *   TRUSTS_MEMORY  with THAW: an id is denied on the strength of an earlier reading
 * OLD_DISK must fail too. In it a station's disk goes back as well, which no majority can bear. With HEAR_ALL it holds again,
 * and so a start also waits for every station that is within reach.
 */

#define BIT(i)      (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set)  (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define MOST(some, all) (2 * COUNT((some) & (all)) > COUNT(all))
#define CHANGES 2

byte listed[CHANGES + 1] = 7; /* the stations, by roster */
byte roster[2];               /* each site's */
byte knows[4];                /* each station's */

/* The stations' disks. */
byte holds;     /* the order */
byte whole = 7; /* all that the station has ever confirmed */
byte sealed;

/* Site 0. */
bool committed, answered, stopped;
byte confirmed; /* the stations that have said that they hold the order */
byte caught_up; /* those that have taken all that it had, since its last roster */

/* Site 1. */
bool started, found, went_back;
byte read;  /* the stations that count, and lack the order */
byte rival; /* those that have taken another order for the same window */

#if defined(HEAR_ALL)
#define ENOUGH ((read & listed[roster[1]]) == listed[roster[1]])
#elif defined(READ_HALF)
#define ENOUGH (2 * COUNT(read & listed[roster[1]]) >= COUNT(listed[roster[1]]))
#else
#define ENOUGH MOST(read, listed[roster[1]])
#endif

#ifdef NO_WAIT
#define SAFE (confirmed != 0)
#else
#define SAFE MOST(confirmed, listed[roster[0]])
#endif

#if defined(OLD_DISK)
#define MAY_CHANGE false
#elif defined(HASTY_CHANGE)
#define MAY_CHANGE true
#else
#define MAY_CHANGE (roster[0] == 0 || MOST(caught_up, listed[roster[0]]))
#endif

inline call(i, counted) {
	if
	:: knows[i] > roster[1] -> roster[1] = knows[i]; read = 0; rival = 0
	:: knows[i] <= roster[1] && HAS(holds, i) -> found = true
#ifdef COUNT_EMPTY
	:: else -> counted = counted | BIT(i)
#else
	:: else -> counted = counted | whole & BIT(i)
#endif
	fi
}

active [4] proctype station() {
end:	do
	:: d_step { /* site 0 sends all that it has */
		!stopped && HAS(listed[roster[0]], _pid) && !HAS(sealed, _pid) ->
		holds = holds | committed << _pid; confirmed = confirmed | committed << _pid;
		whole = whole | BIT(_pid); caught_up = caught_up | BIT(_pid); knows[_pid] = roster[0]
	}
	:: d_step { /* site 0 adds or removes it */
		!stopped && roster[0] < CHANGES && MAY_CHANGE && (HAS(listed[roster[0]], _pid) || _pid == 3) ->
		listed[roster[0] + 1] = listed[roster[0]] ^ BIT(_pid); roster[0]++; caught_up = 0
	}
#ifdef OLD_DISK
	:: d_step { !went_back -> went_back = true; holds = holds & ~BIT(_pid) }
#else
	:: d_step { /* it loses its disk */
		holds = holds & ~BIT(_pid); whole = whole & ~BIT(_pid); knows[_pid] = 0;
		/* An old site that still runs could refill it, and never see the seal. The satellites fence that site (life.pml). */
		stopped = stopped || HAS(sealed, _pid); sealed = sealed & ~BIT(_pid)
	}
#endif
#ifdef COUNT_PARTIAL
	:: d_step { !stopped -> whole = whole | BIT(_pid) }
#endif
#ifdef ANY_REFILLS
	:: d_step { started && !found -> whole = whole | BIT(_pid) }
#else
	:: d_step { started && !found && ENOUGH -> whole = whole | BIT(_pid) }
#endif
#ifdef LIFE
	:: d_step { started && HAS(listed[roster[1]], _pid) -> sealed = sealed | BIT(_pid) }
#endif
#ifdef UNSEALS
	:: d_step { started && ENOUGH -> sealed = sealed & ~BIT(_pid) }
#endif
#if defined(LIFE) && !defined(READ_FIRST)
	:: d_step { started && !found && HAS(sealed, _pid) -> call(_pid, read) }
#else
	:: d_step { started && !found && HAS(listed[roster[1]], _pid) -> call(_pid, read) }
#endif
#ifdef THAW
	/* A station takes a piece only if it follows the newest that it has. So a write is a reading too. */
	:: d_step { started && !found && HAS(listed[roster[1]], _pid) -> call(_pid, rival) }
#endif
	od
}

active proctype nation() {
end:	do
	:: d_step { !stopped && !committed -> committed = true }
	:: d_step { !stopped && SAFE -> answered = true }
	:: atomic {
		!started -> started = true;
#ifndef LIFE
		stopped = true;
#endif
		if
		:: roster[1] = roster[0]
		:: roster[1] = roster[0] / 2
		:: skip
		fi
	}
#ifdef TRUSTS_MEMORY
	:: d_step { started && !found -> assert(!answered) }
#else
	:: d_step { started && !found && ENOUGH -> assert(!answered) } /* site 1 denies the order, or begins its life without it */
#endif
	:: d_step { MOST(rival, listed[roster[1]]) -> assert(!answered) }
	od
}
