/*
 * A Raft group whose disks forget: the roll call and the fence of internal/platform/replica.
 *
 * A log is cut down to its last entry's term and the value of its first entry, which is enough to ask whether a term
 * can have two leaders, and whether a committed value can be replaced. A response is added to its receiver's tally at
 * once, but the receiver acts on the tally whenever it likes, and that stands for any delay. A leader's entry can arrive
 * at any time, even after the leader has gone. A cut is a step that isn't taken.
 *
 * With PAIR, a bare majority may pair up and part. pair.pml has those rules, and their mistakes.
 * With MARKS, the stations stand in for pairs. marks.pml has that design, which is not built.
 *
 * Not modelled: liveness, snapshots, reads, PreVote, and an operator's vouching.
 *
 * Each of these leaves out one part of the rule, and must fail:
 *   NO_ROLL_CALL     plain Raft
 *   ANY_MAJORITY     the asker counts itself towards a majority
 *   NO_FLOOR         it votes and campaigns on its own log
 *   NO_VOTED_TERM    it may vote in the highest term that it heard
 *   LOCAL_FENCE      only those who answer forget their tallies (enough for three, not for five)
 *   COUNT_STARTING   replicas that haven't caught up count towards a majority (the same)
 * WITNESS must fail too: it denies that a replica which forgot a commit can ever lead and commit again.
 */

#ifndef N
#define N 3
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
/* Who may campaign and who may restart, as bits. Five are too many to let everybody do everything, and only the
 * first three can ever campaign. TERMS is at most 3. */
#ifndef CANDIDATES
#define CANDIDATES 7
#endif
#ifndef RESTARTERS
#define RESTARTERS ALL
#endif

#define ALL          ((1 << N) - 1)
#define BIT(i)       (1 << (i))
#define HAS(set, i)  (((set) >> (i)) & 1)
#define COUNT(set)   (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAJORITY     (N / 2 + 1)
#define MAX(a, b)    ((a) > (b) -> (a) : (b))

mtype = { follower, candidate, leader, starting };

/* On disk. */
byte term[N];
byte voted;           /* who has voted in its present term */
byte last[N];         /* the term of the log's last entry; 0 for none */

/* In memory. */
mtype role[N] = follower;
byte tally[N];        /* who has voted for this candidate, or acknowledged this leader */
byte news[N];         /* whose session has changed since that tally began, unseen so far */
byte settled = ALL;   /* who has caught up since it started */
byte floor[N];
byte answered[N];     /* the roll call in progress: who has answered, */
byte remembering[N];  /* which of them had caught up, */
byte heard[N];        /* their highest term, */
byte best[N];         /* and their best log */

/* Seen only by the checker. */
byte value[TERMS + 1]; /* the first entry in the log of each term's leader; 0 while it has had none */
byte committed;
byte forgetful;        /* who has lost data and not caught up */
byte restarts;
bool begun;            /* somebody has campaigned; by symmetry, replica 0 is first */
#ifdef WITNESS
byte forgot_commit;
#endif

hidden byte k;

inline new_tally(i, first) {
  tally[i] = first; news[i] = 0
}

inline follow(i, t) {
  if
  :: term[i] < t -> term[i] = t; voted = voted & ~BIT(i); role[i] = follower; new_tally(i, 0)
  :: else
  fi
}

inline check_caught_up(i) {
  if
  :: !HAS(settled, i) && last[i] >= floor[i] ->
     settled = settled | BIT(i); forgetful = forgetful & ~BIT(i);
     floor[i] = 0; answered[i] = 0; remembering[i] = 0; best[i] = 0
  :: else
  fi
}

/* News for an empty tally is taken to arrive at once: later, it could only throw more away. */
inline change_session(i) {
  new_tally(i, tally[i] & BIT(i));
#ifndef LOCAL_FENCE
  for (k : 0 .. N - 1) {
    news[k] = news[k] | (tally[k] & ~BIT(k) -> BIT(i) : 0)
  };
#endif
  skip
}

#ifdef PAIR
#include "pair.pml"
#else
#define WORKS_WITH(i, j) true
#define COVERED(i) false
#define ask_about_pairs(i, j) skip
#define resume_pair(i) skip
#define end_looks(i) skip
#define any_old_pair(i) skip
#define TORN(i) false
#endif

#ifdef MARKS
#include "marks.pml"
#else
#define MAY_LEAD(i) true
#define MAY_APPLY(i) true
#define claim(i) skip
#define before_apply(i) skip
#define end_reading(i) skip
#endif

inline respond(i, to) {
  if
  :: HAS(news[to], i) -> new_tally(to, BIT(to))
  :: else
  fi;
  tally[to] = tally[to] | (WORKS_WITH(i, to) && WORKS_WITH(to, i) -> BIT(i) : 0)
}

inline acknowledge(i, t) {
  for (k : 0 .. N - 1) {
    if
    :: role[k] == leader && term[k] == t -> respond(i, k)
    :: else
    fi
  };
  skip /* a d_step can't end in a loop */
}

#define MAY_APPEND(i, t) (t <= TERMS && role[i] != starting && value[t] && term[i] <= t && !(role[i] == leader && term[i] == t))

inline append(i, t) {
  follow(i, t);
  role[i] = follower; new_tally(i, 0); last[i] = t;
  check_caught_up(i);
  acknowledge(i, t)
}

#define MAY_VOTE(i, c) (c < N && c != i && role[i] != starting && role[c] == candidate && \
  (term[i] < term[c] || term[i] == term[c] && !HAS(voted, i)) && last[c] >= last[i] && last[c] >= floor[i])

inline vote(i, c) {
  follow(i, term[c]);
  voted = voted | BIT(i);
  respond(i, c)
}

#ifdef ONE_ROLL_CALL /* smaller: a replica calls the roll once, in the order of the members' numbers */
#define MAY_ASK(i, j) (j < N && j != i && role[i] == starting && answered[i] < BIT(j))
#else
#define MAY_ASK(i, j) (j < N && j != i && !HAS(settled, i) && !HAS(answered[i], j))
#endif

inline ask(i, j) {
  if
  :: role[i] == starting -> change_session(j); heard[i] = MAX(heard[i], term[j])
  :: else
  fi;
  ask_about_pairs(i, j);
  answered[i] = answered[i] | BIT(j);
#if N > 3
  remembering[i] = remembering[i] | (settled & BIT(j));
#endif
  best[i] = MAX(best[i], last[j])
}

#if defined(NO_ROLL_CALL)
#define ENOUGH(i) true
#elif defined(ANY_MAJORITY)
#define ENOUGH(i) (COUNT(answered[i]) + 1 >= MAJORITY)
#elif defined(COUNT_STARTING)
#define ENOUGH(i) (COUNT(answered[i]) >= MAJORITY)
#else
#define ENOUGH(i) (COUNT(answered[i]) == N - 1 || COUNT(remembering[i]) >= MAJORITY || COVERED(i))
#endif

/* The first roll call lets the replica in. It calls again while it is behind, and each may replace the floor.
 * The code heeds only those that lower it, which is like one that is never answered in full. */
inline heed(i) {
  resume_pair(i);
  if
  :: role[i] == starting ->
     follow(i, heard[i]);
     role[i] = follower; heard[i] = 0;
#if !defined(NO_VOTED_TERM) && !defined(NO_ROLL_CALL)
     voted = voted | BIT(i)
#endif
  :: else
  fi;
#ifndef NO_FLOOR
  floor[i] = best[i];
#endif
  answered[i] = 0; remembering[i] = 0; best[i] = 0;
  check_caught_up(i)
}

inline restart(i) {
  restarts++;
  end_looks(i); end_reading(i);
  role[i] = starting; settled = settled & ~BIT(i);
  floor[i] = 0; answered[i] = 0; remembering[i] = 0; best[i] = 0; heard[i] = 0;
  new_tally(i, 0); change_session(i)
}

/* The disk goes back to any earlier log, the empty one too, and forgets every term since. */
inline forget(i) {
  forgetful = forgetful | BIT(i); voted = voted & ~BIT(i);
  do
  :: last[i] > 0 -> last[i]--
  :: last[i] == 0 || value[last[i]] -> break
  od;
  term[i] = last[i];
  any_old_pair(i);
#ifdef WITNESS
  forgot_commit = forgot_commit | (committed && last[i] == 0 -> BIT(i) : 0)
#endif
}

active [N] proctype replica() {
end:
  do
  :: d_step {
       HAS(CANDIDATES & settled, _pid) && term[_pid] < TERMS && (begun || _pid == 0) ->
       begun = true; term[_pid]++; voted = voted | BIT(_pid); role[_pid] = candidate; new_tally(_pid, BIT(_pid))
     }
  :: d_step { MAY_VOTE(_pid, 0) -> vote(_pid, 0) }
  :: d_step { MAY_VOTE(_pid, 1) -> vote(_pid, 1) }
  :: d_step { MAY_VOTE(_pid, 2) -> vote(_pid, 2) }
  :: d_step {
       role[_pid] == candidate && COUNT(tally[_pid]) >= MAJORITY && MAY_LEAD(_pid) ->
       claim(_pid);
       assert(value[term[_pid]] == 0); /* one leader a term */
       value[term[_pid]] = (last[_pid] -> value[last[_pid]] : term[_pid]);
       role[_pid] = leader; last[_pid] = term[_pid]; new_tally(_pid, BIT(_pid))
     }
  :: d_step { MAY_APPEND(_pid, 1) -> append(_pid, 1) }
  :: d_step { MAY_APPEND(_pid, 2) -> append(_pid, 2) }
  :: d_step { MAY_APPEND(_pid, 3) -> append(_pid, 3) }
  :: d_step {
       role[_pid] == leader && COUNT(tally[_pid]) >= MAJORITY && MAY_APPLY(_pid) ->
       before_apply(_pid);
       assert(committed == 0 || committed == value[term[_pid]]); /* nothing committed is lost */
#ifdef WITNESS
       assert(!HAS(forgot_commit, _pid));
#endif
       committed = value[term[_pid]]
     }
  :: d_step { HAS(RESTARTERS, _pid) && restarts < RESTARTS -> restart(_pid) }
  :: atomic {
       HAS(RESTARTERS, _pid) && restarts < RESTARTS && term[_pid] > 0 && COUNT(forgetful | BIT(_pid)) < MAJORITY ->
       restart(_pid); forget(_pid)
     }
#ifdef PAIR
  PAIR_STEPS
#endif
#ifdef MARKS
  MARK_STEPS
#endif
  :: d_step { MAY_ASK(_pid, 0) -> ask(_pid, 0) }
  :: d_step { MAY_ASK(_pid, 1) -> ask(_pid, 1) }
  :: d_step { MAY_ASK(_pid, 2) -> ask(_pid, 2) }
  :: d_step { MAY_ASK(_pid, 3) -> ask(_pid, 3) }
  :: d_step { MAY_ASK(_pid, 4) -> ask(_pid, 4) }
  :: d_step { !HAS(settled, _pid) && ENOUGH(_pid) && !TORN(_pid) -> heed(_pid) }
  od
}
