/*
 * A design that is NOT built: the stations, and no pair, end a roll call while replicas are dead. rejoin.pml includes this
 * with MARKS. journal/stations-in-place-of-pairs.md says why it is not built.
 *
 * A majority of the stations is one register that never forgets, which quorum.pml justifies. It holds a term and a mark.
 *   - A candidate that has won claims its term there before it appends anything. No term is given twice, and none
 *     to a log that is behind the mark.
 *   - A leader marks its log's end there, unless a later term is claimed. Only then is the entry applied.
 *   - A replica that starts takes the term as voted in, and the mark as its floor. It needs no sibling's answer.
 *
 * Each of these must fail:
 *   NO_CLAIM     the stations learn of a term only with its first mark
 *   BLIND_CLAIM  the mark is compared only at a start, though a leader may still count what the starter has forgotten
 *   ANY_MARK     they take a mark from a leader whose term is over
 *   APPLY_FIRST  an entry is applied once most replicas have it, and only answers wait for the mark, as they do for the copy
 * MARKS_WITNESS must fail too: it denies that a replica which forgot a commit can start with a sibling silent.
 */

byte claimed;
byte marked;
byte has_read; /* who has read the stations since it started */

#ifdef NO_CLAIM
#define MAY_LEAD(i) true
#define claim(i)    skip
#else
#ifdef BLIND_CLAIM
#define MAY_LEAD(i) (term[i] > claimed)
#else
#define MAY_LEAD(i) (term[i] > claimed && last[i] >= marked)
#endif
#define claim(i)    claimed = term[i]
#endif

#ifdef ANY_MARK
#define MAY_MARK(i) true
#else
#define MAY_MARK(i) (term[i] >= claimed)
#endif

inline mark(i) {
  marked = MAX(marked, term[i]); claimed = MAX(claimed, term[i])
}

#ifdef APPLY_FIRST
#define MAY_APPLY(i)    true
#define before_apply(i) skip
#else
#define MAY_APPLY(i)    MAY_MARK(i)
#define before_apply(i) mark(i)
#endif

#undef COVERED
#define COVERED(i)     (HAS(has_read, i) && role[i] == starting)
#define end_reading(i) has_read = has_read & ~BIT(i)

inline read_stations(i) {
#ifdef MARKS_WITNESS
  assert(!(HAS(forgetful, i) && last[i] < marked && COUNT(answered[i]) < N - 1));
#endif
  has_read = has_read | BIT(i); heard[i] = MAX(heard[i], claimed); best[i] = MAX(best[i], marked)
}

#define MARK_STEPS \
  :: d_step { role[_pid] == starting && !HAS(has_read, _pid) -> read_stations(_pid) } \
  :: d_step { role[_pid] == leader && COUNT(tally[_pid]) >= MAJORITY && MAY_MARK(_pid) -> mark(_pid) }
