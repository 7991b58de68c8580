/*
 * Which of a nation's rosters a process goes by (internal/rules/roster).
 *
 * The nation's true chain has four changes. Change 1 replaces the key of replica 0, change 3 bears the
 * grant of a second charter key, and 2 and 4 are routine. A thief branches off that chain wherever its keys
 * let it. The process is offered any chain at any time, and may lose its disk.
 *
 * The thief has one of these:
 *   OLD_MACHINE  replica 0's first key, and the first charter key
 *   NEW_MACHINE  one replica's key, and both charter keys
 *   MAJORITY     two replicas' keys, and the first charter key. The nation then reclaims its roster with change 3
 *
 * Checked: a process never goes back along the true chain; the thief of one machine never takes it off a chain
 * that bears that machine's newest key; and the whole true chain always wins.
 *
 * Each of these plants a mistake:
 *   ONE_SIGNER     one replica's signature is enough
 *   LAST_HEARD     the chain that came last wins
 *   LONGEST        the longer chain wins, whatever key it bears
 *   OLD_RECLAIMS   a grant of the same key lets it sign without the replicas
 *   FIRST_RECLAIM  of two chains under one key, the first heard wins even if it lacks the replicas' signatures
 */
#define LAST 4
#define GRANT 3

#ifdef MAJORITY
#define SIGNERS 2
#define RECLAIMED true
#else
#define SIGNERS 1
#define RECLAIMED false
#endif
#ifdef NEW_MACHINE
#define STOLEN 2
#else
#define STOLEN 1
#endif
#ifdef ONE_SIGNER
#define NEEDED 1
#else
#define NEEDED 2
#endif

#define keyAt(v) ((v) >= GRANT -> 2 : 1)

/* A chain is true up to version shared, and the thief's from there to its own version. */
typedef Chain { byte shared, version, key; bool reclaimed }
Chain held, offered;
byte published;

#define misled(c) (c.version > c.shared)
#define extends (offered.version > held.version && (misled(held) -> \
  offered.shared == held.shared && offered.key == held.key && offered.reclaimed == held.reclaimed : offered.shared >= held.version))

#if defined(LAST_HEARD)
#define outranks true
#elif defined(LONGEST)
#define outranks (offered.version > held.version)
#elif defined(FIRST_RECLAIM)
#define outranks (offered.key > held.key)
#else
#define outranks (offered.key == held.key -> held.reclaimed && !offered.reclaimed : offered.key > held.key)
#endif

inline trueChain(c, v) { c.shared = v; c.version = v; c.key = keyAt(v); c.reclaimed = RECLAIMED && v >= GRANT }

inline hear() {
  if
  :: extends || outranks ->
     bool goesBack = !misled(held) && !misled(offered) && offered.version < held.version;
     assert(!goesBack);
     bool hijacked = !misled(held) && misled(offered) && (held.key > STOLEN || held.key == STOLEN && SIGNERS == 1);
     assert(!hijacked);
     held.shared = offered.shared; held.version = offered.version; held.key = offered.key; held.reclaimed = offered.reclaimed
  :: else
  fi;
  trueChain(offered, 0); at = 0
}

active proctype world() {
  byte at;
  trueChain(held, 0);
  do
  :: published < LAST -> published++
  :: atomic { trueChain(held, 0) }
  :: atomic { select(at : 0 .. published); trueChain(offered, at); hear() }
  :: atomic { select(at : 0 .. published); trueChain(offered, at);
       if
       :: SIGNERS >= NEEDED && offered.key <= STOLEN -> offered.version++
       :: published >= GRANT - 1 && offered.key < STOLEN -> offered.version++; offered.key = STOLEN; offered.reclaimed = true
#ifdef OLD_RECLAIMS
       :: offered.key == STOLEN -> offered.version++; offered.reclaimed = true
#endif
       :: true
       fi;
       if :: misled(offered) -> offered.version = LAST + 1 :: true fi;
       hear() }
  :: published == LAST -> break
  od;
  trueChain(offered, LAST); hear();
  bool converged = held.shared == LAST && !misled(held);
  assert(converged)
}
