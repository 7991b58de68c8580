package node

import (
	"testing"

	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

func TestAStationsWaitingReportsAreBoundedInBytes(t *testing.T) {
	s, large := newStationStream(nil, 0), &wire.Downlinked{Report: &msg.Signed{Body: make([]byte, 1<<20)}}
	for range cap(s.reports) {
		s.queueReport(large)
	}
	if waiting := len(s.reports); waiting == 0 || waiting*large.SizeVT() > reportBytes {
		t.Errorf("%d reports of 1 MiB wait", waiting)
	}
}
