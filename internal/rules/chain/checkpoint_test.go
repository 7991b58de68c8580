package chain_test

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"testing"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const keptHours = 10

// followed returns a log that got an entry in each of 100 hours, and a copy that heard of each. The copy trims first.
func followed(t *testing.T) (owner, kept *store.Memory) {
	owner, kept = store.NewMemory(), store.NewMemory()
	for hour := range int64(100) {
		log.Append(owner, fmt.Appendf(nil, "%03d", hour))
		if _, err := accept(kept, publish(owner, uint64(hour))); err != nil {
			t.Fatal(err)
		}
		log.Retain(kept, hour*3600, keptHours*3600)
		log.Retain(owner, hour*3600, keptHours*3600)
	}
	return owner, kept
}

// catchUp returns what an empty copy gets through a relay.
func catchUp(relay store.Reader, voice ...ed25519.PublicKey) (entries [][]byte, err error) {
	c, _ := accord()
	for reader := store.NewMemory(); ; {
		at, _ := log.End(reader)
		chunk, err := log.RelayOrSkip(relay, c, at)
		if chunk == nil {
			return entries, err
		}
		fresh, err := log.Accept(reader, c, chunk, voice...)
		if err != nil {
			return nil, err
		}
		entries = append(entries, fresh...)
	}
}

func TestARelayServesACheckpointUntilItsOwnerHasBeenSilentForAsLongAsLogsAreKept(t *testing.T) {
	_, kept := followed(t)
	for hour := int64(99); hour < 99+keptHours; hour++ {
		log.Retain(kept, hour*3600, keptHours*3600)
		if entries, err := catchUp(kept); err != nil || len(entries) != 11 || string(entries[0]) != "089" {
			t.Fatalf("in hour %d a reader gets %q, %v", hour, entries, err)
		}
	}
	log.Retain(kept, (99+2*keptHours)*3600, keptHours*3600)
	if _, err := relay(kept, 99); !errors.Is(err, chain.ErrTrimmed) {
		t.Errorf("without a later checkpoint, the entries are kept for ever: %v", err)
	}
}

func TestACopyKeepsOnlyALaterCheckpointThatItsOwnerSignedForThisHistory(t *testing.T) {
	c, keys := accord()
	owner, kept := followed(t)
	sign := func(signer int, position uint64, hashOf uint64, trimmedAt int64) *msg.Signed {
		head := &msg.Head{Nation: int32(log.Nation), Log: log.Kind, Position: position, Hash: publish(owner, hashOf).Previous, TrimmedAt: trimmedAt}
		return msg.Accord(c.Fingerprint()).Sign(keys.Nations[signer], head)
	}
	for name, test := range map[string]struct {
		checkpoint *msg.Signed
		taken      bool
	}{
		"the owner's":      {sign(1, 95, 95, 1), true},
		"a relay's":        {sign(2, 95, 95, 1), false},
		"an ordinary head": {sign(1, 95, 95, 0), false},
		"another history":  {sign(1, 95, 96, 1), false},
		"past the end":     {sign(1, 101, 100, 1), false},
		"garbage":          {&msg.Signed{Body: []byte{0xff}}, false},
	} {
		s, heartbeat := kept.Clone(), publish(owner, 100)
		heartbeat.Checkpoint = test.checkpoint
		if _, err := accept(s, heartbeat); err != nil || (dump(s) != dump(kept)) != test.taken {
			t.Errorf("%s: taken should be %v: %v", name, test.taken, err)
		}
		if test.taken {
			if e, err := log.Check(s, c, publish(owner, 100)); err != nil || e.Grows() {
				t.Errorf("an earlier checkpoint is news: %v", err)
			}
		}
	}
}

func TestACheckpointIsRenewedUnderANewKey(t *testing.T) {
	c, keys := accord()
	public, private := charter.NewKey()
	owner, kept := followed(t)
	if _, err := accept(kept, publish(owner, 100)); err != nil {
		t.Fatal(err)
	}
	if _, err := catchUp(kept, public); !errors.Is(err, chain.ErrReplacedKey) {
		t.Fatalf("a checkpoint under the replaced key gives %v", err)
	}
	log.Append(owner, []byte("100"))
	if _, err := log.Accept(kept, c, log.Publish(owner, c, keys.Nations[log.Nation], 100, 1, private), public); err != nil {
		t.Fatal(err)
	}
	if entries, err := catchUp(kept, public); err != nil || len(entries) != 11 {
		t.Errorf("a reader gets %q, %v", entries, err)
	}
}
