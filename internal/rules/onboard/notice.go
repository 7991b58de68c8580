package onboard

import (
	"bytes"
	"errors"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
)

// takeNotice keeps a flight notice if it outranks the one on board, whoever has brought it. Commands
// that wait in its blackouts stay until their windows open, since the pilot may yet lift those.
func (c *Computer) takeNotice(signed *msg.Signed) {
	if signed == nil {
		return
	}
	n, err := pilot.Parse(c.config.Charter, signed)
	if err != nil || int(n.Satellite) != c.config.Satellite || !n.Outranks(c.notice) || n.Verify(c.config.Charter, c.mandates) != nil {
		return
	}
	c.notice = n
	c.save(noticeKey, msg.Encode(n.Signed))
	c.logNotice()
}

func (c *Computer) logNotice() {
	logged := &LoggedNotice{Appointment: c.notice.Appointment, Number: c.notice.Number}
	for _, run := range c.notice.Closed() {
		logged.Closed = append(logged.Closed, [2]int64{run.Start, run.End})
	}
	c.log(Entry{Event: NoticeTaken, Nation: int(c.notice.Pilot), Notice: logged})
}

func (c *Computer) restoreNotice(value []byte) error {
	signed := new(msg.Signed)
	err := signed.UnmarshalVT(value)
	n, malformed := pilot.Parse(c.config.Charter, signed)
	c.notice = n
	return errors.Join(err, malformed)
}

// closed reports whether a blackout touches an order's work, or the slew before it.
func (c *Computer) closed(o *order) bool {
	return c.notice.Closes(escrow.Run{Start: o.Start - c.model().SlewS, End: o.Start + o.DurationS})
}

// lacksNotice reports whether an owner's last segment named a different notice from the one on board. Every report
// then carries the notice, so that an owner that is cut off learns of it through its own stations.
func (c *Computer) lacksNotice(nation int) bool {
	return c.notice != nil && !bytes.Equal(c.owners[nation].noticeID, c.notice.ID())
}
