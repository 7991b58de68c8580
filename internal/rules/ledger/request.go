package ledger

import (
	"cmp"
	"math"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger/input"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Limits on a request.
const (
	MaxIDBytes    = input.MaxNameBytes
	MaxLabelBytes = 128
	MaxNoteBytes  = 512
	MaxDurationS  = escrow.HourS
	maxTime       = 1 << 40
)

// An InvalidError says which field of a command is wrong, and what to do.
type InvalidError = input.InvalidError

func invalid(field, format string, args ...any) error { return input.Invalid(field, format, args...) }
func checkName(field, name string) error              { return input.CheckName(field, name) }

// Check says what is wrong with a request, whenever it is sent.
func (r *Request) Check(c *charter.Charter) error {
	if err := checkName("id", r.GetId()); err != nil {
		return err
	}
	switch {
	case len(r.Note) > MaxNoteBytes || !utf8.ValidString(r.Note):
		return invalid("note", "give at most %d bytes of text", MaxNoteBytes)
	case len(r.Label) > MaxLabelBytes || strings.ContainsFunc(r.Label, unicode.IsControl):
		return invalid("label", "give at most %d bytes of printable text", MaxLabelBytes)
	case (r.Target == nil || r.OnSatellite) && (r.Satellite < 0 || int(r.Satellite) >= len(c.Satellites)):
		return invalid("satellite", "there is no satellite %d; give 0 to %d, or a target", r.Satellite, len(c.Satellites)-1)
	case r.OnSatellite && c.Satellites[r.Satellite].Kind != charter.Imaging:
		return invalid("satellite", "satellite %d is a relay, and can't image a target; give an imager, or leave one of the two out", r.Satellite)
	case r.Target != nil && !(math.Abs(r.Target.LonDeg) <= 180 && math.Abs(r.Target.LatDeg) <= 90):
		return invalid("target", "give a longitude from -180 to 180, then a latitude from -90 to 90")
	case r.DurationS < 1 || r.DurationS > MaxDurationS:
		return invalid("duration_s", "give 1 to %d seconds", MaxDurationS)
	case r.EnergyJ < 0 || r.EnergyJ > math.MaxInt32:
		return invalid("energy_j", "give 0 to %d joules", math.MaxInt32)
	case r.StorageMb < 0 || r.StorageMb > math.MaxInt32:
		return invalid("storage_mb", "give 0 to %d megabytes", math.MaxInt32)
	case r.NotBefore < 0 || r.NotBefore > maxTime:
		return invalid("not_before", "give a time during the mission")
	case r.NotAfter < 0 || r.NotAfter > maxTime:
		return invalid("not_after", "give a time during the mission")
	case r.NotAfter != 0 && r.NotAfter-r.NotBefore < r.DurationS:
		return invalid("not_after", "it must be at least duration_s after not_before")
	case r.GetMaxBorrowedS() < 0 || r.GetMaxBorrowedS() > math.MaxInt32:
		return invalid("max_borrowed_s", "give 0 to %d seconds", math.MaxInt32)
	case r.Acknowledge < Request_UNSTATED || r.Acknowledge > Request_IN_TURN:
		return invalid("acknowledge", "give now or in_turn")
	}
	return cmp.Or(r.checkImage(), r.checkFleet(c), r.checkReplaces())
}

// CheckTimely says if a new request's range is over, or not yet in reach.
func (r *Request) CheckTimely(now, horizonS int64) error {
	switch {
	case r.NotAfter != 0 && r.NotAfter <= now:
		return invalid("not_after", "it has passed; the mission time is %s", stamp(now))
	case r.NotBefore+r.DurationS > now+horizonS:
		return invalid("not_before", "orders reach only to %s for now; send it again nearer its time", stamp(now+horizonS))
	}
	return nil
}

// Range returns the seconds that a request allows, of those from now to the horizon.
func (r *Request) Range(now, horizonS int64) escrow.Run {
	allowed := escrow.Run{Start: max(r.NotBefore, now), End: now + horizonS}
	if r.NotAfter != 0 {
		allowed.End = min(allowed.End, r.NotAfter)
	}
	return allowed
}

func (r *Request) clone() *Request { return decode(msg.Encode(r), new(Request)) }

// Budget is the energy and storage that a request needs.
func (r *Request) Budget() charter.Budget {
	return charter.Budget{EnergyJ: r.EnergyJ, StorageMB: r.StorageMb}
}

// Window is the seconds that an order was granted, if it was.
func (o *Order) Window() escrow.Run {
	return escrow.Run{Start: o.Start, End: o.Start + o.Request.DurationS}
}

func stamp(t int64) string { return time.Unix(t, 0).UTC().Format(time.RFC3339) }
