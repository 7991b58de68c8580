package wire

// A process that lacks a roster may know none of the keys that now call it, so rosters can't travel in calls. They are part
// of the handshake. The caller offers the digest of its rosters as a TLS application protocol, and the server picks that
// if its own differs. Each then sends the other what that lacks, and only afterwards judges the other's key.
// Two that have the same rosters pay no round trip.
//
// So an answer always comes after every roster that its sender had when the connection was made. A roll call relies on
// that (spec/replace.pml). For connections that are open already, whoever has dialled makes one more handshake.

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"

	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	rostersProtocol = "boreal-rosters/"
	// One handshake carries newsBytes, and the rest of the chain that passes them. The next carries more.
	newsBytes       = 64 << 10
	maxRostersBytes = 2*newsBytes + roster.MaxChainBytes
	// exchangesAtOnce holds for each member that calls, and for all unknown keys together.
	exchangesAtOnce = 32
)

func protocolFor(s *roster.Set) string { return rostersProtocol + s.Digest().String()[:32] }

// differing returns the protocol that a caller offers, if it shows other rosters than s.
func differing(offered []string, s *roster.Set) (protocol string, found bool) {
	i := slices.IndexFunc(offered, func(p string) bool { return strings.HasPrefix(p, rostersProtocol) && p != protocolFor(s) })
	if i < 0 {
		return "", false
	}
	return offered[i], true
}

func mustExchange(state tls.ConnectionState) bool {
	return strings.HasPrefix(state.NegotiatedProtocol, rostersProtocol)
}

// An exchange is four messages, each with its sender's heads. The caller speaks first. The last two also have chains.
// After an error its steps do nothing.
type exchange struct {
	endpoint *Endpoint
	conn     net.Conn
	theirs   []*msg.RosterHead
	// wantsRival has the caller ask for the server's roster of the caller's own nation, if that has changes which the caller's lacks.
	wantsRival bool
	received   []*msg.RosterChain // in the last message
	err        error
}

func (x *exchange) send(withNews bool) {
	if x.err != nil {
		return
	}
	own := x.endpoint.Rosters()
	rosters := &msg.Rosters{Heads: x.endpoint.confirmed().Heads()}
	if withNews {
		rosters.Chains = own.News(x.theirs, x.endpoint.self.Nation, newsBytes)
		if nation := x.endpoint.self.Nation; x.wantsRival && !own.Includes(nation, x.theirs[nation]) {
			rosters.Heads[nation] = new(msg.RosterHead) // a server of any release sends its whole chain to one that has none
		}
	}
	body := msg.Encode(rosters)
	_, x.err = x.conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(body))), body...))
}

func (x *exchange) receive() {
	var length uint32
	if x.err == nil {
		x.err = binary.Read(x.conn, binary.BigEndian, &length)
	}
	if x.err == nil && length > maxRostersBytes {
		x.err = fmt.Errorf("rosters of %d bytes are too long", length)
	}
	if x.err != nil {
		return
	}
	body, rosters := make([]byte, length), new(msg.Rosters)
	if _, x.err = io.ReadFull(x.conn, body); x.err == nil {
		x.err = msg.Decode(body, rosters)
	}
	if x.err == nil && len(rosters.Heads) != len(x.endpoint.Charter().Nations) {
		x.err = errors.New("the peer has the rosters of another charter")
	}
	if x.err == nil {
		x.theirs, x.received = rosters.Heads, rosters.Chains
		_ = x.endpoint.Learn(rosters.Chains...) // it keeps what is good, and the peer's key is judged by that
	}
}

// offer is the caller's side. It returns the heads that the server ends with.
func (x *exchange) offer(conn net.Conn) ([]*msg.RosterHead, error) {
	x.conn = conn
	x.send(false)
	x.receive()
	x.send(true)
	x.receive()
	return x.theirs, x.err
}

// answerRosters is the server's side. Rosters have addresses, so it sends them only to a key that is or was a member's.
func (e *Endpoint) answerRosters(conn net.Conn, key ed25519.PublicKey) error {
	x := &exchange{endpoint: e, conn: conn}
	x.receive()
	x.send(false)
	x.receive()
	x.send(e.Rosters().HasListed(key))
	return x.err
}

// Tell makes a handshake with a process, and returns the heads that this leaves it with.
func (e *Endpoint) Tell(ctx context.Context, to Identity) ([]*msg.RosterHead, error) {
	return e.tell(ctx, e.Path(to), to, &exchange{endpoint: e})
}

// Compare is Tell, and also describes what the other's roster of this process's nation has that this one's lacks; see roster.Set.Lacks.
// It fails if the other claims changes and doesn't show them, signed.
func (e *Endpoint) Compare(ctx context.Context, to Identity) (head *msg.RosterHead, lacks []string, err error) {
	x, nation := &exchange{endpoint: e, wantsRival: true}, e.self.Nation
	heads, err := e.tell(ctx, e.Path(to), to, x)
	if err != nil {
		return nil, nil, err
	}
	own, head := e.Rosters(), heads[nation]
	if own.Includes(nation, head) {
		return head, nil, nil
	}
	rival, err := own.Without(nation).Merge(x.received...)
	if !rival.Includes(nation, head) {
		return head, nil, errors.Join(fmt.Errorf("%v has another roster, and doesn't show it", to), err)
	}
	return head, own.Lacks(nation, rival), nil
}

// TellFormer is Tell for a process at the address that an earlier edition of the charter gave it.
func (e *Endpoint) TellFormer(ctx context.Context, to Identity, edition *charter.Charter) error {
	former, err := lookUp(edition, to)
	if err == nil {
		path := func(ctx context.Context) (net.Conn, error) { return e.connect(ctx, former) }
		_, err = e.tell(ctx, path, former.Identity, &exchange{endpoint: e})
	}
	return err
}

func (e *Endpoint) tell(ctx context.Context, path Path, to Identity, x *exchange) ([]*msg.RosterHead, error) {
	ctx, cancel := context.WithTimeout(ctx, slowHandshakeTimeout)
	defer cancel()
	raw, err := path(ctx)
	if err != nil {
		return nil, err
	}
	defer raw.Close()
	c, err := e.shakeHands(ctx, raw, to, nil, x)
	if err != nil {
		return nil, err
	}
	return c.heads, nil
}

// SavingRosters reports whether the rosters are being written to the disk. A replica's handshakes wait for that.
func (e *Endpoint) SavingRosters() bool { return e.directory.writing.Load() }
