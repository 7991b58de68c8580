package wire

import (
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

// pinned returns a client's credentials, which accept one peer only.
func pinned(own tls.Certificate, ticket string, peer member, versions *versionCheck) credentials.TransportCredentials {
	return credentials.NewTLS(&tls.Config{
		Certificates:       []tls.Certificate{own},
		ServerName:         ticket,
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // there is no chain; VerifyConnection checks the key
		VerifyConnection: func(state tls.ConnectionState) error {
			if key := provenKey(state); key == nil || !peer.key.Equal(key) {
				return fmt.Errorf("%s answers without the key of %v", peer.address, peer)
			}
			return versions.admit(peer.Identity, state)
		},
	})
}

// An admission names each caller of a server once, at the handshake, and counts the connections
// that each holds.
type admission struct {
	endpoint  *Endpoint
	turnstile *turnstile
	tls       credentials.TransportCredentials
	open      counter[Identity]
}

type callerInfo struct {
	credentials.TLSInfo
	caller Identity
	inflow *Inflow
}

var errStranger = errors.New("the caller's key is not in the charter")

func newAdmission(e *Endpoint) *admission {
	gate := &turnstile{endpoint: e, strangers: rate.NewLimiter(strangersEachSecond, strangersAtOnce)}
	return &admission{endpoint: e, turnstile: gate, tls: credentials.NewTLS(&tls.Config{
		GetConfigForClient:     gate.pass,
		Certificates:           []tls.Certificate{e.certificate},
		MinVersion:             tls.VersionTLS13,
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
	})}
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
	key := provenKey(info.State)
	caller, known := holderOf(e.charter, key)
	if key == nil || !known {
		return nil, errors.Join(errStranger, conn.Close())
	}
	if err := e.versions.admit(caller, info.State); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	if !a.open.acquire(caller, e.accesses[relationOf(caller, e.Self())].connections) {
		return nil, errors.Join(fmt.Errorf("%v has too many connections open", caller), conn.Close())
	}
	socket.Admit(raw)
	return &admitted{conn, callerInfo{info, caller, inflow}, sync.OnceFunc(func() { a.open.release(caller) })}, nil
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
