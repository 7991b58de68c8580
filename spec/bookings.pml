/*
 * How an owner keeps one contact's booking up to date at a station (internal/wire/bookings.go, internal/rules/control/booking).
 *
 * A station opens each stream by naming what it holds. The leader sends a newer segment as a patch to the last one that it sent,
 * without waiting for any answer. A station that lacks that one says so, and is sent the whole.
 * Meanwhile streams break, leaders change, the station turns a booking down for want of room, or restarts on an old, empty or damaged disk.
 *
 * It shows that the station holds only what a leader signed, and that whenever nothing is under way it has the newest
 * segment, unless it has turned that down. Two leaders sign different bytes for one revision of the lane.
 *
 * Each of these changes one rule, and must fail:
 *   NO_SUM        a patch is applied to whatever the station has
 *   TRUST_DISK    the station names a booking from its disk without checking the sum
 *   ANY_REVISION  the leader is content with any booking that the station names
 *   TRUST_SENT    a new stream goes by what was sent on the last
 *   LOSE_LACKS    the station's complaint may be dropped, as its other messages may
 *   NO_RESEND     the leader ignores a complaint
 */

#define REVISIONS 4
#define FAULTS    3
#define NONE      0
#define GARBAGE   255
#define SEGMENT(revision, term) (10 * (revision) + (term))
#define REVISION(segment)       ((segment) / 10)

chan down = [3] of { byte, byte }; /* a segment, and the one that it is a patch to, or NONE */
chan up = [3] of { byte };         /* the segment that a patch did not give */

byte lane = 1, term, faults;
bool open;

/* The leader. */
byte booked; /* the revision that it has sent on this stream, or found */
byte last, whole;
bool lacked;

/* The station. A damaged booking keeps its label. */
byte label, held, disk, refused;

inline hang_up() {
	do
	:: down ? _, _
	:: up ? _
	:: empty(down) && empty(up) -> break
	od;
	open = false
}

inline send(segment) {
	if
	:: last == NONE || lacked -> down ! segment, NONE; whole = segment
	:: else -> down ! segment, last
	fi;
	last = segment; lacked = false
}

inline book(rebuilt) {
	if
	:: label = got; held = rebuilt; assert(held != GARBAGE)
	:: faults < FAULTS -> faults++; refused = REVISION(got)
	fi
}

active proctype all() {
	byte got, base;
end:	do
	:: atomic { lane < REVISIONS -> lane++ }
	:: atomic { !open ->
		open = true; whole = NONE; lacked = false;
#ifndef TRUST_SENT
		booked = 0;
#endif
		if
		:: last != label -> last = NONE
		:: else
		fi;
		if
#ifdef ANY_REVISION
		:: label != NONE -> booked = lane
#endif
		:: REVISION(label) == lane -> booked = lane
		:: else
		fi
	}
	:: atomic { open && booked != lane && nfull(down) -> booked = lane; send(SEGMENT(lane, term)) }
	:: atomic { open && lacked && nfull(down) -> got = last; send(got); got = 0 }
	:: atomic { up ? got ->
#ifdef NO_RESEND
		whole = got;
#endif
		lacked = lacked || last != NONE && REVISION(got) > REVISION(whole); got = 0
	}
	:: atomic { nempty(down) && nfull(up) -> down ? got, base;
		if
		:: REVISION(label) >= REVISION(got) -> skip
		:: else ->
			if
			:: base == NONE || base == held -> book(got)
#ifdef NO_SUM
			:: base != NONE && base != held -> book(GARBAGE)
#endif
#ifdef LOSE_LACKS
			:: base != NONE && base != held -> skip
#endif
			:: base != NONE && base != held -> up ! got
			fi
		fi;
		got = 0; base = 0
	}
	:: atomic { disk != label -> disk = label }
	:: atomic { faults < FAULTS -> faults++; hang_up();
		if
		:: skip
		:: term++; last = NONE; booked = 0
		:: label = disk; held = disk
		:: label = NONE; held = NONE; disk = NONE
#ifdef TRUST_DISK
		:: label = disk; held = GARBAGE
#endif
		fi
	}
	:: atomic { open && booked == lane && !lacked && empty(down) && empty(up) ->
		assert(REVISION(held) == lane || refused == lane)
	}
	od
}
