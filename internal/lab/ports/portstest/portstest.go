// Package portstest gives addresses to tests that must know one before they listen on it.
package portstest

import (
	"testing"

	"accord.example/boreal/internal/lab/ports"
)

// Addresses returns some that are the test's own until it ends.
func Addresses(t testing.TB, count int) (addresses []string) {
	t.Helper()
	claim := new(ports.Claim)
	t.Cleanup(claim.Release)
	numbers, err := claim.Find(count)
	if err != nil {
		t.Fatal(err)
	}
	for _, port := range numbers {
		addresses = append(addresses, ports.Loopback(port))
	}
	return addresses
}
