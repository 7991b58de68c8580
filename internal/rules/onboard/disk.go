package onboard

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/release"
)

// DiskFormat names the layout of a Disk's keys and values.
const DiskFormat = release.SatelliteDisk

// A Disk is what a satellite keeps across boots. Values are never changed in
// place, so a shallow copy is a snapshot.
type Disk map[string][]byte

// Apply writes an Output's Save.
func (d Disk) Apply(save Disk) {
	for key, value := range save {
		if value == nil {
			delete(d, key)
		} else {
			d[key] = value
		}
	}
}

// Keys sort in the order in which they must be restored.
const (
	blackoutsPrefix   = "blackouts/"
	certificatePrefix = "certificate/"
	deedPrefix        = "deed/"
	givenPrefix       = "given/"
	hardwareKey       = "hardware"
	highestPrefix     = "highest/"
	outcomePrefix     = "outcome/"
)

// How long a confirmed outcome is kept after its window, for an owner that
// asks again. After that the answer is no_record.
const (
	keepS         = 48 * escrow.HourS
	keepWhenFullS = 2 * escrow.HourS
)

func (o *order) key() string {
	return fmt.Sprintf("%s%d/%d/%016x", outcomePrefix, o.Nation, o.Mandate, o.Serial)
}

func (h *highestOrder) key() string { return fmt.Sprintf("%s%d", highestPrefix, h.Nation) }

func (g giver) key() string {
	return fmt.Sprintf("%s%08d/%d/%d", givenPrefix, g.Hour, g.Nation, g.Mandate)
}

type savedGiven struct {
	Giver giver
	Given escrow.Given
}

func (c *Computer) save(key string, value []byte) {
	if c.out.Save == nil {
		c.out.Save = Disk{}
	}
	c.out.Save[key] = value
}

func (c *Computer) saveJSON(key string, value any) {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err) // they hold only whole numbers
	}
	c.save(key, encoded)
}

func (c *Computer) saveDeed(d *escrow.Deed) {
	key := fmt.Sprintf("%s%08d/%08d", deedPrefix, d.Hour, len(c.deedKeys[d.Hour]))
	c.deedKeys[d.Hour] = append(c.deedKeys[d.Hour], key)
	unpaid, _ := binary.Append(nil, binary.BigEndian, d.Unpaid) // it can't fail for whole numbers
	c.save(key, append(unpaid, msg.Encode(d.Signed)...))
}

func (c *Computer) restore(disk Disk) error {
	for _, key := range slices.Sorted(maps.Keys(disk)) {
		var err error
		switch value := disk[key]; {
		case strings.HasPrefix(key, blackoutsPrefix):
			err = c.restoreBlackouts(value)
		case strings.HasPrefix(key, certificatePrefix):
			err = c.restoreCertificate(value)
		case strings.HasPrefix(key, deedPrefix):
			err = c.restoreDeed(key, value)
		case strings.HasPrefix(key, givenPrefix):
			saved := savedGiven{Given: escrow.Given{}}
			err = json.Unmarshal(value, &saved)
			c.given[saved.Giver] = saved.Given
		case key == hardwareKey:
			err = json.Unmarshal(value, &c.hardware)
		case strings.HasPrefix(key, highestPrefix):
			err = c.restoreHighest(value)
		case strings.HasPrefix(key, outcomePrefix):
			err = c.restoreOutcome(key, value)
		default:
			err = errors.New("no such key")
		}
		if err != nil {
			return fmt.Errorf("restoring %q: %w", key, err)
		}
	}
	return nil
}

func (c *Computer) restoreCertificate(value []byte) error {
	certificate := new(msg.Certificate)
	if err := certificate.UnmarshalVT(value); err != nil {
		return err
	}
	_, err := c.mandates.Add(certificate)
	return err
}

func (c *Computer) restoreDeed(key string, value []byte) error {
	var unpaid charter.Budget
	n, err := binary.Decode(value, binary.BigEndian, &unpaid)
	if err != nil {
		return err
	}
	signed := new(msg.Signed)
	if err := signed.UnmarshalVT(value[n:]); err != nil {
		return err
	}
	d, err := c.book.Parse(signed)
	if err != nil {
		return err
	}
	d.Unpaid = unpaid
	c.deedKeys[d.Hour] = append(c.deedKeys[d.Hour], key)
	c.book.Restore(d)
	return nil
}

func (c *Computer) restoreHighest(value []byte) error {
	var highest highestOrder
	if err := json.Unmarshal(value, &highest); err != nil {
		return err
	}
	if highest.Nation < 0 || highest.Nation >= len(c.owners) {
		return fmt.Errorf("the charter has no nation %d", highest.Nation)
	}
	c.owners[highest.Nation].highest = highest
	return nil
}

func (c *Computer) restoreOutcome(key string, value []byte) error {
	o := new(order)
	if err := json.Unmarshal(value, o); err != nil {
		return err
	}
	if o.Nation < 0 || o.Nation >= len(c.owners) || !o.State.Ended() || o.key() != key {
		return errors.New("it is not that order's outcome")
	}
	c.laneOf(o).orders[o.Serial] = o
	if o.State == msg.State_EXECUTED {
		c.claim(o)
		c.spend(o)
		c.now = max(c.now, o.Start) // until most owners say that it is earlier
	}
	if o.onRecorder() {
		c.keepData(o)
	}
	if !o.Confirmed || o.onRecorder() { // its owner doubts all data that a new boot doesn't speak of
		c.issueReceipt(o)
	}
	return nil
}

// past returns a time that has passed by an owner's clock as well as by ours, and that most owners
// vouch for. Old records are dropped by it, so that clocks that leap ahead can't make the satellite
// forget them early.
func (c *Computer) past() int64 { return min(c.now, c.lastWritten) }

// compact drops, once an hour, what can no longer decide anything.
func (c *Computer) compact() {
	hour := (c.past() - c.model().SlewS) / escrow.HourS // an hour's first orders may slew on the last one's deeds
	if _, o, ok := c.waiting.Min(); ok {
		hour = min(hour, (o.Start-c.model().SlewS)/escrow.HourS) // it may wait for the order before it until the next hour
	}
	if hour <= c.compactedHour {
		return
	}
	c.compactedHour = hour
	c.eraseOldData(c.past())
	c.book.Forget(hour)
	for deedHour, keys := range c.deedKeys {
		if deedHour < hour {
			for _, key := range keys {
				c.save(key, nil)
			}
			delete(c.deedKeys, deedHour)
		}
	}
	for g := range c.given {
		if g.Hour < hour {
			c.save(g.key(), nil)
			delete(c.given, g)
		}
	}
	maps.DeleteFunc(c.usage, func(a account, _ *usage) bool { return a.hour < hour })
	for i := range c.owners {
		for _, lane := range c.owners[i].lanes {
			c.forgetOutcomes(lane, keepS)
		}
	}
}

func (c *Computer) forgetOutcomes(lane *lane, ageS int64) {
	before := c.past() - ageS
	for serial, o := range lane.orders {
		if !o.State.Ended() || !o.Confirmed || o.onRecorder() || max(o.Start, o.At) >= before {
			continue
		}
		if o.State == msg.State_EXECUTED {
			if o.Start+o.DurationS >= before {
				continue
			}
			c.timeline.Delete(o.Start)
			lane.numbered.Delete(o.Start)
		}
		lane.forgottenTo = max(lane.forgottenTo, o.Start)
		delete(lane.orders, serial)
		c.save(o.key(), nil)
	}
}

// makeRoom drops recent outcomes, and if need be all that didn't run and are
// confirmed. Their owner has ended those, so only its older segments can hold
// them. No later boot takes commands from any of these.
func (c *Computer) makeRoom(owner *owner, lane *lane, commands int) {
	if c.forgetOutcomes(lane, keepWhenFullS); lane.counted()+commands <= maxOrders {
		return
	}
	for serial, o := range lane.orders {
		if !o.State.Ended() || !o.Confirmed || o.State == msg.State_EXECUTED {
			continue
		}
		if o.Reason == msg.Reason_NO_RECORD {
			lane.forgottenTo = max(lane.forgottenTo, o.Start)
		}
		lane.clearedThrough = owner.confirmed
		delete(lane.orders, serial)
		c.save(o.key(), nil)
	}
}
