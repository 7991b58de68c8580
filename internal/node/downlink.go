package node

import (
	"context"
	"crypto/ed25519"
	"errors"

	"accord.example/boreal/internal/ledger"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/wire"
)

// receiptsAtOnce bounds how long one report keeps new orders waiting.
const receiptsAtOnce = 256

// downlink commits the reports that a station brings, until ctx ends.
func (ln *line) downlink(ctx context.Context) {
	n := ln.courier.node
	for {
		select {
		case d := <-ln.reports:
			if err := ln.take(ctx, d); err != nil && ctx.Err() == nil {
				n.log.Warn("a report was not taken in", "station", ln.station, "error", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (ln *line) take(ctx context.Context, d *wire.Downlinked) error {
	n, report := ln.courier.node, new(msg.Report)
	err := n.accord.Open(d.Report, report, func() (ed25519.PublicKey, error) {
		if int(report.Nation) != n.Nation() || report.Satellite < 0 || int(report.Satellite) >= len(n.charter.Satellites) {
			return nil, errors.New("it is for another nation, or from no satellite")
		}
		return ed25519.PublicKey(n.charter.Satellites[report.Satellite].Key), nil
	})
	if err != nil {
		return err
	}

	// The receipts go in a few at a time, and count as saved only with the last.
	var result ledger.Result
	pass := &ledger.Pass{Station: int32(ln.station), Start: d.ContactStart}
	rest, through := report.Receipts, report.ReceiptsThrough
	for more := true; more; {
		report.Receipts, rest = rest[:min(len(rest), receiptsAtOnce)], rest[min(len(rest), receiptsAtOnce):]
		if report.ReceiptsThrough, more = 0, len(rest) > 0; !more {
			report.ReceiptsThrough = through
		}
		downlink := &ledger.Downlink{Report: report, Pass: pass}
		if result = n.duties.do(ctx, &ledger.Command{Does: &ledger.Command_Downlink{Downlink: downlink}}); result.Err != nil {
			return result.Err
		}
	}
	if !result.Reply {
		return nil
	}
	return ln.reply(report, d.ContactStart)
}

// reply sends a satellite in safe mode our segment, while its contact lasts.
func (ln *line) reply(report *msg.Report, contactStart int64) error {
	n := ln.courier.node
	var draft ledger.Draft
	n.look(func(l *ledger.Ledger) {
		for _, c := range l.Contacts(int(report.Satellite)) {
			if c.Station == ln.station && c.Start == contactStart {
				draft = l.Answer(report, c)
			}
		}
	})
	if draft.Segment == nil {
		return nil
	}
	signed, err := n.sign(draft)
	if err != nil {
		return err
	}
	select {
	case ln.replies <- &wire.Reply{Satellite: report.Satellite, Segment: signed}:
	default:
	}
	return nil
}
