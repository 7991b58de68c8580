// Package client speaks to one nation's control node, and defines the JSON of
// its HTTP API.
//
// A call keeps trying the nation's replicas until it has an answer or its
// context ends, so give the context a deadline. It moves on at once from a
// replica that is dead, and within a fraction of a second from one that has
// gone silent. Repeats are harmless: an order is known by its id, and each
// other write by one that its call draws (WriteHeader). Only so many calls are
// under way at a time, and a backlog waits in the client (Config.Window).
//
// All times are mission time, unless they say otherwise.
package client

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"
)

// LeaderHeader is where a replica that does not lead gives the leader's
// address. Going there saves a hop.
const LeaderHeader = "Boreal-Leader"

// Config says where a nation's replicas are, and how to treat them.
type Config struct {
	// Endpoints are URLs, or host:port, which means HTTPS, or HTTP on loopback if there are no Keys.
	Endpoints []string
	Token     string
	// Keys are the replicas' keys from the charter. An HTTPS endpoint must prove
	// one of them. With none, it needs a certificate that the system trusts.
	Keys []ed25519.PublicKey
	// NationKey, if set, returns a private key of the nation's, or nil if it has none such. A nation that can't read most of its
	// stations can't tell whether the token is revoked, and is administered only with proof of its keys (KeyChallengeHeader).
	NationKey func(ed25519.PublicKey) ed25519.PrivateKey

	// HedgeAfter is how long a replica may be silent before a request also goes
	// to the next one. The default is 150 ms.
	HedgeAfter time.Duration
	// Spread sends requests to every live replica in turn. Otherwise they go to the
	// leader, and to the others only while it has many unanswered.
	//
	// It gains throughput: flat out, three replicas granted 64,000 to 66,500 orders a second,
	// and the leader alone 43,300 to 45,800. It is off because a follower costs a hop, and the
	// default spreads by itself under load. What it gains over that default was not measured.
	// Turn it on if so many clients share the load that the leader is full, though no one
	// of them has many unanswered. See journal/flat-out.md.
	Spread bool
	// NoRetry gives each call one attempt at each replica at most. With one
	// endpoint, that shows just what this replica says.
	//
	// It gains a prompt error in place of a wait; that was not measured. It is off because
	// retries carry a call over a leader's death or pause, in 43 to 394 ms. Turn it on to probe
	// one replica, or if the caller retries by itself. See journal/client-failover.md.
	NoRetry bool
	// StopAtHalt makes a call return a halted nation's Problem at once, and not wait for the halt to end. A write
	// may still be in force on the halted disks, and the Problem then says so. Turn it on where a person waits for the answer.
	StopAtHalt bool
	// Window is how many calls may be under way before others wait their turn. One
	// that later calls have overtaken no longer counts. The default is 1,024, which
	// allows 20,000 orders a second while an answer takes under 50 ms. Calls that
	// got 429 wait apart, and an eighth as many of those try again at a time.
	Window int
	// MaxConnections bounds the connections to one replica. The default is 4,096.
	MaxConnections int
	// Timing has each order that Submit or a batch returns say where its wait went. It is off because it doubles
	// an answer's size. Turn it on to study every order: OrderTiming tells of one. See journal/an-orders-time.md.
	Timing bool
	// Observe sees every attempt, with its call's context, from many goroutines
	// at once. An attempt that lost a race may come after its call has returned.
	Observe func(context.Context, Attempt)
}

// An Attempt is one request to one replica, and what came of it.
type Attempt struct {
	Endpoint       int // an index into Config.Endpoints
	Method, Path   string
	Request        []byte
	Sent, Finished time.Time // wall time
	Status         int       // 0 without an answer; the request may still have taken effect
	Response       []byte
	Err            error // why there was no answer
}

// A Client is safe for concurrent use, and is meant to be shared.
type Client struct {
	config        Config
	authorization []string
	transport     *http.Transport
	window        *window
	retries       *window // of the calls that got 429
	pace          pace
	complaint     complaint
	replicas      []*replica
	turn          atomic.Uint64 // whom to try first, modulo the number of replicas
}

// New checks config. It connects to nothing yet.
func New(config Config) (*Client, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("no endpoints: name at least one of the nation's replicas")
	}
	// A token that was read from a file may bring the end of its line.
	if config.Token = strings.TrimSpace(config.Token); !fitsHeader(config.Token) {
		return nil, errors.New("the token has a line break or another control character: give only its secret")
	}
	if config.HedgeAfter <= 0 {
		config.HedgeAfter = 150 * time.Millisecond
	}
	if config.Window <= 0 {
		config.Window = 1024
	}
	if config.MaxConnections <= 0 {
		config.MaxConnections = 4096
	}
	c := &Client{
		config:        config,
		authorization: []string{"Bearer " + config.Token},
		window:        newWindow(config.Window),
		retries:       newWindow(max(config.Window/8, 1)),
		transport: &http.Transport{
			DialContext:         (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
			TLSClientConfig:     pinned(config.Keys),
			TLSHandshakeTimeout: 5 * time.Second,
			MaxConnsPerHost:     config.MaxConnections,
			MaxIdleConnsPerHost: config.MaxConnections,
			IdleConnTimeout:     30 * time.Second,
			DisableCompression:  true,
		},
	}
	for i, endpoint := range config.Endpoints {
		base, err := parseEndpoint(endpoint, len(config.Keys) > 0)
		if err != nil {
			return nil, err
		}
		c.replicas = append(c.replicas, &replica{index: i, host: base.Host, base: base.Scheme + "://" + base.Host, began: time.Now()})
	}
	return c, nil
}

// fitsHeader reports whether text can be sent in a header. net/http refuses one that can't as if the replica had failed.
func fitsHeader(text string) bool { return !strings.ContainsFunc(text, unicode.IsControl) }

// Close drops the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

func parseEndpoint(endpoint string, hasKeys bool) (*url.URL, error) {
	full, bare := endpoint, !strings.Contains(endpoint, "://")
	if bare {
		full = "https://" + endpoint
	}
	base, err := url.Parse(full)
	if err != nil || base.Host == "" || strings.Trim(base.Path, "/") != "" || base.Scheme != "http" && base.Scheme != "https" {
		return nil, fmt.Errorf("endpoint %q: write host:port or https://host:port", endpoint)
	}
	address, _ := netip.ParseAddr(base.Hostname())
	switch loopback := address.IsLoopback() || base.Hostname() == "localhost"; {
	case loopback && bare && !hasKeys:
		base.Scheme = "http"
	case !loopback && base.Scheme == "http":
		return nil, fmt.Errorf("endpoint %q would send the token in the clear: use https off loopback", endpoint)
	}
	return base, nil
}

// ErrWrongKey means that whoever answered is none of the nation's replicas.
var ErrWrongKey = errors.New("the server's key is not one of this nation's replica keys in the charter")

// pinned trusts exactly the given keys. The handshake proves that the server
// has the key of its certificate, so the rest of the certificate is of no interest.
func pinned(keys []ed25519.PublicKey) *tls.Config {
	config := &tls.Config{MinVersion: tls.VersionTLS13}
	if len(keys) == 0 {
		return config
	}
	config.InsecureSkipVerify = true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		shown := state.PeerCertificates[0].PublicKey
		if !slices.ContainsFunc(keys, func(key ed25519.PublicKey) bool { return key.Equal(shown) }) {
			return ErrWrongKey
		}
		return nil
	}
	return config
}
