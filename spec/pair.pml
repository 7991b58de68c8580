/*
 * The pair of internal/platform/replica/pair.go. rejoin.pml includes this, and has the elections, commits and old disks.
 *
 * PAIR, and OTHER_PAIR if given, are the bare majorities that may pair up, as bits. A replica pledges and parts whenever it
 * likes, which stands for any silence. It reads each sibling in a step of its own, and acts on what it read at any later
 * time, which stands for late answers. An old disk may show any pair at any stage. With BEGIN_PAIRED, PAIR has formed already.
 *
 * Each of these must fail:
 *   TIMEOUT       a replica leaves a pair without hearing from the others
 *   NO_CATCH_UP   it answers for the others before it has their terms and logs
 *   NO_RESUME     one that starts doesn't take up the pledge that the answers show
 *   KEEP_PAIRED   one that starts believes its own disk to be paired
 *   ONE_COVERS    among five, one paired answer ends a roll call
 *   ANY_BEHIND    a member counts as having forgotten if its log is merely behind the asker's
 * PAIR_WITNESS must fail too: it denies that an old disk can start on the word of its pair alone.
 * So must FORGOT_WITNESS: it denies that a replica can start beside a member that has forgotten the pair, and nobody else.
 */

#ifndef OTHER_PAIR
#define OTHER_PAIR 0
#endif
#ifndef PLEDGES
#define PLEDGES MAJORITY
#endif

#define APART   0
#define PARTING 1
#define PLEDGED 2
#define PAIRED  3

#define SET(p)       ((p) -> OTHER_PAIR : PAIR)
#define OTHERS(i, p) (SET(p) & ~BIT(i))
#define AT(i, p)     (2 * (i) + (p))

/* On disk. */
#ifdef BEGIN_PAIRED
byte stage[5] = { PAIRED, PAIRED,
#if N > 3
  PAIRED,
#else
  APART,
#endif
  APART, APART };
#else
byte stage[N];
#endif
byte which[N];       /* 0 for PAIR, 1 for OTHER_PAIR */

/* In memory. */
byte looked[N];      /* who has shown what the next stage needs, */
byte need_term[N];   /* their highest term, */
byte need_last[N];   /* and their best log */
byte named[N];       /* the roll call in progress: the pairs that an answer has named, */
byte clear[2 * N];   /* who of each doesn't rely on it, */
byte cover[2 * N];   /* and who of each is paired, or is shown to have forgotten */

byte pledges;
hidden byte p;

/* Pair.held, at the most that any disk could show: whatever was committed in a log before that went back. */
byte newest_commit;
byte held[N];
#define note_commit(i) newest_commit = MAX(newest_commit, term[i])
#define note_held(i)   held[i] = MAX(held[i], (last[i] < newest_commit -> last[i] : newest_commit))
#ifdef ANY_BEHIND
#define FORGOT(j, asker) (!HAS(settled, j) && last[j] < last[asker])
#else
#define FORGOT(j, asker) (!HAS(settled, j) && last[j] < held[j])
#endif

#define BOUND(j, p)      (stage[j] != APART && which[j] == (p))
#define RELIES(j, p)     (stage[j] >= PLEDGED && which[j] == (p))
#define WORKS_WITH(i, j) (stage[i] == APART || HAS(SET(which[i]), j))
/* Whom j's answer shows not to rely on a pair: everybody, itself, or nobody. */
#define DISPROVES(j, p)  (HAS(settled, j) && !BOUND(j, p) && (HAS(SET(p), j) || stage[j] == PAIRED))
#define CLEARS(j, p)     (DISPROVES(j, p) -> ALL : (RELIES(j, p) -> 0 : BIT(j)))

#ifdef ONE_COVERS
#define COVERED_BY(i, p) (cover[AT(i, p)] != 0)
#else
#define COVERED_BY(i, p) (HAS(SET(p), i) && cover[AT(i, p)] == OTHERS(i, p))
#endif
#define COVERED(i)       (COVERED_BY(i, 0) || COVERED_BY(i, 1))
#ifdef NO_RESUME
#define OWES(i, p)       (BOUND(i, p) && clear[AT(i, p)] != OTHERS(i, p))
#else
#define OWES(i, p)       ((BOUND(i, p) || HAS(named[i], p)) && clear[AT(i, p)] != OTHERS(i, p))
#endif
#define TORN(i)          (role[i] == starting && OWES(i, 0) && OWES(i, 1))

/* The code reads everybody twice, and starts over if a session has changed. So a reading that is not complete ends here. */
inline end_looks(i) {
  for (k : 0 .. N - 1) {
    if
    :: k == i || stage[k] == PLEDGED && HAS(looked[k], i) && looked[k] != OTHERS(k, which[k]) ->
       looked[k] = 0; need_term[k] = 0; need_last[k] = 0
    :: else
    fi
  };
  end_roll_call(i)
}

inline end_roll_call(i) {
  named[i] = 0; clear[AT(i, 0)] = 0; clear[AT(i, 1)] = 0; cover[AT(i, 0)] = 0; cover[AT(i, 1)] = 0
}

inline enter(i, next, pair) {
  stage[i] = next; which[i] = pair; end_looks(i); change_session(i)
}

inline ask_about_pairs(i, j) {
  for (p : 0 .. 1) {
    if
    :: HAS(SET(p), i) ->
       cover[AT(i, p)] = cover[AT(i, p)] | (BOUND(j, p) && stage[j] == PAIRED || HAS(SET(p), j) && FORGOT(j, i) -> BIT(j) : 0);
       if
       :: role[i] == starting ->
          named[i] = named[i] | (BOUND(j, p) -> BIT(p) : 0);
          clear[AT(i, p)] = clear[AT(i, p)] | (FORGOT(j, i) && stage[i] == PAIRED -> 0 : CLEARS(j, p)) & OTHERS(i, p)
       :: else
       fi
    :: else
    fi
  };
  skip
}

inline resume_pair(i) {
#ifdef PAIR_WITNESS
  assert(!(HAS(forgetful, i) && committed && answered[i] == OTHERS(i, 0)));
#endif
#ifdef FORGOT_WITNESS
  assert(!(role[i] == starting && answered[i] == forgetful && forgetful == BIT(1) && stage[1] == APART));
#endif
  p = OWES(i, 1);
  if
  :: role[i] != starting
#ifdef KEEP_PAIRED
  :: role[i] == starting && stage[i] == PAIRED
#endif
  :: else ->
     stage[i] = (!OWES(i, p) -> APART : (BOUND(i, p) && stage[i] == PAIRED && COVERED_BY(i, p) -> PAIRED : PLEDGED));
     which[i] = p
  fi;
  end_roll_call(i)
}

inline any_old_pair(i) {
  if
  :: stage[i] = APART; which[i] = 0
  :: HAS(PAIR, i) -> if :: stage[i] = PARTING :: stage[i] = PLEDGED :: stage[i] = PAIRED fi; which[i] = 0
  :: HAS(OTHER_PAIR, i) -> if :: stage[i] = PARTING :: stage[i] = PLEDGED :: stage[i] = PAIRED fi; which[i] = 1
  fi
}

#define MAY_LOOK(i, j) (j < N && j != i && \
  (stage[i] == PLEDGED && !HAS(looked[i], j) && HAS(settled, i) && HAS(settled, j) && RELIES(j, which[i]) || \
   stage[i] == PARTING && role[i] != starting && CLEARS(j, which[i]) & OTHERS(i, which[i]) & ~looked[i]))

inline look(i, j) {
  if
  :: stage[i] == PLEDGED ->
#ifndef NO_CATCH_UP
     need_term[i] = MAX(need_term[i], term[j]); need_last[i] = MAX(need_last[i], last[j]);
#endif
     looked[i] = looked[i] | BIT(j)
  :: else -> looked[i] = looked[i] | CLEARS(j, which[i]) & OTHERS(i, which[i])
  fi
}

#define SEEN_ALL(i) (looked[i] == OTHERS(i, which[i]))
#ifdef TIMEOUT
#define MAY_LEAVE(i) true
#else
#define MAY_LEAVE(i) SEEN_ALL(i)
#endif
#define MAY_PART(i) (stage[i] >= PLEDGED && role[i] != starting)
#define MAY_PLEDGE(i, p) (stage[i] == APART && HAS(settled & SET(p), i) && pledges < PLEDGES)

#define PAIR_STEPS \
  :: d_step { MAY_PLEDGE(_pid, 0) -> pledges++; enter(_pid, PLEDGED, 0) } \
  :: d_step { MAY_PLEDGE(_pid, 1) -> pledges++; enter(_pid, PLEDGED, 1) } \
  :: d_step { \
       stage[_pid] == PLEDGED && SEEN_ALL(_pid) && term[_pid] >= need_term[_pid] && last[_pid] >= need_last[_pid] -> \
       enter(_pid, PAIRED, which[_pid]) \
     } \
  :: d_step { MAY_PART(_pid) -> enter(_pid, PARTING, which[_pid]) } \
  :: d_step { stage[_pid] == PARTING && role[_pid] != starting && MAY_LEAVE(_pid) -> enter(_pid, APART, 0) } \
  :: d_step { MAY_LOOK(_pid, 0) -> look(_pid, 0) } \
  :: d_step { MAY_LOOK(_pid, 1) -> look(_pid, 1) } \
  :: d_step { MAY_LOOK(_pid, 2) -> look(_pid, 2) } \
  :: d_step { MAY_LOOK(_pid, 3) -> look(_pid, 3) } \
  :: d_step { MAY_LOOK(_pid, 4) -> look(_pid, 4) }
