package control

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/msg"
)

const (
	// receiptsAtOnce bounds how long one report keeps new orders waiting.
	receiptsAtOnce = 256
	// A report with more than fewReceipts doesn't join a shared commit, which must stay short.
	fewReceipts = 32
)

var (
	errImpossibleContact = errors.New("the station says that it came in a contact at an impossible time")
	// A satellite reports to every nation, also to one that has yet to hear the ruling that added it. That one has no
	// orders there, and the satellite repeats whatever matters.
	errNotHeardOf = errors.New("it is from a satellite that is not in this edition")
)

// Downlinked returns the chore that takes in a report which a station has brought. The satellite has signed the
// report, but only the station says which contact brought it.
func (ld *Leader) Downlinked(station int, contactStart int64, signed *msg.Signed) Chore {
	return &reportIntake{Leader: ld, pass: &ledger.Pass{Station: int32(station), Start: contactStart}, signed: signed}
}

// A reportIntake gives the ledger a report's receipts a few at a time, and then replies if the
// satellite waits for that.
type reportIntake struct {
	*Leader
	pass   *ledger.Pass
	signed *msg.Signed

	report    *msg.Report
	unhurried bool
	rest      []*msg.Receipt
	// through is the number up to which the satellite may forget its receipts, so only the last part carries it. It
	// is cleared if the ledger set an earlier part aside, because it had not accepted the report's boot yet.
	through    uint64
	oldestData int64 // also only in the last part
	allSent    bool
}

func (in *reportIntake) Step(_ time.Duration, last ledger.Result) ChoreStep {
	err := last.Err
	if in.report == nil {
		if err = in.open(); errors.Is(err, errNotHeardOf) {
			return ChoreStep{Done: true}
		}
	}
	var messages []StationMessage
	if err == nil && !in.allSent {
		return in.nextPart(last)
	} else if err == nil && last.Reply {
		messages, err = in.reply()
	}
	if err != nil {
		err = fmt.Errorf("a report from station %d was not taken in: %w", in.pass.Station, err)
	}
	return ChoreStep{Send: messages, Err: err, Done: true}
}

func (in *reportIntake) open() error {
	if in.pass.Start < 0 || in.pass.Start > msg.LastTime {
		return errImpossibleContact
	}
	report, satellites := new(msg.Report), in.charter().Satellites
	err := in.accord.Open(in.signed, report, func() (ed25519.PublicKey, error) {
		if int(report.Satellite) >= len(satellites) { // the last batch may have added it
			in.config.Look(func(l *ledger.Ledger) { satellites = l.Charter().Satellites })
		}
		if int(report.Nation) != in.config.Nation || report.Satellite < 0 {
			return nil, errors.New("it is for another nation, or from no satellite")
		}
		if int(report.Satellite) >= len(satellites) {
			return nil, errNotHeardOf
		}
		return ed25519.PublicKey(satellites[report.Satellite].Key), nil
	})
	awaitsReply := !report.Heard || report.WantsTime
	in.report, in.rest, in.through, in.oldestData = report, report.Receipts, report.ReceiptsThrough, report.OldestData
	in.unhurried = !awaitsReply && len(report.Receipts) <= fewReceipts
	return err
}

func (in *reportIntake) nextPart(last ledger.Result) ChoreStep {
	if last.Aside {
		in.through = 0
	}
	if in.allSent = len(in.rest) <= receiptsAtOnce; in.allSent {
		in.report.Receipts, in.report.ReceiptsThrough, in.report.OldestData = in.rest, in.through, in.oldestData
	} else {
		in.report.Receipts, in.report.ReceiptsThrough, in.report.OldestData, in.rest = in.rest[:receiptsAtOnce], 0, 0, in.rest[receiptsAtOnce:]
	}
	downlink := &ledger.Downlink{Report: in.report, Pass: in.pass}
	return ChoreStep{Propose: &ledger.Command{Does: &ledger.Command_Downlink{Downlink: downlink}}, Unhurried: in.unhurried}
}

// reply sends our segment to a satellite that needs it, while its contact lasts.
func (in *reportIntake) reply() ([]StationMessage, error) {
	var draft ledger.Draft
	station, satellite := int(in.pass.Station), int(in.report.Satellite)
	in.config.Look(func(l *ledger.Ledger) {
		for _, c := range l.Contacts(satellite) {
			if c.Station == station && c.Start == in.pass.Start {
				draft = l.Answer(in.report, c)
			}
		}
	})
	if draft.Segment == nil {
		return nil, nil
	}
	signed, err := in.sign(draft)
	if err != nil {
		return nil, err
	}
	return []StationMessage{{Station: station, Reply: &Reply{Satellite: satellite, Segment: signed}}}, nil
}
