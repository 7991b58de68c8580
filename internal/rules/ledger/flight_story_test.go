package ledger_test

import (
	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
)

// flightStep plays the steps that are about the satellite's pilot, who at first is nation 0:
//
//	close [from=T] [by=T] | open [at=T] | blackouts | poll from=N | appoint of=N
//	notice number=N [appointment=] [from=T by=T] to=N|up
//	spoil ID | mend ID | drop-contact hour=H [restore]
//
// A notice is one that a nation signs behind its ledger's back. It is shown to one partner, or to
// the satellite alone. Spoil and mend are what a leader's survey may find.
func (s *story) flightStep(n int, a args) (err error) {
	l := s.nations[n]
	switch a.Cmd {
	case "close":
		err = s.do(n, control.CloseSatellite(0, &msg.Blackout{Start: a.time("from"), End: a.time("by")})).Err
	case "open":
		err = s.do(n, control.OpenSatellite(0, a.time("at"))).Err
	case "blackouts":
		s.tellBlackouts(n)
	case "poll":
		news, _ := s.nations[a.number("from", 0)].NewsAfter(0)
		err = s.takeNews(n, news)
	case "appoint":
		_, last := l.Mandates().Pilot(0)
		err = s.vote(n, s.ballot(n, &msg.Motion{Kind: msg.Motion_APPOINT, Nation: int32(a.number("of", 0)), Mandate: last + 1}))
	case "notice":
		return s.signAside(n, a)
	case "spoil", "mend":
		survey, serials := &ledger.Survey{Elements: pilot.Pack(l.Sky().Elements(0))}, []uint64{ledger.Archive{Reader: l.store}.Find(a.CmdArgs[0].Key).Serial}
		if survey.Spoiled = serials; a.Cmd == "mend" {
			survey.Spoiled, survey.Mended = nil, serials
		}
		s.fly(n, &ledger.FlightCommand{Does: &ledger.FlightCommand_Survey{Survey: survey}})
	case "drop-contact":
		t := ledger.Archive{Reader: l.store}.Timetable(n, a.hour("hour"))
		t.Revision, t.Contacts = t.Revision+1, nil
		if start := t.Hour*hourS + 300 + int64(n)*1200; a.HasArg("restore") {
			t.Contacts = []*msg.Contact{{Station: int32(n), Start: start, End: start + 300}}
		}
		err = s.do(n, &ledger.Command{Does: &ledger.Command_Timetable{Timetable: t}}).Err
	default:
		a.Fatalf(a.t, "no step is called %s", a.Cmd)
	}
	s.signNotice(n)
	s.tick(n)
	return err
}

func (w *world) fly(n int, command *ledger.FlightCommand) {
	w.must(w.do(n, &ledger.Command{Does: &ledger.Command_Flight{Flight: command}}).Err)
}

func (w *world) signNotice(n int) {
	if body := w.nations[n].UnsignedNotice(0); body != nil {
		news := []*msg.FlightNews{{Notice: w.accord.SignBody(w.keys.Nations[n], new(msg.FlightNotice), body)}}
		w.fly(n, &ledger.FlightCommand{Does: &ledger.FlightCommand_Sign{Sign: &ledger.Notices{News: news}}})
	}
}

func (w *world) takeNews(n int, news []*msg.FlightNews) error {
	command, err := control.FilterNews(w.charter, func(read func(*ledger.Ledger)) { read(w.nations[n].Ledger) }, news)
	if command != nil {
		w.must(w.do(n, command).Err)
	}
	return err
}

func (s *story) signAside(n int, a args) error {
	notice := &msg.FlightNotice{Pilot: int32(n), Appointment: uint32(a.number("appointment", 1)), Number: uint64(a.number("number", 1))}
	if a.HasArg("from") {
		notice.Blackouts = []*msg.Blackout{{Start: a.time("from"), End: a.time("by")}}
	}
	signed := s.accord.Sign(s.keys.Nations[n], notice)
	if a.HasArg("up") {
		s.uplink(n, s.accord.Sign(s.keys.Nations[n], &msg.Segment{Nation: int32(n), Mandate: 1, Notice: signed}))
		return nil
	}
	to := int(a.number("to", 0))
	defer s.tick(to)
	return s.takeNews(to, []*msg.FlightNews{{Notice: signed}})
}

func (s *story) tellBlackouts(n int) {
	f := s.nations[n].Flight(0)
	s.tell("the pilot is nation %d, by appointment %d%s", f.Pilot, f.Appointment, map[bool]string{true: ", and has lied"}[f.Lied])
	for _, b := range s.nations[n].Blackouts(0) {
		end := "it is opened"
		if b.End != pilot.Forever {
			end = s.clock(b.End)
		}
		s.tell("closed from %s until %s: %d expired, %d still in it%s", s.clock(b.Start), end, b.Expired, b.Spoiled, map[bool]string{true: ", and the satellite knows"}[b.OnBoard])
	}
}
