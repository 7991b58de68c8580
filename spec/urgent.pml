/*
 * One lane, in which urgent orders pass others, and any may replace another: urgent.go and replace.go in internal/rules/ledger.
 *
 * The satellite has the rules of wire 11, which know nothing of urgency (takeNew and takeRepeat in
 * internal/rules/onboard/command.go). Every version of every command that was ever sent to its present boot may
 * arrive at any time, alone, any number of times or never. That covers all that lost, cut, late and repeated segments can do.
 *
 * A window is one tick, with one more before it to slew. Each order takes one unit of the hour's budget.
 *
 * Planted mistakes:
 *   NUMBERED_URGENT   the urgent order's command has its lane number
 *   NEW_NUMBERS       a passed order's command has its new number
 *   SKIP_SEALED       only unsealed orders are acknowledged again
 *   NO_SLEW_AFTER     an urgent order leaves the next one no time to turn
 *   FREED_BUDGET      the budget of the passed orders counts as free while they are withdrawn
 *   FREES_SEALED      a sealed order that is replaced frees its window at once
 *   FORGETS           the satellite takes a repeat with another number for a new command
 */

#define N 3    /* orders */
#define LAST 5 /* tick */
#ifndef BUDGET
#define BUDGET 3
#endif

#define NONE 0
#define GRANTED 1
#define SEALED 2  /* or on board */
#define WAITING 3 /* only on the satellite */
#define RAN 4
#define DROPPED 5

/* The ledger. An order's number is 0 while it is held. */
byte state[N], start[N], number[N], first[N], lastNumber;
bool wentAhead[N], cancelling[N];

/* On their way: a bit for each lane number that a command has been sent with, and its cancellation. */
short sent[N];
bool sentCancel[N];

/* The satellite. */
byte aboard[N], numberAboard[N];

byte now, lastRan = N;

hidden byte j, t, used;
hidden byte fits, passes;

#define open(i) (state[i] == GRANTED || state[i] == SEALED)
#define booked(i) (open(i) || state[i] == RAN)
#define claims(i) (aboard[i] == WAITING || aboard[i] == RAN)
#define near(a, b) (a < b + 2 && b < a + 2)

#if defined(NUMBERED_URGENT)
#define commandNumber(i) first[i]
#elif defined(NEW_NUMBERS)
#define commandNumber(i) (wentAhead[i] -> 0 : number[i])
#else
#define commandNumber(i) (wentAhead[i] -> 0 : first[i])
#endif

#ifdef NO_SLEW_AFTER
#define clashes(i, at) (start[i] <= at && at < start[i] + 2)
#else
#define clashes(i, at) near(start[i], at)
#endif

#ifdef FREED_BUDGET
#define spends(i, at) (start[i] < at || number[i] == 0)
#else
#define spends(i, at) true
#endif

#ifdef SKIP_SEALED
#define passable(i) (state[i] == GRANTED)
#else
#define passable(i) open(i)
#endif

#ifdef FREES_SEALED
#define frees(i) (i == old)
#else
#define frees(i) (i == old && state[i] == GRANTED)
#endif

inline acknowledge(o) {
	lastNumber++;
	number[o] = lastNumber;
	first[o] = (first[o] == 0 -> lastNumber : first[o])
}

/* The end of a commit: the next segment has each sealed order as it now stands. */
inline send() {
	for (j : 0 .. N - 1) {
		if
		:: state[j] == SEALED -> sent[j] = sent[j] | 1 << commandNumber(j); sentCancel[j] = cancelling[j]
		:: else
		fi
	}
}

inline cancel(o) {
	if
	:: state[o] == GRANTED -> state[o] = DROPPED
	:: else -> cancelling[o] = true
	fi
}

inline place(at, urgent) {
	fits = at > now; passes = false; used = 0;
	for (j : 0 .. N - 1) {
		if
		:: booked(j) && !frees(j) ->
			fits = fits && !clashes(j, at);
			passes = passes || number[j] != 0 && start[j] > at;
			used = used + spends(j, at)
		:: else
		fi
	}
	fits = fits && used < BUDGET && (urgent || !passes)
}

inline grant(o, at, inTurn) {
	state[o] = GRANTED; start[o] = at; wentAhead[o] = passes;
	for (t : 1 .. LAST) {
		for (j : 0 .. N - 1) {
			if
			:: (!inTurn || passes) && start[j] == t && (t <= at -> open(j) && number[j] == 0 : passable(j) && number[j] != 0) -> acknowledge(j)
			:: else
			fi
		}
	}
}

/* A satellite that finds fault with a command ends its order, which would lose its window. */
inline checkAboard(o) {
	used = 0;
	for (j : 0 .. N - 1) {
		if
		:: j != o && claims(j) ->
			used++;
			overlap = near(start[j], start[o]);
			outOfOrder = numberAboard[j] != 0 && numberAboard[o] != 0 && (start[j] < start[o]) != (numberAboard[j] < numberAboard[o]);
			assert(!overlap);
			assert(!outOfOrder)
		:: else
		fi
	}
	overBudget = used >= BUDGET;
	assert(!overBudget)
}

inline take(o, n) {
#ifdef FORGETS
	if
	:: aboard[o] != NONE && numberAboard[o] != n -> aboard[o] = NONE
	:: else
	fi;
#endif
	if
	:: aboard[o] == NONE && start[o] <= now -> aboard[o] = DROPPED /* missed, since no uplink came in time */
	:: aboard[o] == NONE && start[o] > now || aboard[o] == WAITING && numberAboard[o] == 0 ->
		aboard[o] = WAITING; numberAboard[o] = n; checkAboard(o)
	:: else
	fi
}

inline tick() {
	now++;
	for (j : 0 .. N - 1) {
		if
		:: open(j) && number[j] == 0 && start[j] == now -> acknowledge(j) /* its turn has come */
		:: else
		fi;
		if
		:: aboard[j] == WAITING && start[j] == now ->
			aboard[j] = RAN;
			ranAfterItsEnd = state[j] != SEALED;
			outOfTurn = lastRan != N && number[lastRan] >= number[j];
			lastRan = j;
			assert(!ranAfterItsEnd);
			assert(!outOfTurn)
		:: else
		fi
	}
}

bool overlap, outOfOrder, overBudget, ranAfterItsEnd, outOfTurn;

active [N] proctype order() {
	byte n, old; /* the order that it replaces, or itself for none */
	bool urgent, inTurn;
end:
	do
	:: atomic {
		state[_pid] == NONE && (_pid == 0 || state[_pid - 1] != NONE) ->
		select (n : 1 .. LAST); select (urgent : 0 .. 1); select (inTurn : 0 .. 1); select (old : 0 .. _pid);
		d_step {
			place(n, urgent);
			if
			:: fits && (old == _pid || open(old) && !cancelling[old]) ->
				if
				:: old != _pid -> cancel(old)
				:: else
				fi;
				grant(_pid, n, inTurn); send()
			:: else
			fi;
			n = 0; old = 0; urgent = false; inTurn = false
		}
	}
	:: d_step { state[_pid] == GRANTED -> state[_pid] = SEALED; send(); skip }
	:: d_step { open(_pid) -> cancel(_pid); send(); skip }
	:: atomic {
		sent[_pid] != 0 ->
		select (n : 0 .. 6);
		d_step {
			if
			:: sent[_pid] & 1 << n -> take(_pid, n)
			:: else
			fi;
			n = 0
		}
	}
	:: d_step { sentCancel[_pid] && aboard[_pid] != RAN -> aboard[_pid] = DROPPED }
	:: d_step { state[_pid] == SEALED && aboard[_pid] >= RAN -> state[_pid] = aboard[_pid] } /* a receipt */
	od
}

active proctype satellite() {
end:
	do
	:: d_step { now < LAST -> tick(); send(); skip }
	:: d_step { /* A restart voids the commands that wait, and the segments for the last boot. */
		for (j : 0 .. N - 1) {
			sent[j] = 0; sentCancel[j] = false;
			if
			:: aboard[j] == WAITING -> aboard[j] = NONE; numberAboard[j] = 0
			:: else
			fi
		}
		send(); skip
	}
	od
}
