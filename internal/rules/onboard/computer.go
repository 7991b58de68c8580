// Package onboard is a satellite's rules: what it believes, what it runs and
// what it reports. It has no clock, socket, goroutine or randomness. An event
// and the time go in; what to save, log and send comes out.
//
// Provided that each Output is saved before its reports are sent, it promises:
//   - A command runs only under a live mandate, on seconds that its owner holds
//     at just the epochs that it names, within its owner's budgets and the
//     hardware's limits, and in lane order. No two windows overlap.
//   - A command runs at most once, whatever is replayed, and even if the disk
//     comes back old or empty and the clock is wrong.
//   - A command never starts more than its owner's leeway before or after its
//     window opens, by a time that its owner has signed, counted forward.
//   - A command that is reported executed ran to the end of its window.
//   - A command that is reported expired or cancelled never ran and never will.
//     The exceptions are no_record, which says only that it never will, and
//     cut_short, which says that it started. An outcome from an earlier boot
//     names that boot, and says nothing of any in between.
//   - Nothing that one owner sends can end another's command, unless it proves
//     that the command has no authority.
//
// Waiting commands are not saved. A satellite can't tell an old disk from a
// good one, so every restart voids them until their owners send them again.
//
// A command's way through the files: segment.go opens it, authority.go takes the
// deeds and certificates that came with it, command.go checks and loads it,
// execute.go runs it once time.go agrees that it is due and safemode.go that no lost
// certificate can have revoked it, and receipts.go reports it. recorder.go sends its data down. clock_error.go,
// dispute.go and steer.go use what a majority of the owners say of the time.
package onboard

import (
	"crypto/ecdh"
	"crypto/ed25519"

	"github.com/tidwall/btree"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// Config says which satellite this is.
type Config struct {
	Charter   *charter.Charter
	Satellite int
	Key       ed25519.PrivateKey
	// Flight is where the satellite truly is around a time, as its own navigation receiver would tell it. If it is
	// nil, the satellite flies the charter's elements.
	Flight func(t int64) *orbit.Propagator
	// Meanwhile, if it is set, is called between the steps of Receive, which together can take
	// seconds. It may call Next, Flush and Advance, so that no window waits for a segment. What they
	// return must be saved together with what Receive does.
	Meanwhile func()
}

// A Moment is when an event happens.
type Moment struct {
	Now int64 // mission time, by a clock that may be wrong
	// SetS is how far that clock has been set forward since the boot, in total. Without it, a
	// jump of the clock would look like time that really passed.
	SetS int64
	// Slipped says that any change in SetS since the last moment is a sum of small steps, such as leap seconds.
	Slipped bool
	// GraceS is how long after its window opened a waiting command may still be
	// started, because the simulated hardware is punctual and its host is not.
	GraceS int64
	// Paused says that the satellite has been out of action at some time since the last moment.
	Paused bool
}

// An Output is what an event asks of the caller, in this order: make Save
// durable, all or nothing; write Log; send Reports. A caller that can't save
// must drop the Computer, and boot another from the disk.
type Output struct {
	Save    Disk // a nil value deletes its key
	Log     []Entry
	Reports []Report
}

// A Report is a signed msg.Report, and whom it is for.
type Report struct {
	Nation int
	Signed *msg.Signed
}

// A Computer is one boot of one satellite. It is not safe for concurrent use.
type Computer struct {
	config  Config
	accord  msg.Accord
	sealKey *ecdh.PrivateKey

	boot     uint64
	bootedAt int64
	now      int64 // goes back only as keepTime allows
	watch    watch
	// correctionS is how far the owners' times have put the clock forward; see steer.go.
	correctionS int64
	ownSetS     int64 // the last moment's SetS, before that correction
	clockWasSet bool
	hailedS     int64 // the uptime of the last hail
	// busyToS is the uptime at which the last order to start will end. By the clock it can seem
	// over sooner, if that is set forward.
	busyToS int64
	running *order // that order, until then

	mandates *escrow.Mandates
	book     *escrow.Book
	deedKeys map[int64][]string // by hour, in the order applied
	given    map[giver]escrow.Given

	owners   []owner
	timeline btree.Map[int64, *order] // waiting and executed, by start
	waiting  btree.Map[int64, *order]
	usage    map[account]*usage
	hardware hardware
	recorder recorder

	lastWritten   int64 // the latest time that any owner's segment showed
	compactedHour int64
	rejections    allowance // of lines in the log

	out Output // of the event under way
}

// Boot starts a satellite from what its earlier boots saved, in safe mode. No two boots may have
// the same id. It fails only if the disk makes no sense, and the caller should then boot from an empty one.
func Boot(config Config, boot uint64, now int64, disk Disk) (*Computer, Output, error) {
	mandates := escrow.NewMandates(config.Charter)
	c := &Computer{
		config: config, accord: config.Charter.Fingerprint(), sealKey: charter.SealKey(config.Key),
		boot: boot, now: now, watch: watch{bootS: now, clockS: now},
		mandates: mandates, book: escrow.NewBook(config.Charter, mandates), deedKeys: map[int64][]string{},
		owners: make([]owner, len(config.Charter.Nations)), usage: map[account]*usage{}, given: map[giver]escrow.Given{},
	}
	c.hardware = hardware{BatteryJ: c.model().BatteryJ}
	if err := c.restore(disk); err != nil {
		return nil, Output{}, err
	}
	c.bootedAt = c.now

	found := "kept"
	if len(disk) == 0 {
		found = "empty"
	}
	c.log(Entry{Event: Booted, Disk: found})
	c.saveJSON(hardwareKey, &c.hardware) // so that a disk is never empty after a boot
	return c, c.flush(), nil
}

// Next returns when Advance will next have something to do, if ever, by the caller's clock.
func (c *Computer) Next() (at int64, ok bool) {
	at, _, ok = c.waiting.Min()
	overdue := ok && at <= c.watch.clockS // it waits for the order before it
	if end := c.watch.clockAt(c.busyToS); overdue || c.running != nil && (!ok || end < at) {
		at, ok = end, true
	}
	if stopAt, stops := c.stopsAt(); stops {
		at = min(at, stopAt)
	}
	return at - c.correctionS, ok
}

// Advance finishes the command that is running, if its time is up, and starts or expires each
// waiting one that is due. Every other event does the same first.
func (c *Computer) Advance(m Moment) Output {
	c.advance(m)
	return c.flush()
}

// Hail reports to every owner that has something to hear. A satellite hails
// as a contact starts, and again before it ends.
func (c *Computer) Hail(m Moment) Output { return c.HailThrough(m, nil) }

// Issued returns the number of each owner's newest receipt.
func (c *Computer) Issued() []uint64 {
	issued := make([]uint64, len(c.owners))
	for nation, owner := range c.owners {
		issued[nation] = owner.confirmed + uint64(len(owner.receipts))
	}
	return issued
}

// HailThrough is Hail, but leaves out the receipts since Issued returned saved, unless that is nil.
// If all output up to then is durable, these reports need not wait for any that is later.
func (c *Computer) HailThrough(m Moment, saved []uint64) Output {
	c.advance(m)
	c.hailedS = c.watch.uptimeS
	for nation := range c.owners {
		owner := &c.owners[nation]
		owner.hailedSinceHeard = owner.hailedSinceHeard || c.heard(nation)
		if len(owner.receipts) > 0 || !c.heard(nation) || c.wantsTime(nation) || owner.keptInSafeMode() || c.misinformed(nation) ||
			c.testifyFor(nation) != nil || c.relayed(nation) != nil {
			most := maxReportReceipts
			if confirmed := owner.confirmed; saved != nil {
				most = min(most, int(max(saved[nation], confirmed)-confirmed))
			}
			c.reportFirst(nation, most)
		}
	}
	return c.flush()
}

// Report reports to one owner, whether or not there is news.
func (c *Computer) Report(m Moment, nation int) Output {
	c.advance(m)
	c.report(nation)
	return c.flush()
}

func (c *Computer) meanwhile() {
	if c.config.Meanwhile != nil {
		c.config.Meanwhile()
	}
}

func (c *Computer) model() *charter.Satellite {
	return &c.config.Charter.Satellites[c.config.Satellite]
}

// live reports whether a mandate may command this satellite.
func (c *Computer) live(nation int, mandate uint32) bool {
	current, live := c.mandates.Current(nation, c.config.Satellite)
	return live && mandate == current
}

func (c *Computer) log(e Entry) {
	e.Satellite, e.Boot, e.At = c.config.Satellite, c.boot, c.now
	c.out.Log = append(c.out.Log, e)
}

// Flush returns the output so far of an event that is under way, for Config.Meanwhile.
func (c *Computer) Flush() Output { return c.flush() }

func (c *Computer) flush() Output {
	out := c.out
	c.out = Output{}
	return out
}
