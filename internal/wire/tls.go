package wire

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/credentials"

	"accord.example/boreal/internal/platform/socket"
	"accord.example/boreal/internal/rules/roster"
)

// selfSigned wraps a key in the certificate that TLS needs. Peers look only at
// the key and the version; the names are for tools such as curl.
func selfSigned(key ed25519.PrivateKey, name, version string, addresses []string) (tls.Certificate, error) {
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: name, OrganizationalUnit: []string{version}},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // RFC 5280's "never"
	}
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address)
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, err
}

// provenKey returns the key whose private half signs the peer's side of the
// handshake, or nil. Only the first certificate counts: anyone can append more.
func provenKey(state tls.ConnectionState) ed25519.PublicKey {
	if len(state.PeerCertificates) == 0 {
		return nil
	}
	key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return key
}

// futileFor is the pause after a handshake in which either key was a replaced one. Each of a process's many
// connections to that peer would otherwise try four times a second.
const futileFor = time.Second

// unlessFutile returns a path that fails during that pause.
func (e *Endpoint) unlessFutile(path Path, to Identity) Path {
	return func(ctx context.Context) (net.Conn, error) {
		if since, held := e.directory.futile.Load(to); held && time.Since(since.(time.Time)) < futileFor {
			return nil, fmt.Errorf("%v and this process have just found that a key of theirs is replaced", to)
		}
		return path(ctx)
	}
}

var errNotItsKey = errors.New("the address answers without the key")

// pinned is a caller's credentials, which accept one process only, by the key that it has at the time.
type pinned struct {
	endpoint *Endpoint
	peer     Identity
	path     Path
	former   ed25519.PublicKey // if set, the key to accept instead
}

func (p *pinned) ClientHandshake(ctx context.Context, _ string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	e := p.endpoint
	before := e.Rosters()
	c, err := e.shakeHands(ctx, raw, p.peer, p.former, &exchange{endpoint: e})
	if p.former == nil && (e.Replaced() || errors.Is(err, errNotItsKey) && e.Rosters().Head(p.peer.Nation).Version > 0) {
		e.directory.futile.Store(p.peer, time.Now())
	}
	if err != nil {
		return nil, nil, err
	}
	if p.former != nil {
		return c.Conn, nil, nil
	}
	if p.peer.Role == Station && hasMoved(p.peer, before, e.Rosters()) { // its old process has the same key, and an old copy
		return nil, nil, fmt.Errorf("%v has moved to another address", p.peer)
	}
	if c.path = p.path; !e.track(c) {
		return nil, nil, errWrongKey(p.peer)
	}
	return c, nil, nil
}

func (p *pinned) ServerHandshake(net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return nil, nil, errors.ErrUnsupported
}
func (p *pinned) Info() credentials.ProtocolInfo {
	return credentials.ProtocolInfo{SecurityProtocol: "tls"}
}
func (p *pinned) Clone() credentials.TransportCredentials { return p }
func (p *pinned) OverrideServerName(string) error         { return errors.ErrUnsupported }

func errWrongKey(peer Identity) error {
	return fmt.Errorf("%w of %v", errNotItsKey, peer)
}

// shakeHands is the caller's side of a handshake. It accepts the peer's present key, or else a former one if that is given.
func (e *Endpoint) shakeHands(ctx context.Context, raw net.Conn, to Identity, former ed25519.PublicKey, x *exchange) (*connection, error) {
	rosters := e.Rosters()
	peer, err := lookUp(rosters.Charter(), to)
	if err != nil {
		return nil, err
	}
	if former != nil {
		peer.key = former
	}
	verify := func(state tls.ConnectionState) error {
		if key := provenKey(state); former == nil && !lists(e.Charter(), to, key) || former != nil && !former.Equal(key) {
			return errWrongKey(to)
		}
		return e.versions.admit(peer.Identity, state)
	}
	inTurn := &turnTaker{Conn: raw}
	config := &tls.Config{
		Certificates:       []tls.Certificate{e.certificate},
		NextProtos:         []string{"h2", protocolFor(rosters)},
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // there is no chain; verify checks the key
		VerifyConnection: func(state tls.ConnectionState) error {
			if mustExchange(state) {
				return nil // the server may yet show a roster with its key
			}
			return verify(state)
		},
	}
	conn := tls.Client(inTurn, config)
	c := &connection{Conn: conn, raw: raw, peer: peer.Identity, heads: rosters.Heads()}
	inTime := context.AfterFunc(ctx, func() { raw.Close() })
	err = inTurn.during(e.handshakes, func() error {
		config.ServerName = e.ticket(e.Self(), peer.key)
		return conn.Handshake()
	})
	if err == nil && mustExchange(conn.ConnectionState()) {
		if c.heads, err = x.offer(conn); err == nil {
			err = verify(conn.ConnectionState())
		}
	}
	if c.key = provenKey(conn.ConnectionState()); !inTime() {
		err = ctx.Err()
	}
	return c, err
}

// An admission names each caller of a server once, at the handshake, and counts the connections
// that each holds.
type admission struct {
	endpoint  *Endpoint
	turnstile *turnstile
	tls       credentials.TransportCredentials
	open      counter[Identity]
	exchanges counter[Identity] // unknown keys all count as nobody
}

type callerInfo struct {
	credentials.TLSInfo
	caller Identity
	inflow *Inflow
}

var errStranger = errors.New("the caller's key is not in the charter")

func newAdmission(e *Endpoint) *admission {
	gate := &turnstile{endpoint: e, strangers: rate.NewLimiter(strangersEachSecond, strangersAtOnce)}
	config := &tls.Config{
		Certificates:           []tls.Certificate{e.certificate},
		MinVersion:             tls.VersionTLS13,
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
	}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		chosen, err := gate.pass(hello)
		for _, own := range []*roster.Set{e.Rosters(), e.confirmed()} {
			if protocol, found := differing(hello.SupportedProtos, own); found {
				chosen = config.Clone()
				chosen.NextProtos = []string{protocol}
			}
		}
		return chosen, err
	}
	return &admission{endpoint: e, turnstile: gate, tls: credentials.NewTLS(config)}
}

// exchange swaps rosters with a caller, whose key may be unknown until then.
func (a *admission) exchange(conn net.Conn, state tls.ConnectionState) error {
	caller, _ := callerIn(a.endpoint.Charter(), state)
	if !a.exchanges.acquire(caller, exchangesAtOnce) {
		return fmt.Errorf("%v is sending too many rosters at once", caller)
	}
	defer a.exchanges.release(caller)
	_ = conn.SetDeadline(time.Now().Add(slowHandshakeTimeout)) // if that fails, so does the exchange
	return a.endpoint.answerRosters(conn, provenKey(state))
}

func (a *admission) admit(raw net.Conn) (*admitted, error) {
	conn, err := answerKnock(raw)
	if err != nil {
		return nil, err
	}
	var auth credentials.AuthInfo
	inflow := new(Inflow)
	err = socket.Handshake(raw, func() (err error) {
		conn, auth, err = a.tls.ServerHandshake(gauged{conn, inflow})
		return err
	})
	if err != nil {
		return nil, err
	}
	e, info := a.endpoint, auth.(credentials.TLSInfo)
	if mustExchange(info.State) {
		if err := a.exchange(conn, info.State); err != nil {
			return nil, err
		}
	}
	caller, known := callerIn(e.Charter(), info.State)
	if !known {
		return nil, errors.Join(errStranger, conn.Close())
	}
	if err := e.versions.admit(caller, info.State); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	if !a.open.acquire(caller, e.accesses[relationOf(caller, e.Self())].connections) {
		return nil, errors.Join(fmt.Errorf("%v has too many connections open", caller), conn.Close())
	}
	tracked := &connection{Conn: conn, raw: raw, peer: caller, key: provenKey(info.State)}
	if !e.track(tracked) { // a roster has come this instant
		a.open.release(caller)
		return nil, errStranger
	}
	socket.Admit(raw)
	return &admitted{tracked, callerInfo{info, caller, inflow}, sync.OnceFunc(func() { a.open.release(caller) })}, nil
}

type admitted struct {
	net.Conn
	info    callerInfo
	release func()
}

func (c *admitted) Close() error {
	c.release()
	return c.Conn.Close()
}

// alreadyAdmitted is the credentials of a gRPC server whose connections have had their handshakes.
type alreadyAdmitted struct {
	credentials.TransportCredentials
}

func (alreadyAdmitted) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return conn, conn.(*admitted).info, nil
}
