package wire

import (
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A relation is what a caller is to the process that it calls.
type relation int

const (
	unrelated relation = iota
	siblingToReplica
	partnerToReplica
	replicaToStation
	stationToSatellite
	relations
)

func relationOf(caller, server Identity) relation {
	switch [2]Role{caller.Role, server.Role} {
	case [2]Role{Replica, Replica}:
		if caller.Nation == server.Nation {
			return siblingToReplica
		}
		return partnerToReplica
	case [2]Role{Replica, Station}:
		return replicaToStation
	case [2]Role{Station, Satellite}:
		return stationToSatellite
	}
	return unrelated
}

// An access is all that one relation allows.
type access struct {
	// calls lists the methods that may be called, with how many calls of each one process may have open.
	calls map[string]int
	// The largest message that the caller, and the server, may send.
	requestBytes, answerBytes int
}

// segmentBytes has room for what wraps a segment, and for any report.
const segmentBytes = msg.MaxSegmentBytes + 1<<10

// logStreams allows for one nation's two logs, each with a stream in use and a replaced one that has not
// closed yet.
const logStreams = 2 * 2

// accessOf is the one table of who may call what. A method that it doesn't list can't be called.
func accessOf(c *charter.Charter, t relation) access {
	// A stream that has been replaced may linger for some seconds beside the new one.
	const few = 8
	// Each relayed ask is a call of its own, and lasts for up to two round trips.
	const relays = 64
	forEachLog := few + logStreams*len(c.Nations)
	switch t {
	case siblingToReplica:
		return access{requestBytes: 16 << 20, answerBytes: 16 << 20, calls: map[string]int{
			"/boreal.replica.v1.Replica/Send":     few,
			"/boreal.replica.v1.Replica/CallRoll": few,
			"/boreal.replica.v1.Replica/Leave":    few,
			"/boreal.replica.v1.Replica/Install":  few,
			Sibling_Time_FullMethodName:           few,
			Sibling_Serving_FullMethodName:        few,
			Mirror_Extent_FullMethodName:          forEachLog,
			Mirror_Copy_FullMethodName:            forEachLog,
			Partner_Follow_FullMethodName:         forEachLog,
		}}
	case partnerToReplica:
		return access{requestBytes: 256 << 10, answerBytes: 2 << 20, calls: map[string]int{
			Partner_Follow_FullMethodName:        forEachLog,
			Partner_Borrow_FullMethodName:        few,
			Partner_Relay_FullMethodName:         relays,
			Partner_BorrowRelayed_FullMethodName: relays,
			Partner_Motions_FullMethodName:       few,
			Partner_Time_FullMethodName:          few,
		}}
	case replicaToStation:
		return access{requestBytes: segmentBytes, answerBytes: segmentBytes, calls: map[string]int{Station_Attach_FullMethodName: few}}
	case stationToSatellite:
		return access{requestBytes: segmentBytes, answerBytes: segmentBytes, calls: map[string]int{Satellite_Pass_FullMethodName: few}}
	}
	return access{requestBytes: 1 << 10, answerBytes: 1 << 10}
}
