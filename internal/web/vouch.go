package web

// A token's revocation may be only at the nation's stations, since its disks may be new or old. So until it has read most of those,
// no administrator's token counts by itself. A nation whose stations are dead must still be able to mend that. The way out is
// proof of every key that the replica has: whoever holds those could run a replica with any secret. The charter key alone won't do.
// It is often stolen along with a secret, and old disks don't know that it has been replaced.

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/node"
)

// mendingRoutes are those that a nation may need before it can hear its stations or read its copy.
var mendingRoutes = []string{"set-time", "upgrade", "revoke-token", "roster-heard", "add-station", "add-keeper", "change-station", "remove-station", "recover", "appeal"}

// openRoutes are the reads that any token on the replica's disks may make, since operators need them to mend such a nation.
var openRoutes = []string{"status", "metrics", "versions", "list-stations", "list-rosters", "signed-rosters"}

const needsKeys = "this nation has yet to read a majority of its keepers, so it can't tell whether that token is revoked, and has changed nothing. " +
	"Start the stations. If they are gone for good, an administrator must prove the nation's keys: " +
	"run the boreal command with --keys FOLDER, where FOLDER holds the replica's --nation-key and --mandate-keys"

// namingTheKeys rewords the wait for the stations that keeps the console from signing in.
func (s *server) namingTheKeys(err error) error {
	if _, tooFew := errors.AsType[*node.QuorumError](err); (tooFew || err == errReadingCopy) && s.mayBeOld() {
		return unavailable.say(needsKeys)
	}
	return err
}

// vouchForAdministrator fails while the ledger may lack the revocation of the caller's token.
// If proof of the nation's keys would let the request in, it puts a challenge in the answer's header.
func (s *server) vouchForAdministrator(ctx context.Context, to route, request, answer http.Header) error {
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	mends, proof := slices.Contains(mendingRoutes, to.id), request.Get(client.KeyProofHeader)
	if to.diagnoses { // which waits for nothing
		if s.mayBeOld() || !s.node.ReadSinceStart() {
			return s.demandKeys(ctx, proof, answer)
		}
		return nil
	}
	if mends && proof != "" && s.unproven(ctx, proof) == nil {
		return s.stillLive(ctx)
	}
	doubt := cmp.Or(s.checkNotRolledBack(ctx), s.awaitCopy(ctx))
	switch err := s.stillLive(ctx); {
	case err != nil:
		return err
	case doubt == nil && s.node.ReadSinceStart():
		return nil
	case doubt != nil && !(mends && (doubt == errReadingCopy || errors.Is(doubt, node.ErrUncorroborated))):
		return doubt
	}
	return s.demandKeys(ctx, proof, answer)
}

// vouchInHalt keeps a reader out while a halted ledger has only its disks' word that it has read its copy. That reading may have
// come before the revocation of the caller's token. If the stations are heard, a new reading is under way, and it waits for that.
func (s *server) vouchInHalt(ctx context.Context, request, answer http.Header) error {
	if s.node.ReadSinceStart() {
		return nil
	}
	if s.node.CheckCorroborated() == nil && awaitReading(ctx, s.node.ReadSinceStart) {
		return s.stillLive(ctx)
	}
	return s.demandKeys(ctx, request.Get(client.KeyProofHeader), answer)
}

// demandKeys fails, with a challenge in the answer's header, unless a proof is of all the replica's keys.
func (s *server) demandKeys(ctx context.Context, proof string, answer http.Header) error {
	lacking := s.unproven(ctx, proof)
	if lacking == nil {
		return nil
	}
	answer.Set(client.KeyChallengeHeader, s.keyChallenge(ctx)+" "+showKeys(s.node.PublicKeys(), " "))
	wrong := unavailable.say(needsKeys)
	if wrong.Field = client.KeyProofHeader; proof != "" {
		wrong.Detail += ". This request has no proof of " + showKeys(lacking, ", ")
	}
	return wrong
}

// keyChallenge differs by token and by process, so a proof that leaks is of no use on disks that are put back later.
func (s *server) keyChallenge(ctx context.Context) string {
	return fmt.Sprintf("%x", sha256.Sum256(append([]byte(s.keyNonce), callerOf(ctx).Hash...)))
}

// unproven returns the replica's keys for which a proof has no signature.
func (s *server) unproven(ctx context.Context, proof string) (lacking []ed25519.PublicKey) {
	signed, signatures := []byte(client.KeyProofPrefix+s.keyChallenge(ctx)), strings.Fields(proof)
	for i, key := range s.node.PublicKeys() {
		var signature []byte
		if i < len(signatures) {
			signature, _ = base64.StdEncoding.DecodeString(signatures[i])
		}
		if !ed25519.Verify(key, signed, signature) {
			lacking = append(lacking, key)
		}
	}
	return lacking
}

func showKeys(keys []ed25519.PublicKey, between string) string {
	var shown []string
	for _, key := range keys {
		shown = append(shown, base64.StdEncoding.EncodeToString(key))
	}
	return strings.Join(shown, between)
}
