package wire

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"accord.example/boreal/internal/rules/amend"
	"accord.example/boreal/internal/rules/chartersync"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A process that has an old edition of the charter may know none of the keys that now call it, and
// so could never be told of them. So changes don't travel in calls. Each certificate shows the mark
// of its process's edition, and a caller that has more briefs the server: on a connection of its own
// it sends the signed changes, which prove themselves. Neither side need know the other's key.
// The server answers with any rulings that the caller lacks. While nothing has changed, nothing is sent.

const (
	briefProtocol = "boreal-brief"
	maxBriefBytes = 256 << 10
	briefTimeout  = 10 * time.Second
	// A peer that still lacks something is briefed again, less and less often.
	minBriefBackoff, maxBriefBackoff = 500 * time.Millisecond, 8 * time.Second
	// briefsAtOnce holds for each member, and strangersAtOnce for all others together.
	briefsAtOnce, strangersAtOnce = 8, 32
)

// markExtension is under the enterprise number that RFC 5612 leaves free for private examples.
var markExtension = asn1.ObjectIdentifier{1, 3, 6, 1, 4, 1, 32473, 1}

func markExtensionOf(c *charter.Charter) pkix.Extension {
	return pkix.Extension{Id: markExtension, Value: msg.Encode(chartersync.MarkOf(c))}
}

// shownMark takes a certificate without a mark, or with a bad one, for the founding charter's.
func shownMark(state tls.ConnectionState) *msg.Mark {
	mark := new(msg.Mark)
	if len(state.PeerCertificates) > 0 {
		for _, extension := range state.PeerCertificates[0].Extensions {
			if extension.Id.Equal(markExtension) && msg.Decode(extension.Value, mark) != nil {
				return new(msg.Mark)
			}
		}
	}
	return mark
}

// changesFor returns what a peer lacks, or nil. Partners don't tell a nation of its own roster, and
// nobody tells of one under a replaced key.
func (e *Endpoint) changesFor(to Identity, mark *msg.Mark) *msg.Changes {
	c, lacking := e.Charter(), &msg.Mark{Rulings: mark.Rulings}
	for nation := range c.Nations {
		rank := chartersync.RankIn(mark, nation)
		if c.Nations[nation].RosterIsStale() || to.Role == Replica && to.Nation == nation && nation != e.self.Nation {
			rank = math.MaxUint64
		}
		lacking.Rosters = append(lacking.Rosters, uint64(rank))
	}
	return chartersync.Since(c, lacking, maxBriefBytes)
}

// differs reports whether either side has changes that the other lacks.
func (e *Endpoint) differs(peer Identity, mark *msg.Mark) bool {
	return e.changesFor(peer, mark) != nil || int64(mark.Rulings) > int64(e.Charter().Edition())
}

// spreadFor returns the time over which briefs to connected peers are spread after a change. If all were
// sent at once, their handshakes would delay orders. Replicas come first, because a partner's log can't
// be read without the change. Satellites come last, because none of their work waits for it.
func (e *Endpoint) spreadFor(to Identity) time.Duration {
	switch {
	case to.Role == Satellite:
		return 4 * maxSpread
	case to.Role == Station:
		return maxSpread
	case e.abroad(to):
		return handshakeSpread(e.Charter())
	}
	return 0
}

// briefSoon has a peer briefed after a random part of a spread. If that takes several tries, they go
// on while there is a connection to it.
func (e *Endpoint) briefSoon(to Identity, spread time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if _, underway := e.briefing[to]; underway {
		e.briefing[to] = true
		return
	}
	e.briefing[to] = false
	go func() {
		time.Sleep(rand.N(spread + 1))
		for backoff := minBriefBackoff; ; backoff = min(2*backoff, maxBriefBackoff) {
			ctx, cancel := context.WithTimeout(context.Background(), briefTimeout)
			told, err := e.brief(ctx, to)
			cancel()
			if !e.briefAgain(to, told || err != nil) {
				return
			}
			time.Sleep(backoff + rand.N(spread+1))
		}
	}()
}

func (e *Endpoint) briefAgain(to Identity, unsure bool) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	again := e.briefing[to]
	for c := range e.connections {
		again = again || unsure && c.dialled && c.peer.Identity == to
	}
	if e.briefing[to] = false; !again {
		delete(e.briefing, to)
	}
	return again
}

// brief sends whoever answers at a peer's address what it lacks, and reports whether there was anything.
func (e *Endpoint) brief(ctx context.Context, to Identity) (told bool, err error) {
	err = e.withHandshake(ctx, to, func(conn *tls.Conn, _ member) error {
		mark := shownMark(conn.ConnectionState())
		if told = e.differs(to, mark); !told {
			return nil
		}
		if err := writeChanges(conn, e.changesFor(to, mark)); err != nil {
			return err
		}
		answer, err := readChanges(conn)
		if err != nil {
			return err
		}
		return e.learn(&msg.Changes{Rulings: answer.Rulings}, nil)
	})
	return told, err
}

// AskMark returns how far another process's edition has got.
func (e *Endpoint) AskMark(ctx context.Context, of Identity) (mark *msg.Mark, err error) {
	err = e.withHandshake(ctx, of, func(conn *tls.Conn, peer member) error {
		mark = shownMark(conn.ConnectionState())
		return peer.verify(conn.ConnectionState())
	})
	return mark, err
}

// withHandshake opens a TLS connection to a peer's address and calls talk with it. It does not check who
// answers.
func (e *Endpoint) withHandshake(ctx context.Context, to Identity, talk func(*tls.Conn, member) error) error {
	peer, err := lookUp(e.Charter(), to)
	if err != nil {
		return err
	}
	raw, err := connect(ctx, e.proxyTo(peer.Identity), peer.address)
	if err != nil {
		return err
	}
	defer raw.Close()
	defer context.AfterFunc(ctx, func() { raw.Close() })()
	config := e.clientTLS(nil)
	config.NextProtos = []string{briefProtocol}
	conn := tls.Client(raw, config)
	if err := conn.Handshake(); err != nil {
		return err
	}
	return talk(conn, peer)
}

var errBriefed = errors.New("the caller came only to tell of changes")

// serveBrief takes changes from a caller, who may be a stranger.
func (e *Endpoint) serveBrief(conn net.Conn, caller Identity, mark *msg.Mark) error {
	_ = conn.SetDeadline(time.Now().Add(briefTimeout)) // if it fails, so does the read
	switch {
	case caller.Role == 0:
		defer e.strangers.add(conn)()
	case e.briefs.acquire(caller, briefsAtOnce):
		defer e.briefs.release(caller)
	default:
		return errors.New("too many briefs at once")
	}
	changes, err := readChanges(conn)
	if err == nil {
		err = e.learn(changes, func(c *charter.Charter, r *msg.Roster) bool { return e.wantsRoster(caller, c, r) })
	}
	if answer, c := new(msg.Changes), e.Charter(); err == nil {
		// If a thief has signed a roster without a nation's real replicas, those count as strangers.
		// They must still hear the ruling that replaces the stolen key.
		if caller.Role != 0 || slices.ContainsFunc(c.Nations, func(n charter.Nation) bool { return n.RosterIsStale() }) {
			answer.Rulings = amend.Since(c, int(mark.Rulings), maxBriefBytes)
		}
		err = writeChanges(conn, answer)
	}
	return errors.Join(err, errBriefed)
}

// strangers are the connections on which callers with unknown keys are sending briefs. When there are
// too many, the oldest is closed. If the newest were refused instead, anyone could hold idle connections
// open and lock out a replica whose key is new.
type strangers struct {
	mu    sync.Mutex
	conns []net.Conn // guarded by mu
}

func (s *strangers) add(conn net.Conn) (remove func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conns = append(s.conns, conn); len(s.conns) > strangersAtOnce {
		_ = s.conns[0].SetDeadline(time.Now()) // closing would wait to write
		s.conns = slices.Delete(s.conns, 0, 1)
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.conns = slices.DeleteFunc(s.conns, func(other net.Conn) bool { return other == conn })
	}
}

func writeChanges(to io.Writer, changes *msg.Changes) error {
	body := msg.Encode(changes)
	_, err := to.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
	return err
}

func readChanges(from io.Reader) (*msg.Changes, error) {
	var length uint32
	if err := binary.Read(from, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	if length > 2*maxBriefBytes { // leaving room for what wraps the changes
		return nil, fmt.Errorf("a brief of %d bytes is too long", length)
	}
	body, err := io.ReadAll(io.LimitReader(from, int64(length)))
	changes := new(msg.Changes)
	return changes, cmp.Or(err, msg.Decode(body, changes))
}
