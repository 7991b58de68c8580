package console_test

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/chromedp/cdproto/security"
	"github.com/chromedp/chromedp"

	"accord.example/boreal/internal/web/console"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
)

func TestBrowsersCanConnectAndClientsStillSeeTheReplicasKey(t *testing.T) {
	c, keys, err := charter.Reference(charter.Size{Nations: 1, Replicas: 1, Stations: 1, Satellites: 1})
	check(t, err)
	key := keys.Replicas[0][0]
	endpoint, err := wire.NewEndpoint(c, wire.Identity{Role: wire.Replica}, key, "")
	check(t, err)
	config, _, err := console.ForBrowsers(endpoint.APITLS())
	check(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	server := &http.Server{Handler: http.HandlerFunc(console.Handler), ErrorLog: log.New(io.Discard, "", 0)}
	defer server.Close()
	go server.Serve(tls.NewListener(listener, config))

	conn, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true})
	check(t, err)
	defer conn.Close()
	if !key.Public().(ed25519.PublicKey).Equal(conn.ConnectionState().PeerCertificates[0].PublicKey) {
		t.Error("a client that pins the charter's key was shown another")
	}

	b := openTab(t)
	// This stands for a person who accepts the certificate.
	_, err = chromedp.Call(b.ctx, security.SetIgnoreCertificateErrors, security.SetIgnoreCertificateErrorsParams{Ignore: true})
	check(t, err)
	b.do(t, chromedp.Navigate("https://"+listener.Addr().String()+console.Path))
	b.see(t, "form", "Sign in")
}

func TestTheBrowsersCertificateOutlastsAnyRunAndAnyClock(t *testing.T) {
	config, _, err := console.ForBrowsers(new(tls.Config))
	check(t, err)
	shown, err := config.GetCertificate(new(tls.ClientHelloInfo))
	check(t, err)
	certificate, err := x509.ParseCertificate(shown.Certificate[0])
	check(t, err)
	trusted := x509.NewCertPool()
	trusted.AddCert(certificate)
	for _, years := range []int{-1, 0, 2, 50} {
		if _, err := certificate.Verify(x509.VerifyOptions{Roots: trusted, CurrentTime: time.Now().AddDate(years, 0, 0)}); err != nil {
			t.Errorf("%d years from the start: %v", years, err)
		}
	}
}
