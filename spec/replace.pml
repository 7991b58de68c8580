/*
 * A roll call while a replaced machine is still running (internal/wire/exchange.go, internal/platform/replica/rollcall.go).
 *
 * Replicas A and C replace the machine of B. The old one never hears of that, and goes on answering. The new one
 * calls the roll, and confirms an entry together with A or C. A then loses its disk, and with it the roster.
 *
 * Checked: A's roll call finds every confirmed entry.
 *
 * Each of these plants a mistake:
 *   LATE_NEWS     rosters follow a handshake, and are no part of it
 *   KEEP_ANSWERS  an answer still counts once its key is known to be replaced
 *   UNSAVED       a replica keeps rosters only in memory
 */
#define A 0
#define C 1
#define OLD 2
#define NEW 3

bool knows[4];   /* of the replacement */
bool has[4];     /* the entry */
bool confirmed;
bool wiped;      /* A lost its disk after the entry was confirmed */

inline handshake(x, y) {
#ifdef LATE_NEWS
  skip
#else
  knows[x] = knows[x] || knows[y]; knows[y] = knows[x]
#endif
}

active proctype newMachine() {
  knows[NEW] = true;
  knows[A] = true;
  knows[C] = true;
  atomic { if :: has[A] = true :: has[C] = true fi; has[NEW] = true; confirmed = true }
}

active proctype replicaA() {
  bool before, fromB, fromC, found;
  atomic { wiped = confirmed; knows[A] = false; has[A] = false };
#ifdef UNSAVED
  if :: knows[C] = false :: true fi;
#endif
  do
  :: atomic { !fromB && !knows[A] -> handshake(A, OLD); fromB = true; found = found || has[OLD] }
  :: atomic { !fromB && knows[NEW] -> knows[A] = true; fromB = true; found = found || has[NEW] }
  :: atomic { !fromC -> handshake(A, C); fromC = true; found = found || has[C] }
  :: atomic { fromB && fromC ->
       if
#ifndef KEEP_ANSWERS
       :: before != knows[A] -> before = knows[A]; fromB = false; fromC = false; found = false
#endif
       :: else -> assert(found || !wiped); break
       fi }
  od
}
