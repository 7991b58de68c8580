package wire

import "accord.example/boreal/internal/world/msg"

// A relation is what a caller is to the process that it calls.
type relation int

const (
	unrelated relation = iota
	siblingToReplica
	partnerToReplica
	replicaToStation
	stationToSatellite
	replicaToSatellite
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
	case [2]Role{Replica, Satellite}:
		return replicaToSatellite
	}
	return unrelated
}

// An access is all that one relation allows. Each process of the charter has this much to itself.
type access struct {
	services    []string // those that may be called
	trusted     bool     // any may, and messages are decoded however many parts they have
	patient     bool     // the link may be thin, so a silent connection is kept for longer; see dialer.go
	connections int
	// calls is how many of each method may be open, and streamsPerNation how many more of one that streams.
	calls, streamsPerNation int
	// The largest message that the caller, and the server, may send.
	requestBytes, answerBytes int
}

// MaxAnswerBytes bounds a message from a partner, a station or a satellite. The largest honest
// report is about half of it.
const MaxAnswerBytes = 2<<20 + 1<<10

// segmentBytes has room for what wraps a segment.
const segmentBytes = msg.MaxSegmentBytes + 1<<10

// maxConnectionsPerCaller is far more than the six that a partner's replica needs, since those
// that died in a cut linger for a while.
const maxConnectionsPerCaller = 64

// accesses is the one table of who may call what.
var accesses = [relations]access{
	unrelated:        {connections: 4, requestBytes: 1 << 10, answerBytes: 1 << 10},
	siblingToReplica: {trusted: true, connections: 256, calls: maxStreamsPerConnection, requestBytes: MaxMessageBytes, answerBytes: MaxMessageBytes},
	// A nation has two logs, and a stream that has been replaced may linger beside the new one.
	partnerToReplica: {services: []string{Partner_ServiceDesc.ServiceName, Route_ServiceDesc.ServiceName}, patient: true, connections: maxConnectionsPerCaller, calls: 32, streamsPerNation: 4,
		requestBytes: 512 << 10, answerBytes: MaxAnswerBytes},
	replicaToStation: {services: []string{Station_ServiceDesc.ServiceName, LogKeeper_ServiceDesc.ServiceName}, patient: true, connections: maxConnectionsPerCaller, calls: 8,
		requestBytes: segmentBytes, answerBytes: MaxAnswerBytes},
	replicaToSatellite: {services: []string{Pad_ServiceDesc.ServiceName}, connections: 4, calls: 32, requestBytes: 1 << 10, answerBytes: 64 << 10},
	stationToSatellite: {services: []string{Satellite_ServiceDesc.ServiceName}, connections: maxConnectionsPerCaller, calls: 8,
		requestBytes: segmentBytes, answerBytes: MaxAnswerBytes},
}
