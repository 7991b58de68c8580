package main

// These workloads ask what one nation's orders leave the others. Each order's id begins with its group, and the
// report counts the grants of each group. A raid has no fill to speak of, since a lender is meant to refuse it.

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"accord.example/boreal/internal/lab/workload"
)

const hourS = 3600

// raids draws each of them, by name.
var raids = map[string]func(*script){
	"blanket":        func(s *script) { s.blanket(anyTimeToday) },
	"blanket-hourly": func(s *script) { s.blanket(inItsHour) },
	"blanket-due":    func(s *script) { s.blanket(byItsHour) },
	"blanket-cut":    func(s *script) { s.cutOff = true; s.blanket(anyTimeToday) },
	"blanket-none":   func(s *script) { s.blanket(nil) },
	"raid":           func(s *script) { s.raid(3, false) },
	"raid-far":       func(s *script) { s.raid(9, false) },
	"raid-busy":      func(s *script) { s.raid(3, true) },
}

// A script is a workload that is being drawn.
type script struct {
	*workload.Workload
	random *rand.Rand
	cast   []int // the taker, and then its victims
	cutOff bool  // a victim is alone when it orders
}

func drawRaid(write func(*script), seed uint64) *workload.Workload {
	header := must(workload.Generate("exact", seed)).Header
	s := &script{Workload: &workload.Workload{Header: header}, random: rand.New(rand.NewPCG(seed, 7))}
	s.Header.Score, s.cast = nil, s.random.Perm(header.Nations)
	write(s)
	slices.SortStableFunc(s.Events, func(a, b workload.Event) int { return cmp.Compare(a.At, b.At) })
	return s.Workload
}

// order adds one for an image of 5 s.
func (s *script) order(at float64, group string, nation int, from, to int64) *workload.Order {
	o := &workload.Order{
		ID: fmt.Sprint(group, "-", len(s.Events)), Nation: nation, NotBefore: from, NotAfter: to,
		DurationS: 5, EnergyJ: 1000, StorageMB: 500, Acknowledge: workload.InTurn, IfShort: workload.Refuse,
	}
	s.Events = append(s.Events, workload.Event{At: at, Order: o})
	return o
}

func (s *script) cut(at float64, nation int) {
	s.Events = append(s.Events, workload.Event{At: at, Fault: &workload.Fault{Do: workload.Cut, Nations: []int{nation}, For: 2 * hourS}})
}

// These give the range of a blanket's image, from the hour of the day for which it is meant.
func anyTimeToday(int64) (from, to int64)   { return 0, 24 * hourS }
func inItsHour(hour int64) (from, to int64) { return hour * hourS, (hour + 1) * hourS }
func byItsHour(hour int64) (from, to int64) { return 0, (hour + 1) * hourS }

// blanket has one nation order more images of a small region than a day's passes can take. Two partners then want 20 there
// within three hours: one soon, and one some ten hours later.
func (s *script) blanket(rangeOf func(hour int64) (from, to int64)) {
	s.Header.Satellites, s.Header.Stations, s.Header.Antennas, s.Header.Ends = 48, 24, 2, 12*hourS
	lonDeg, latDeg, images := -150+300*s.random.Float64(), 30+20*s.random.Float64(), 3000+s.random.Int64N(2000)
	place := func() *[2]float64 {
		return &[2]float64{lonDeg + s.random.Float64() - .5, latDeg + s.random.Float64() - .5}
	}
	for i, at := range []int64{1200 + s.random.Int64N(1800), 9*hourS + s.random.Int64N(2*hourS)} {
		if s.cutOff {
			s.cut(float64(at-300), s.cast[1+i])
		}
		for k := range int64(20) {
			o := s.order(float64(at+k), []string{"soon", "later"}[i], s.cast[1+i], at, at+3*hourS)
			o.Target, o.Acknowledge = place(), workload.Now
		}
	}
	for i := int64(0); rangeOf != nil && i < images; i++ {
		from, to := rangeOf(i * 24 / images)
		s.order(60+float64(i)/10, "blanket", s.cast[0], from, to).Target = place()
	}
}

// raid has one nation order all of one hour of every imager. A lender is then cut off, and orders more than its share would hold.
// One that is busy has first moved its lanes past that hour, on half of the imagers.
func (s *script) raid(hour int64, busy bool) {
	s.Header.Ends = 2 * hourS
	imagers, from, to := s.random.Perm(s.Header.Imagers()), hour*hourS, (hour+1)*hourS
	for i := 0; busy && i < len(imagers)/2; i++ {
		o := s.order(30, "busy", s.cast[1], to, to+2*hourS)
		o.Satellite, o.Acknowledge = &imagers[i], workload.Now
	}
	imagers = s.random.Perm(len(imagers))
	for i := range 60 * len(imagers) {
		o := s.order(60+float64(i)/10, "raid", s.cast[0], from, to)
		o.Satellite, o.DurationS, o.EnergyJ, o.StorageMB = &imagers[i%len(imagers)], 20, 4200, 2130
	}
	s.cut(3000, s.cast[1])
	for i := range 100 * len(imagers) {
		s.order(3100+float64(i)/10, "alone", s.cast[1], from, to).Satellite = &imagers[i%len(imagers)]
	}
}

// grantsByGroup says how many of each group's orders were granted.
func (a *accord) grantsByGroup() (line string) {
	sent, granted := map[string]int{}, map[string]int{}
	for _, r := range a.replies {
		group, _, _ := strings.Cut(r.ID, "-")
		if sent[group]++; r.class != "refused" {
			granted[group]++
		}
	}
	for _, group := range slices.Sorted(maps.Keys(sent)) {
		line += fmt.Sprintf("%s %d of %d, ", group, granted[group], sent[group])
	}
	return line + fmt.Sprint(len(a.asks), " asks")
}
