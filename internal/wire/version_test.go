package wire

import (
	"strings"
	"testing"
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
