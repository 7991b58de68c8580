// Package pilot says which nation speaks for a satellite, what form a blackout or an outage must have, and whether
// fresh elements can be believed. The ground and the satellites use the same rules.
//
// Nothing that a pilot says moves quota. A lie can cost orders, but never makes two overlap or one run twice.
package pilot

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	// MaxClosures bounds those of one satellite or station, since a pilot carries its blackouts up in every segment.
	MaxClosures = 8
	// MaxReasonBytes bounds the text that goes with each.
	MaxReasonBytes = 200
	// MinClosureS spans many of every nation's blocks, so a pilot can't close only its rivals' seconds.
	MinClosureS = 600
	// Forever is the end of a closure that lasts until it is lifted.
	Forever = 1 << 37
)

// What can be wrong with one closure.
var (
	ErrSpan   = fmt.Errorf("it must end at least %d minutes after it starts", MinClosureS/60)
	ErrReason = fmt.Errorf("a reason is at most %d bytes of printable text", MaxReasonBytes)
)

// Of returns a satellite's pilot. That is the one in the charter, or while its mandate there is revoked, the next nation that has one.
func Of(c *charter.Charter, mandates *escrow.Mandates, satellite int) int {
	return Closers(c, mandates, satellite)[0]
}

// Closers returns the nations whose blackouts count on a satellite: its pilot, and those that may have stood in for a revoked one
// and still have their mandates. A reinstatement would otherwise open a satellite that a stand-in had closed for a manoeuvre.
func Closers(c *charter.Charter, mandates *escrow.Mandates, satellite int) (nations []int) {
	for i := range c.Nations {
		nation := (c.Pilot(satellite) + i) % len(c.Nations)
		if _, live := mandates.Current(nation, satellite); live {
			if nations = append(nations, nation); mandates.RevokedThrough(nation, satellite) == 0 {
				break
			}
		}
	}
	if nations == nil {
		return []int{c.Pilot(satellite)}
	}
	return nations
}

// Disowned reports whether a list of blackouts may be a thief's: its mandate has been revoked, and the nation has a later one.
func Disowned(mandates *escrow.Mandates, satellite, nation int, mandate uint32) bool {
	current, _ := mandates.Current(nation, satellite)
	return mandate < current && mandate <= mandates.RevokedThrough(nation, satellite)
}

// Check says what is wrong with the form of some closures, if anything.
func Check(closures ...*msg.Closure) error {
	if len(closures) > MaxClosures {
		return errors.New("there are too many")
	}
	for _, c := range closures {
		switch {
		case c.Start <= 0 || c.End > Forever || c.End < c.Start || c.End-c.Start < MinClosureS:
			return ErrSpan
		case len(c.Reason) > MaxReasonBytes || !utf8.ValidString(c.Reason) || strings.ContainsFunc(c.Reason, unicode.IsControl):
			return ErrReason
		}
	}
	return nil
}

// Seconds returns all that some blackouts close.
func Seconds(blackouts []*msg.Closure) (closed escrow.Runs) {
	for _, b := range blackouts {
		closed.Add(escrow.Run{Start: b.Start, End: b.End})
	}
	return closed
}

// Spans returns blackouts that close just some seconds.
func Spans(closed escrow.Runs) (blackouts []*msg.Closure) {
	for _, run := range closed {
		blackouts = append(blackouts, &msg.Closure{Start: run.Start, End: run.End})
	}
	return blackouts
}

// Clip returns the parts of some blackouts that lie within some seconds.
func Clip(blackouts []*msg.Closure, to escrow.Runs) (parts []*msg.Closure) {
	for _, b := range blackouts {
		for _, run := range to {
			if start, end := max(b.Start, run.Start), min(b.End, run.End); start < end {
				parts = append(parts, &msg.Closure{Start: start, End: end, Reason: b.Reason})
			}
		}
	}
	return parts
}

// CallsOff reports whether any of a station's outages calls off its contact from start to end.
func CallsOff(outages []*msg.Closure, start, end int64) bool {
	return slices.ContainsFunc(outages, func(o *msg.Closure) bool { return o.Start < end && start < o.End && start >= o.SparesBefore })
}

// Edition changes whenever any of the lists on board does. An owner echoes it, to show that it has them.
func Edition(aboard []*msg.BlackoutsAboard) (sum uint64) {
	for _, list := range aboard {
		sum += list.Version
	}
	return sum
}
