/*
 * A line to a partner's station may rest: the leader then sends few heartbeats, and takes the word of the
 * station's own nation that the station is there. See internal/node/stream_rest.go.
 *
 * A heartbeat may ask for a rest, under a number. The station agrees by naming that number in its answer.
 * Anything else that either end sends ends the rest. Each way of the stream keeps its order, and may fall
 * silent for good at any moment. Time is left out: the owner's word may come and go at any step.
 *
 * What must hold:
 *   - No rest hides a lost booking: a leader rests only while the station has all that was sent to it.
 *   - No station waits in vain for a leader that rests: once nothing is on its way, the station rests too.
 *
 * Each of these takes a rule out:
 *   NO_NUMBER    any agreement counts, and not only one to the last wish
 *   BOOK_AT_REST sending a booking does not end the rest
 *   NO_AGREEMENT any answer counts, as that of a station of wire 13
 *   HEAR_AT_REST a report does not end the leader's rest
 */
mtype = { beat, booking, report };
chan up = [2] of { mtype, byte };
chan down = [2] of { mtype, byte };

byte beats, asked, sent, taken;
bool leaderRests, stationRests, upLost, downLost;

#define sendUp(kind, number) if :: upLost :: !upLost -> up ! kind, number fi
#define sendDown(kind, number) if :: downLost :: !downLost -> down ! kind, number fi

active proctype line() {
	mtype kind;
	byte number;
end:
	do
	:: atomic { beats < 4 && nfull(up) ->
		beats++;
		if
		:: asked = beats
		:: asked != 0 && !leaderRests /* it repeats its wish */
		:: asked = 0
		fi;
		leaderRests = false;
		sendUp(beat, asked) }
	:: atomic { sent < 2 && nfull(up) ->
		sent++;
#ifndef BOOK_AT_REST
		asked = 0;
		leaderRests = false;
#endif
		sendUp(booking, 0) }
	:: atomic { nempty(down) ->
		down ? kind, number;
#if defined(NO_NUMBER)
		leaderRests = number != 0 && asked != 0;
#elif defined(NO_AGREEMENT)
		leaderRests = kind == beat && asked != 0 && sent == taken;
#elif defined(HEAR_AT_REST)
		leaderRests = kind == report && leaderRests || number != 0 && number == asked;
#else
		leaderRests = number != 0 && number == asked;
#endif
		}
	:: atomic { leaderRests -> leaderRests = false; asked = 0 } /* the owner's word is withdrawn */
	:: atomic { nempty(up) && nfull(down) ->
		up ? kind, number;
		stationRests = false;
		if
		:: kind == booking -> taken++
		:: kind == beat && number != 0 -> stationRests = true; sendDown(beat, number)
		:: kind == beat -> sendDown(beat, 0)
		:: kind == beat && number == 0 /* it has only just answered one */
		fi }
	:: atomic { nfull(down) -> stationRests = false; if :: sendDown(report, 0) :: sendDown(beat, 0) fi }
	:: upLost = true
	:: downLost = true
	:: assert(!leaderRests || taken == sent)
	:: assert(!leaderRests || stationRests || len(down) > 0 || downLost)
	od
}
