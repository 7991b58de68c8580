package web

import (
	"cmp"
	"context"
	"slices"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// endOfTime is the first second of the year 9000, which leaves room to add to
// any time that we take, and still write it as RFC 3339.
const endOfTime = 221_845_392_000

var acknowledgments = map[client.Acknowledge]ledger.Request_Acknowledge{
	"": ledger.Request_UNSTATED, client.Now: ledger.Request_NOW, client.InTurn: ledger.Request_IN_TURN,
}

// checkRequest fills in an order's defaults, for every door, and refuses what is wrong with it whenever it is sent.
// Whether its window is past or too far off is for the ledger to say, since a
// late retry must still find its order.
func checkRequest(c *charter.Charter, r *client.Request) (*ledger.Request, *problem) {
	if wrong := cmp.Or(checkName("id", r.ID), checkTime("not_before", r.NotBefore), checkTime("not_after", r.NotAfter)); wrong != nil {
		return nil, wrong
	}
	acknowledge, known := acknowledgments[r.Acknowledge]
	request := &ledger.Request{
		Id: r.ID, Attempt: r.Attempt, NotBefore: seconds(r.NotBefore), NotAfter: seconds(r.NotAfter),
		DurationS: r.DurationS, Acknowledge: acknowledge, Queue: r.IfShort == client.Queue, Note: r.Note, Label: r.Label,
		Urgent: r.Priority == client.Urgent, Replaces: r.Replaces, MaxBorrowedS: r.MaxBorrowedS,
	}
	switch {
	case !known:
		return nil, invalid.about("acknowledge", "give now or in_turn, not %.40q", r.Acknowledge)
	case r.Priority != "" && r.Priority != client.Routine && r.Priority != client.Urgent:
		return nil, invalid.about("priority", "give routine or urgent, not %.40q", r.Priority)
	case r.IfShort != "" && r.IfShort != client.Refuse && r.IfShort != client.Queue:
		return nil, invalid.about("if_short", "give refuse or queue, not %.40q", r.IfShort)
	case r.Satellite == nil && r.Target == nil:
		return nil, invalid.about("satellite", "give a satellite, a target or both")
	}
	kind := charter.Imaging
	if r.Satellite != nil {
		if wrong := checkIndex("satellite", *r.Satellite, len(c.Satellites)); wrong != nil {
			return nil, wrong
		}
		request.Satellite, kind = int32(*r.Satellite), c.Satellites[*r.Satellite].Kind
	}
	if r.Target != nil {
		request.Target, request.OnSatellite = &msg.Point{LonDeg: r.Target[0], LatDeg: r.Target[1]}, r.Satellite != nil
	}
	var wrong *problem
	if request.Image, wrong = checkImage(r.Image); wrong != nil {
		return nil, wrong
	}
	usual := escrow.Most(kind.Draw(r.DurationS), request.SafeCost(c))
	request.EnergyJ, request.EnergySource = orUsual(r.EnergyJ, r.ZeroEnergy, usual.EnergyJ)
	request.StorageMb, request.StorageSource = orUsual(r.StorageMB, r.ZeroStorage, usual.StorageMB)
	if err := request.Check(c); err != nil {
		return nil, explain(err)
	}
	return request, nil
}

// checkPriority needs no fresh ledger, since a token's rights never change.
func checkPriority(ctx context.Context, priority client.Priority) *problem {
	if priority == client.Urgent && callerOf(ctx).RoutineOnly {
		return forbidden.about("priority", "this token may send only routine orders; an administrator can make one that may send urgent ones")
	}
	return nil
}

func orUsual(given int64, evenZero bool, usual int64) (int64, ledger.Request_Source) {
	if evenZero || given != 0 {
		return given, ledger.Request_GIVEN
	}
	return usual, ledger.Request_DEFAULT
}

// checkName keeps ids and names fit for URLs, logs and terminals.
func checkName(field, name string) *problem {
	fit := len(name) >= 1 && len(name) <= ledger.MaxIDBytes
	for i := 0; fit && i < len(name); i++ {
		c := name[i]
		fit = 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' ||
			i > 0 && (c == '-' || c == '_' || c == '.' || c == ':')
	}
	if !fit {
		return invalid.about(field, "give 1 to %d letters, digits and - _ . : that start with a letter or digit", ledger.MaxIDBytes)
	}
	return nil
}

func checkTime(field string, t time.Time) *problem {
	switch {
	case t.IsZero():
		return nil
	case t.Unix() <= 0 || t.Unix() >= endOfTime:
		return invalid.about(field, "give a time during the mission; /v1/status shows the present one")
	case t.Nanosecond() != 0:
		return invalid.about(field, "give a whole second")
	}
	return nil
}

// checkIndex checks the number of a satellite, a station or a nation, before
// narrowing it could make it another's.
func checkIndex(field string, index, count int) *problem {
	if index < 0 || index >= count {
		return invalid.about(field, "there is no number %d in this Accord; give 0 to %d", index, count-1)
	}
	return nil
}

// checkIndexes returns a set of such numbers as the ledger keeps it: rising.
func checkIndexes(field string, indexes []int, count int) (set []int32, _ *problem) {
	for _, index := range indexes {
		if wrong := checkIndex(field, index, count); wrong != nil {
			return nil, wrong
		}
		set = append(set, int32(index))
	}
	slices.Sort(set)
	return slices.Compact(set), nil
}

func ints(narrow []int32) []int {
	wide := make([]int, len(narrow))
	for i, n := range narrow {
		wide[i] = int(n)
	}
	return wide
}

// seconds and moment convert between the API's times and the ledger's. In both
// the zero value means that none was given.
func seconds(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.Unix()
}

func moment(seconds int64) time.Time {
	if seconds == 0 {
		return time.Time{}
	}
	return time.Unix(seconds, 0).UTC()
}
