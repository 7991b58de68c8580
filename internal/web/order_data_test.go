package web

import (
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

func TestDataIsShownOnBoardOnlyWhileThatCanBeKnown(t *testing.T) {
	c := &charter.Charter{DownlinkBitS: 8_000_000, Satellites: []charter.Satellite{{RetentionS: 3600}}}
	o := &ledger.Order{State: msg.State_EXECUTED, Start: 1000, Request: &ledger.Request{DurationS: 4, StorageMb: 1}, Data: &msg.Data{Fate: msg.Data_ABOARD}}
	downlinks := func(int) []ledger.Contact { return []ledger.Contact{{Station: 7, Start: 3000, End: 3500}} }
	if got := viewData(o, c, 2000, false, downlinks); got.State != client.DataOnBoard || *got.Expected != (client.Downlink{Station: 7, At: moment(3500)}) {
		t.Errorf("on board, it shows as %+v", got)
	}
	if got := viewData(o, c, 5000, false, downlinks); got.State != client.DataUnknown || got.Reason != "no_news" || got.Why == "" {
		t.Errorf("past the recorder's retention, it shows as %+v", got)
	}
	if got := viewData(o, c, 2000, true, downlinks); got.State != client.DataUnknown || got.Expected != nil {
		t.Errorf("to a new life, it shows as %+v", got)
	}
}
