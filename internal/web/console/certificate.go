package console

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"slices"
	"time"
)

// ForBrowsers adds a second certificate to a config that has the replica's.
//
// That one is Ed25519, which browsers don't speak, so they couldn't connect at
// all. They get a self-signed P-256 one instead. It is new at each start, and
// its fingerprint is for a person to compare with the one that the browser shows. Like the replica's it never
// expires, so neither a long run nor a wrong clock shuts a desk out.
func ForBrowsers(config *tls.Config) (_ *tls.Config, fingerprint string, _ error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, "", err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Boreal console"}, NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC), // RFC 5280's date for none
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, "", err
	}
	both := config.Clone()
	both.Certificates = nil
	both.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if slices.Contains(hello.SignatureSchemes, tls.Ed25519) {
			return &config.Certificates[0], nil
		}
		return &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, nil
	}
	return both, fmt.Sprintf("%x", sha256.Sum256(der)), nil
}
