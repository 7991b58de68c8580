// Package onboardtest takes a satellite out of safe mode, for tests of what comes after.
package onboardtest

import (
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Greetings returns a segment of each nation's that answers a boot's first report at once.
func Greetings(c *charter.Charter, keys *charter.Keyring, satellite int, boot uint64, now int64) (segments []*msg.Signed) {
	accord := msg.Accord(c.Fingerprint())
	for nation, key := range keys.Nations {
		segments = append(segments, accord.Sign(key, &msg.Segment{
			Nation: int32(nation), Mandate: 1, Satellite: int32(satellite), Boot: boot, Written: now, ReportedBy: now, EarlierBootsTo: now,
		}))
	}
	return segments
}
