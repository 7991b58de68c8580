package campaign

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Limits on one campaign.
const (
	MaxIDBytes     = 96 // its orders' ids are longer
	MaxScenes      = 10_000
	MaxTotalScenes = 100_000 // in all its rounds
	MinEveryS      = 600
	MaxDays        = 366

	maxS = MaxDays * 24 * escrow.HourS
)

// An InvalidError says which field of a campaign is wrong, and what to do.
type InvalidError struct{ Field, Why string }

func (e *InvalidError) Error() string { return e.Field + ": " + e.Why }

func invalid(field, format string, args ...any) error {
	return &InvalidError{field, fmt.Sprintf(format, args...)}
}

// Plan checks a campaign that comes at some time, and lays out its rounds. The last round ends with the
// campaign, so it may be up to half a period shorter or longer than the others.
func (s *Start) Plan(c *charter.Charter, now int64) (*Plan, error) {
	p := &Plan{Start: max(s.NotBefore, now), EveryS: s.EveryS, Rounds: 1, Scenes: int32(len(s.Area.GetCentres()) / 2), DurationS: s.DurationS}
	p.End = cmp.Or(s.NotAfter, p.Start+c.HorizonS)
	switch leastEveryS := max(MinEveryS, 2*s.DurationS); {
	case s.Id == "" || len(s.Id) > MaxIDBytes || strings.Contains(s.Id, "~"):
		return nil, invalid("id", "give 1 to %d bytes, with no tilde", MaxIDBytes)
	case p.Scenes == 0 || p.Scenes > MaxScenes:
		return nil, invalid("geometry", "give an area of 1 to %d scenes", MaxScenes)
	case p.End-s.DurationS <= now+c.CutoffS:
		return nil, invalid("not_after", "it has passed, or is about to; the mission time is %s", time.Unix(now, 0).UTC().Format(time.RFC3339))
	case p.End > now+maxS:
		return nil, invalid("not_after", "a campaign must end within %d days from now", MaxDays)
	case s.EveryS == 0:
		return p, nil
	case s.EveryS < leastEveryS || s.EveryS > maxS:
		return nil, invalid("every_s", "give from %d seconds to %d days", leastEveryS, MaxDays)
	case s.NotAfter == 0:
		return nil, invalid("not_after", "say when a campaign that repeats is to end")
	}
	if s.NotBefore != 0 { // the rounds keep to the desk's times, though the first may have begun
		p.Start -= (p.Start - s.NotBefore) % s.EveryS
	}
	rounds := max(1, (p.End-p.Start+s.EveryS/2)/s.EveryS)
	if rounds*int64(p.Scenes) > MaxTotalScenes {
		return nil, invalid("every_s", "%d rounds of %d scenes are more than the %d that a campaign may order; repeat less often, or end sooner", rounds, p.Scenes, MaxTotalScenes)
	}
	p.Rounds = int32(rounds)
	return p, nil
}

// Digest sums up what a desk sent, given its template without any default that may change. It leaves
// out the scenes, which another replica may have laid out differently.
func (s *Start) Digest(template []byte) []byte {
	asked := clone(s)
	asked.Template = template
	asked.Area = &Area{Geometry: s.Area.GetGeometry(), SceneKm: s.Area.GetSceneKm()}
	sum := sha256.Sum256(msg.Encode(asked))
	return sum[:]
}

// Total is how many scenes there are in all rounds.
func (p *Plan) Total() int32 { return p.Rounds * p.Scenes }

// Round returns the time that a round's images are to be taken in.
func (p *Plan) Round(round int32) escrow.Run {
	start := p.Start + int64(round)*p.EveryS
	if round == p.Rounds-1 {
		return escrow.Run{Start: start, End: p.End}
	}
	return escrow.Run{Start: start, End: start + p.EveryS}
}

// RoundAt returns the round that a time is in, or the nearest.
func (p *Plan) RoundAt(t int64) int32 {
	return int32(max(0, min((t-p.Start)/max(p.EveryS, 1), int64(p.Rounds)-1)))
}

func (p *Plan) roundOf(scene int32) escrow.Run { return p.Round(scene / p.Scenes) }

// OrderID names the order for one try at a scene. No desk's id has a tilde, and the serial keeps it apart
// from the orders of a forgotten campaign that had the same id.
func (c *Campaign) OrderID(scene, try int32) string {
	return fmt.Sprintf("%s~%d.%d.%d.%d", c.Id, c.firstSerial(), scene/c.Plan.Scenes, scene%c.Plan.Scenes, try)
}

// Of returns the id of the campaign that made an order, or nothing.
func Of(orderID string) string { return orderID[:max(strings.IndexByte(orderID, '~'), 0)] }
