/*
 * The stream that carries the copy to a station (internal/node/offsite/stream.go, internal/wire/keeper_stream.go).
 *
 * quorum.pml has a station take a piece, flush it and confirm it in one step, and shows that majorities of such steps lose nothing.
 * This model takes that step apart for one station, and shows that it still means the same: a leader counts only what was whole
 * on the disk, and nothing that came after a seal.
 *
 * Two leaders send one log of committed entries, each with pieces in flight, as when one has just replaced the other.
 * The station flushes any number of one stream's pieces together. It may lose power or its disk, a stream may break, and a new life
 * may seal the station and read it.
 *
 * Each of these changes one rule, and must fail:
 *   ANSWER_FIRST   the station answers before it has flushed
 *   CHECK_STREAM   a piece need only follow the one before it on its stream, and not the station's newest
 *   CHECK_FIRST    once a piece has been refused, the station takes those behind it
 *   COUNT_SENT     an answer counts for all that has been sent
 *   IGNORE_HEAD    an answer counts whatever head it shows
 *   MANY_RECORDS   each piece of a flush is a record of its own, so that a loss of power can leave a hole
 */

#define ENTRIES 3
#define SEAL    9                /* a head that no leader here has sent */
#define UPTO(p) ((1 << (p)) - 1) /* the set of the first p entries */

chan pieces[2] = [2] of { byte, byte };  /* the head that it follows, and its own */
chan answers[2] = [2] of { byte, byte }; /* the head of the last piece that it answers, and the station's newest */

/* The station. */
byte head, disk;
byte flushed;  /* the longest start of the log that was ever whole on the disk, before any seal */
byte previous[2];
byte faults;
bool sealed;

/* The leaders. */
bool open[2];
byte sent[2];

inline hang_up(i) {
	do
	:: pieces[i] ? _, _
	:: answers[i] ? _, _
	:: empty(pieces[i]) && empty(answers[i]) -> break
	od;
	open[i] = false; sent[i] = 0; previous[i] = 0
}

active [2] proctype leader() {
	byte through, shown;
end:	do
	:: atomic { !open[_pid] && head != SEAL -> open[_pid] = true; sent[_pid] = head; previous[_pid] = head } /* at a seal it halts */
	:: atomic {
		open[_pid] && sent[_pid] < ENTRIES && nfull(pieces[_pid]) ->
		select (through : sent[_pid] + 1 .. ENTRIES);
		pieces[_pid] ! sent[_pid], through; sent[_pid] = through; through = 0
	}
	:: atomic {
		answers[_pid] ? through, shown ->
#ifdef IGNORE_HEAD
		shown = through;
#endif
		if
		:: shown == through ->
#ifdef COUNT_SENT
			through = sent[_pid];
#endif
			assert(through <= flushed)
		:: else -> hang_up(_pid)
		fi;
		through = 0; shown = 0
	}
	:: atomic { open[_pid] && faults < 2 -> faults++; hang_up(_pid) }
	od
}

inline lose_power() { faults++; hang_up(0); hang_up(1) }

/* The station's lock keeps other streams, and a seal, out of a flush. */
inline flush(i) {
	newest = head; written = 0; refused = false;
	do
	:: pieces[i] ? follows, through ->
		if
#if defined(CHECK_STREAM)
		:: follows == previous[i] ->
#elif defined(CHECK_FIRST)
		:: follows == newest || refused ->
#else
		:: follows == newest ->
#endif
			written = written | UPTO(through) & ~UPTO(follows); newest = through; previous[i] = through
		:: else -> refused = true
		fi
	:: through > 0 -> break
	od;
	if
	:: head = newest; disk = disk | written;
		if
		:: !sealed && head > flushed && (disk & UPTO(head)) == UPTO(head) -> flushed = head
		:: else
		fi;
		answers[i] ! through, head
#ifdef ANSWER_FIRST
	:: faults < 2 -> lose_power(); answers[i] ! through, newest
#endif
#ifdef MANY_RECORDS
	:: faults < 2 && written != 0 -> head = newest; disk = disk | written & (1 << (newest - 1)); lose_power()
#endif
	:: faults < 2 -> lose_power()
	fi;
	assert(head == SEAL || (disk & UPTO(head)) == UPTO(head));
	follows = 0; through = 0; newest = 0; written = 0; refused = false
}

active proctype station() {
	byte follows, through, newest, written;
	bool refused;
end:	do
	:: atomic { nempty(pieces[0]) && nfull(answers[0]) -> flush(0) }
	:: atomic { nempty(pieces[1]) && nfull(answers[1]) -> flush(1) }
	:: atomic { !sealed && faults < 2 -> head = 0; disk = 0; lose_power() } /* it loses its disk */
	:: atomic { !sealed -> sealed = true; head = SEAL }                     /* a new life seals it, and reads all that it has */
	od
}
