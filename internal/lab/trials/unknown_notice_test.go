package trials

import (
	"context"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"accord.example/boreal/internal/lab/launch"
)

func TestANoticeOfALaterReleaseIsReportedAndNotPassed(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{})
	tr.awaitPartners()
	later, hour := tr.impersonate(2, true), tr.hour(5)
	later.witnesses.Store(true)
	unknown := protowire.AppendString(protowire.AppendTag(nil, 9999, protowire.BytesType), "of a later release")
	later.publish(unknown, deedNotice(later.sign(deed(2, 1, 0, hour, 1000))))
	tr.await(func(ctx context.Context) error {
		status, err := tr.replica(0, tr.leader(0)).Status(ctx)
		return unless(len(status.Incidents) == 1 && status.Incidents[0].Nation == 2 && strings.Contains(status.Incidents[0].Detail, "upgrade this nation"),
			err, "the leader shows the incidents %+v", status.Incidents)
	})
	if deeds := tr.deeds(0, hour); len(deeds) > 0 {
		t.Errorf("the log was read past the notice: %+v", deeds)
	}
	tr.granted(0, during("meanwhile", hour, 100))
}
