package web

import (
	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

var dataWhys = map[string]string{
	"erased":     "No contact had room for it before the recorder erased it. Order again.",
	"no_record":  "The satellite restarted or the nation lost records, and neither can say whether it came down.",
	"no_news":    "The recorder keeps nothing for so long, and the satellite has yet to say whether it came down.",
	"unreported": "The order ended before its nation and its satellite both ran a release that follows data.",
}

func (s *server) viewData(o *ledger.Order) *client.Data {
	return viewData(o, s.node.Edition(), s.node.Now(), o.Serial <= s.node.DoubtfulSerials(), s.node.Downlinks)
}

// viewData shows an order's data, if it has any. With inherited, a lost ledger may have had the satellite's last word on that.
func viewData(o *ledger.Order, c *charter.Charter, now int64, inherited bool, downlinks func(satellite int) []ledger.Contact) *client.Data {
	standing := o.DataStanding()
	if standing.State == "" {
		return nil
	}
	view := &client.Data{State: client.DataState(standing.State), Reason: standing.Reason, Partial: o.Reason == msg.Reason_CUT_SHORT}
	switch aboard := view.State == client.DataOnBoard; {
	case aboard && inherited:
		view.State, view.Reason = client.DataUnknown, "no_record"
	case aboard && now > o.Start+c.Satellites[o.Satellite].RetentionS:
		view.State, view.Reason = client.DataUnknown, "no_news"
	case view.State == client.DataDown:
		view.Came = &client.Downlink{Station: int(o.Data.Station), At: moment(o.Data.At)}
	case view.Awaited():
		if contact, planned := o.ExpectedDownlink(c, downlinks(int(o.Satellite)), now); planned {
			view.Expected = &client.Downlink{Station: contact.Station, At: moment(contact.End)}
		}
	}
	view.Why = dataWhys[view.Reason]
	return view
}

// isPlainData reports whether appendPlainData can write it.
func isPlainData(d *client.Data) bool {
	return d == nil || d.Expected != nil && *d == client.Data{State: d.State, Expected: d.Expected}
}

func appendPlainData(b []byte, d *client.Data) []byte {
	if d == nil {
		return b
	}
	b = appendText(b, `,"data":{"state":`, d.State)
	b = appendNumber(b, `,"expected":{"station":`, int64(d.Expected.Station))
	return append(appendTime(b, `,"at":`, d.Expected.At), "}}"...)
}
