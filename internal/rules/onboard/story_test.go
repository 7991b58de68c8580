package onboard

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// TestStories plays the transcripts in testdata; -rewrite writes them afresh.
// Times are hours:minutes:seconds since launch. The steps are:
//
//	send nation=N [mandate=] [boot=] [signer=] [written=] [generation=] [forgetful] [answers] [keep=NAME]
//	  run|cancel order=N at=T [for=] [lane=] [energy=] [storage=] [epoch=] [mandate=] [target=(LON,LAT)]
//	  carry NAME...
//	replay NAME
//	deed NAME from=N to=N [at=T for=S] [energy=] [witnesses=(N,...)]
//	revoke|grant NAME nation=N mandate=N voters=(N,...)
//	hail | wait until=T | oversleep until=T [grace=] | snapshot | reboot disk=kept|old|empty [at=T]
//
// A segment names the current boot and, unless it is forgetful, confirms all
// the receipts that its owner has been sent. One that answers was written as a
// report of this very moment came.
func TestStories(t *testing.T) {
	datadriven.Walk(t, "testdata/stories", func(t *testing.T, path string) {
		s := &story{ground: newGround(t), disk: Disk{}, named: map[string]any{}, seen: map[int]uint64{}}
		s.now = s.start
		s.book = escrow.NewBook(s.charter, escrow.NewMandates(s.charter))
		s.computer, _ = s.ground.checkedOut(t, s.now)
		datadriven.RunTest(t, path, s.step)
	})
}

type story struct {
	*ground
	computer  *Computer
	bootID    uint64
	now       int64
	disk, old Disk

	book  *escrow.Book   // every deed that the story has written
	named map[string]any // deeds, certificates and segments
	seen  map[int]uint64 // by nation, the receipts that it was sent in this boot
	told  strings.Builder
}

// A keptSegment is told from a deed by its type.
type keptSegment struct{ *msg.Signed }

// args reads one line's arguments.
type args struct {
	t *testing.T
	*datadriven.TestData
}

func (a args) number(key string, otherwise int64) int64 {
	a.MaybeScanArgs(a.t, key, &otherwise)
	return otherwise
}

func (a args) word(key string) (word string) {
	a.MaybeScanArgs(a.t, key, &word)
	return word
}

func (s *story) time(a args, key string) int64 {
	if !a.HasArg(key) {
		return s.now
	}
	var hours, minutes, seconds int64
	if _, err := fmt.Sscanf(a.word(key), "%d:%d:%d", &hours, &minutes, &seconds); err != nil {
		a.Fatalf(a.t, "%s: %v", key, err)
	}
	return s.start + hours*3600 + minutes*60 + seconds
}

func (s *story) step(t *testing.T, d *datadriven.TestData) string {
	a := args{t, d}
	s.told.Reset()
	tell := func(out Output) { s.tell(t, out) }
	switch d.Cmd {
	case "send":
		segment := s.segment(a)
		s.named[a.word("keep")] = keptSegment{segment}
		tell(s.computer.Receive(Moment{Now: s.now}, segment))
	case "replay":
		tell(s.computer.Receive(Moment{Now: s.now}, s.named[d.CmdArgs[0].Key].(keptSegment).Signed))
	case "deed":
		s.named[d.CmdArgs[0].Key] = s.deed(a)
		return ""
	case "revoke", "grant":
		s.named[d.CmdArgs[0].Key] = s.certificate(a)
		return ""
	case "snapshot":
		s.old = maps.Clone(s.disk)
		return ""
	case "signoff":
		tell(s.computer.SignOff(Moment{Now: s.now}, 0, a.number("after", 0)))
	case "hail":
		tell(s.computer.Hail(Moment{Now: s.now}))
	case "wait":
		s.now = s.time(a, "until")
		runUntil(s.computer, s.now, tell)
	case "oversleep":
		s.now = s.time(a, "until")
		tell(s.computer.Advance(Moment{Now: s.now, GraceS: a.number("grace", 0)}))
	case "reboot":
		s.disk = map[string]Disk{"kept": s.disk, "old": maps.Clone(s.old), "empty": {}}[a.word("disk")]
		s.bootID, s.now = s.bootID+1, s.time(a, "at")
		clear(s.seen)
		var out Output
		s.computer, out = s.ground.boot(t, s.bootID, s.now, s.disk)
		tell(out)
	default:
		d.Fatalf(t, "no step is called %q", d.Cmd)
	}
	if s.told.Len() == 0 {
		return "nothing happens"
	}
	return s.told.String()
}

func (s *story) segment(a args) *msg.Signed {
	nation := int(a.number("nation", 0))
	segment := &msg.Segment{
		Nation: int32(nation), Mandate: uint32(a.number("mandate", escrow.FirstMandate)),
		Boot: uint64(a.number("boot", int64(s.bootID))), Generation: uint64(a.number("generation", 0)), Written: s.time(a, "written"),
	}
	if !a.HasArg("forgetful") {
		segment.ReceiptsThrough = s.seen[nation]
	}
	if a.HasArg("answers") {
		segment.ReportedWatchS, segment.ReportedBy = s.computer.watch.uptimeS, segment.Written
	}
	targets := new(msg.Targets)
	for text := range strings.Lines(a.Input) {
		verb, arguments, err := datadriven.ParseLine(strings.TrimSpace(text))
		if err != nil {
			a.Fatalf(a.t, "%v", err)
		}
		line := args{a.t, &datadriven.TestData{Pos: a.Pos, CmdArgs: arguments}}
		if verb != "carry" {
			segment.Commands = append(segment.Commands, s.command(line, verb, segment.Mandate, targets))
			continue
		}
		for _, name := range arguments {
			if certificate, ok := s.named[name.Key].(*msg.Certificate); ok {
				segment.Certificates = append(segment.Certificates, certificate)
			} else {
				segment.Deeds = append(segment.Deeds, s.named[name.Key].(*msg.Signed))
			}
		}
	}
	var err error
	if segment.Targets, err = msg.SealTargets(s.charter.Satellites[0].SealKey, segment, targets); err != nil {
		a.Fatalf(a.t, "%v", err)
	}
	return s.accord.Sign(s.key(int(a.number("signer", int64(nation))), segment.Mandate), segment)
}

func (s *story) command(a args, verb string, mandate uint32, targets *msg.Targets) *msg.Command {
	serial := a.number("order", 0)
	command := &msg.Command{
		Order: uint64(serial), Mandate: uint32(a.number("mandate", int64(mandate))), LaneNumber: uint64(a.number("lane", serial)),
		Start: s.time(a, "at"), DurationS: a.number("for", 5), EnergyJ: a.number("energy", 1000), StorageMb: a.number("storage", 500),
		Cancel: verb == "cancel",
	}
	if a.HasArg("epoch") {
		command.Epochs = []*msg.Stretch{{LengthS: command.DurationS, Epoch: uint32(a.number("epoch", 0))}}
	}
	var lon, lat float64
	if a.MaybeScanArgs(a.t, "target", &lon, &lat) {
		targets.Targets = append(targets.Targets, &msg.Target{Order: command.Order, Point: &msg.Point{LonDeg: lon, LatDeg: lat}})
	}
	return command
}

func (s *story) deed(a args) *msg.Signed {
	giver, at := int(a.number("from", 0)), s.time(a, "at")
	slot := escrow.Slot{Hour: at / escrow.HourS}
	gift := escrow.Bundle{Budget: charter.Budget{EnergyJ: a.number("energy", 0)}}
	gift.Time.Add(escrow.Run{Start: at, End: at + a.number("for", 0)})
	id := escrow.DeedID{Giver: giver, Mandate: escrow.FirstMandate, Number: 1}
	for _, earlier := range s.book.Deeds(0, slot.Hour) {
		if earlier.ID.Giver == giver {
			id.Number++
		}
	}
	d, err := s.book.Draft(id, int(a.number("to", 0)), slot, gift, charter.Budget{})
	if err == nil {
		_, err = s.book.Add(d)
	}
	if err != nil {
		a.Fatalf(a.t, "the deed is no good: %v", err)
	}
	signed := escrow.SignAsAll(s.charter, s.keys, giver, s.keys.Nations[giver], d.Signed.Body)
	var witnesses []int
	if a.MaybeScanArgs(a.t, "witnesses", &witnesses) {
		signed.Countersignatures = nil
		for _, n := range witnesses {
			signed.Countersignatures = slices.Concat(signed.Countersignatures, []byte{byte(n)}, escrow.Countersign(s.accord, s.keys.Nations[n], signed.Body))
		}
	}
	return signed
}

func (s *story) certificate(a args) *msg.Certificate {
	kind := msg.Motion_REVOKE
	if a.Cmd == "grant" {
		kind = msg.Motion_GRANT
	}
	var voters []int
	a.ScanArgs(a.t, "voters", &voters)
	return s.certify(kind, int(a.number("nation", 0)), uint32(a.number("mandate", 0)), voters...)
}

func (s *story) tell(t *testing.T, out Output) {
	s.disk.Apply(out.Save)
	for _, e := range out.Log {
		at := e.At - s.start
		fmt.Fprintf(&s.told, "%d:%02d:%02d %s: %s\n", at/3600, at/60%60, at%60, e.Event, subject(e))
	}
	for _, r := range out.Reports {
		report := s.open(t, r)
		s.seen[r.Nation] = report.ReceiptsThrough
		fmt.Fprintf(&s.told, "to nation %d: %s\n", r.Nation, strings.Join(news(report), ", "))
	}
}

func subject(e Entry) string {
	whose := fmt.Sprintf("nation %d", e.Nation)
	if e.Mandate != escrow.FirstMandate {
		whose += fmt.Sprintf(" under mandate %d", e.Mandate)
	}
	switch {
	case e.Event == Booted:
		return fmt.Sprintf("boot %d, disk %s", e.Boot, e.Disk)
	case e.Event == Rejected:
		return e.Detail
	case e.Deed != nil:
		return fmt.Sprintf("from %s to nation %d", whose, e.Deed.Receiver)
	case e.Data != nil:
		return fmt.Sprintf("the data of order %d of %s", e.Data.Order, whose)
	case e.Command == nil:
		return whose
	case e.Reason != "":
		whose += ", " + e.Reason
	case e.Command.Target != nil:
		whose += fmt.Sprint(", pointing at ", *e.Command.Target)
	}
	return fmt.Sprintf("order %d of %s", e.Command.Order, whose)
}

func news(r *msg.Report) (news []string) {
	if !r.Heard {
		news = append(news, fmt.Sprintf("unheard in boot %d", r.Boot))
	}
	if r.Generation != 0 {
		news = append(news, fmt.Sprintf("generation %d", r.Generation))
	}
	if n := len(r.Certificates); n > 0 {
		news = append(news, fmt.Sprintf("certificates (%d)", n))
	}
	for _, receipt := range r.Receipts {
		news = append(news, strings.TrimSpace(strconv.FormatUint(receipt.Order, 10)+" "+receipt.State.Word()+" "+receipt.Reason.Word()))
	}
	if len(news) == 0 {
		return []string{"no news"}
	}
	return news
}
