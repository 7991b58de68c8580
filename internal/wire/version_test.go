package wire

import (
	"fmt"
	"strings"
	"testing"

	"accord.example/boreal/internal/world/release"
)

// speaking makes an endpoint out to be of another version. It still accepts
// this one, so that only its peer's check is tried.
func (a testAccord) speaking(id Identity, version string) *Endpoint {
	e := a.endpoint(id, "")
	var err error
	if e.certificate, err = selfSigned(a.key(id), id.String(), version, nil); err != nil {
		a.Fatal(err)
	}
	return e
}

func TestAServerOfAnotherVersionIsNamed(t *testing.T) {
	a := newTestAccord(t)
	callers := a.serve(a.speaking(server, "99"))
	caller := a.endpoint(partner, "")
	err := a.call(a.dial(caller))
	if err == nil || !strings.Contains(err.Error(), ErrVersion.Error()) || !strings.Contains(err.Error(), "99") || len(callers) != 0 {
		t.Errorf("got %v and %d calls, want none, and an error that names the version", err, len(callers))
	}
}

func TestACallerOfAnotherVersionIsNotHeard(t *testing.T) {
	a := newTestAccord(t)
	callers := a.serve(a.endpoint(server, ""))
	if err := a.call(a.dial(a.speaking(partner, "99"))); err == nil || len(callers) != 0 {
		t.Errorf("got %v and %d calls, want an error and none", err, len(callers))
	}
}

func TestPeersNeedOneVersionInCommon(t *testing.T) {
	const now = release.Wire
	for theirs, want := range map[string]bool{
		fmt.Sprintf("%d-%d", now, now+1): true, fmt.Sprintf("%d-%d", now+1, now+2): false,
		fmt.Sprintf("1-%d", release.OldestWire-1): false, "10": false, "": false,
	} {
		t.Run(theirs, func(t *testing.T) {
			a := newTestAccord(t)
			a.serve(a.endpoint(server, ""))
			if err := a.call(a.dial(a.speaking(partner, theirs))); (err == nil) != want {
				t.Errorf("a caller of versions %q got %v", theirs, err)
			}
		})
	}
}
