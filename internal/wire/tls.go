package wire

import (
	"cmp"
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

	"google.golang.org/grpc/credentials"
)

// selfSigned wraps a key in the certificate that TLS needs. Peers look only at
// the key, the name, the version and the extensions; the hosts are for tools such as curl.
func selfSigned(key ed25519.PrivateKey, name, version string, addresses []string, extensions ...pkix.Extension) (tls.Certificate, error) {
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: name, OrganizationalUnit: []string{version}},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // RFC 5280's "never"

		ExtraExtensions: extensions,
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

// verify checks that a peer has this member's key and name. The key alone won't do: a nation's roster
// may list another process's key and address as its own. Calls meant for that nation would then reach
// the other process, and displace the caller's real calls there.
func (m member) verify(state tls.ConnectionState) error {
	if key := provenKey(state); key == nil || !m.key.Equal(key) {
		return fmt.Errorf("%s answers without the key of %v", m.address, m)
	}
	if name := state.PeerCertificates[0].Subject.CommonName; name != m.String() {
		return fmt.Errorf("%s answers as %.64q, and not as %v", m.address, name, m)
	}
	return nil
}

// pinned returns a client's credentials, which accept one peer only.
func (e *Endpoint) pinned(to Identity) credentials.TransportCredentials {
	return credentials.NewTLS(e.clientTLS(func(state tls.ConnectionState) error {
		if e.differs(to, shownMark(state)) {
			e.briefSoon(to, 0) // it may be refusing us meanwhile
		}
		peer, err := lookUp(e.Charter(), to)
		if err = cmp.Or(err, peer.verify(state)); err != nil {
			if peer.Role == Replica && !e.abroad(to) {
				e.refusedSibling.Store(&peer)
			}
			return err
		}
		return e.versions.check(to, state)
	}))
}

func (e *Endpoint) clientTLS(verify func(tls.ConnectionState) error) *tls.Config {
	return &tls.Config{
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return e.ownCertificate(), nil },
		MinVersion:           tls.VersionTLS13,
		InsecureSkipVerify:   true, // there is no chain; verify checks the key
		VerifyConnection:     verify,
	}
}

// authenticator does a server's handshakes. It names each caller once, and counts the
// connections that each holds.
type authenticator struct {
	tls      credentials.TransportCredentials
	endpoint *Endpoint
	open     counter[Identity]
}

type callerInfo struct {
	credentials.TLSInfo
	caller Identity
}

var errStranger = errors.New("the caller's key is not in the charter")

func newAuthenticator(e *Endpoint) *authenticator {
	return &authenticator{endpoint: e, tls: credentials.NewTLS(&tls.Config{
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return e.ownCertificate(), nil },
		NextProtos:             []string{briefProtocol}, // gRPC adds its own
		MinVersion:             tls.VersionTLS13,
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
	})}
}

// authenticate shakes hands with a caller. If it fails, raw must be closed.
func (a *authenticator) authenticate(raw net.Conn) (*authenticatedConn, error) {
	if err := raw.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	conn, auth, err := a.tls.ServerHandshake(raw)
	if err != nil {
		return nil, err
	}
	info := auth.(credentials.TLSInfo)
	e, key, name := a.endpoint, provenKey(info.State), info.State.PeerCertificates[0].Subject.CommonName
	caller, known := holderOf(e.Charter(), key, name)
	if info.State.NegotiatedProtocol == briefProtocol {
		return nil, e.serveBrief(conn, caller, shownMark(info.State))
	}
	if key == nil || !known {
		return nil, errStranger
	}
	if err := e.versions.check(caller, info.State); err != nil {
		return nil, err
	}
	if !a.open.acquire(caller, maxConnectionsPerCaller) {
		return nil, fmt.Errorf("%v has too many connections open", caller)
	}
	forget := e.track(&connection{peer: member{Identity: caller, key: key}, name: name, raw: raw})
	return &authenticatedConn{trackedConn{conn, sync.OnceFunc(func() { forget(); a.open.release(caller) })}, callerInfo{info, caller}}, nil
}

// An authenticatedConn has had its handshake.
type authenticatedConn struct {
	trackedConn
	info callerInfo
}

// A trackedConn calls release when it is closed.
type trackedConn struct {
	net.Conn
	release func()
}

func (c *trackedConn) Close() error {
	c.release()
	return c.Conn.Close()
}

// preAuthenticated is the credentials of a gRPC server that is given only authenticated connections.
type preAuthenticated struct {
	credentials.TransportCredentials
}

func (preAuthenticated) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return conn, conn.(*authenticatedConn).info, nil
}
