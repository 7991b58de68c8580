package logstore

import (
	"bytes"
	"crypto/sha256"
	"testing"

	"accord.example/boreal/internal/wire"
)

type rig struct {
	*testing.T
	*Store
	held *wire.LogHolding
}

var run = &wire.LogRun{Id: 1}

// newRig has pieces of a kilobyte up to index 100, three to a file.
func newRig(t *testing.T) *rig {
	r := &rig{T: t, Store: &Store{dir: t.TempDir(), free: func() (uint64, error) { return 1 << 40, nil }, spoolBytes: 16 * 3500}}
	t.Cleanup(func() { r.Close() })
	for index := range uint64(100) {
		r.Append([]*wire.LogPiece{{Id: index + 1, Follows: index, Run: run, End: &wire.LogMark{Index: index + 1}, Sealed: make([]byte, 1000)}})
	}
	return r
}

func (r *rig) offer(replica int, offer *wire.LogOffer) {
	r.Helper()
	var err error
	if r.held, err = r.Hold(replica, offer); err != nil {
		r.Fatal(err)
	}
}

// send offers a part of a base that says text.
func (r *rig) send(replica int, index uint64, text string, offset uint64, part string) {
	name := sha256.Sum256([]byte(text))
	base := &wire.Base{Name: name[:], Bytes: uint64(len(text)), At: &wire.LogMark{Index: index}, Run: run}
	r.offer(replica, &wire.LogOffer{Base: base, Chunk: &wire.BaseChunk{Offset: offset, Data: []byte(part)}})
}

func (r *rig) expect(when, text string, index uint64) {
	r.Helper()
	base, err := r.ReadBase(&wire.BaseRange{Name: r.held.Base.GetName(), MostBytes: 100})
	if err != nil || !bytes.Equal(base.Data, []byte(text)) {
		r.Fatalf("%s, the base says %q (%v)", when, base.GetData(), err)
	}
	log, err := r.ReadLog(&wire.LogCursor{EnoughBytes: 1})
	if err != nil {
		r.Fatal(err)
	}
	if first := log.Pieces[0].End.Index; first > index+1 || first+6 < index {
		r.Errorf("%s, the log begins at %d, for a base at %d", when, first, index)
	}
}

func TestABaseGivesWayOnlyToANewerOneThatIsWhole(t *testing.T) {
	r := newRig(t)
	r.send(0, 20, "first", 0, "first")
	r.expect("at first", "first", 20)
	r.send(0, 60, "second", 0, "sec")
	r.expect("with half of the next", "first", 20)
	r.send(0, 60, "second", 3, "0nd")
	r.expect("with the next damaged", "first", 20)
	r.send(1, 10, "older", 0, "older")
	r.expect("with an older one", "first", 20)

	r.send(0, 60, "second", 0, "sec")
	r.send(1, 70, "another's", 0, "ano")
	r.Close()
	r.Store = &Store{dir: r.dir, free: r.free, spoolBytes: r.spoolBytes}
	if r.send(0, 60, "second", 0, "sec"); r.held.Received != 3 {
		t.Errorf("after another replica's turn and a restart, it has %d bytes", r.held.Received)
	}
	r.send(0, 60, "second", 3, "ond")
	r.expect("with all of the next", "second", 60)
}

func TestAPieceMustFollowTheLast(t *testing.T) {
	r := newRig(t)
	if r.Append([]*wire.LogPiece{{Id: 500, Follows: 99, Run: run}}); r.Holding().Last.Id != 100 {
		t.Errorf("the last piece is %v", r.Holding().Last)
	}
}
