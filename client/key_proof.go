package client

import (
	"crypto/ed25519"
	"encoding/base64"
	"strings"
)

const (
	// KeyChallengeHeader comes with a 503 that proof of the nation's keys would end. It has a nonce and then public keys in base64, with spaces between.
	KeyChallengeHeader = "Boreal-Key-Challenge"
	// KeyProofHeader has each of those keys' Ed25519 signature on KeyProofPrefix and the nonce, in the same form and order.
	// A proof holds for one token at one replica, until that restarts.
	KeyProofHeader = "Boreal-Key-Proof"
	// KeyProofPrefix keeps a proof from passing for anything else that a nation signs.
	KeyProofPrefix = "boreal key proof "
)

// ProveKeys answers a challenge. A Client does so by itself if it has Config.NationKey.
// A dash stands for each key that find lacks, so that the replica's answer names it.
func ProveKeys(challenge string, find func(ed25519.PublicKey) ed25519.PrivateKey) string {
	nonce, keys, _ := strings.Cut(challenge, " ")
	var signatures []string
	for text := range strings.FieldsSeq(keys) {
		signature := "-"
		if public, err := base64.StdEncoding.DecodeString(text); err == nil {
			if key := find(public); len(key) == ed25519.PrivateKeySize {
				signature = base64.StdEncoding.EncodeToString(ed25519.Sign(key, []byte(KeyProofPrefix+nonce)))
			}
		}
		signatures = append(signatures, signature)
	}
	return strings.Join(signatures, " ")
}
