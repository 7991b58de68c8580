package main

import (
	"crypto/ed25519"
	"fmt"
	"os/exec"
	"regexp"
)

var publicKey = regexp.MustCompile(`[A-Za-z0-9+/]{43}=`)

// makeKey puts a new key where every replica finds it, and returns its public half.
func (r *Play) makeKey(file string) []byte {
	printed := must(exec.Command(r.binary, "keys", "new", r.path("mandates", file)).Output())
	key := as[[]byte](fmt.Appendf(nil, "%q", publicKey.Find(printed)), nil)
	if len(key) != ed25519.PublicKeySize {
		panic(fmt.Sprintf("no public key in %q", printed))
	}
	return key
}

// changeKey follows the runbook for a routine change of key, twice. Nation 4's meets no fault, so nothing excuses an order
// that it costs. Nation 2's gets its votes while too few are in touch to sign it, and a voter's leader dies meanwhile.
func changeKey(r *Play) {
	r.load(0, 46, spread(60))
	r.until(10)
	r.carry(map[string]any{"kind": "grant", "nation": 4, "mandate": 2, "key": r.makeKey("fourth.key")}, 4, 0, 1)
	r.fault(38, 6, cut(0, 3))
	r.fault(41, 1, hit("kill", replica(1, leader)))
	r.until(39)
	r.carry(map[string]any{"kind": "grant", "nation": 2, "mandate": 2, "key": r.makeKey("second.key")}, 2, 1, 4)
}
