// Package onboard is a satellite's rules: what it believes, what it runs and what it reports. It has no clock,
// socket, goroutine or randomness. An event and the time go in; what to save, log and send comes out.
//
// Provided that each Output is saved before its reports are sent, it promises:
//   - A command runs only under a live mandate, on seconds that its owner holds at exactly the epochs that it names,
//     within its owner's budgets and the hardware's limits, and in lane order. No two windows overlap.
//   - A command runs only if its owner's seconds leave time to slew, it names at least the cost of its work, and its
//     target is in view and lit. An ideal imager checks none of these.
//   - Nothing runs in a blackout of the highest flight notice on board.
//   - A command runs at most once, whatever is replayed, and even if the disk comes back old or empty and the clock
//     is wrong.
//   - A command never starts more than its owner's leeway before its window, by that owner's clock.
//   - A command that is reported expired or cancelled never ran and never will. The exception is no_record, which
//     says only that it never will. An outcome from an earlier boot names that boot, and says nothing of any in
//     between.
//   - Nothing that one owner sends can end another's command, unless it proves that the command has no authority.
//
// Waiting commands are not saved. A satellite can't tell an old disk from a good one, so every restart voids them
// until their owners send them again.
//
// Start at Receive, in segment.go, which opens a segment. edition.go and authority.go take the rulings, deeds and
// certificates that came with it. command.go checks and loads each command, execute.go runs it once time.go agrees
// that it is due, receipts.go reports it, and recorder.go keeps its data until that comes down.
package onboard

import (
	"crypto/ecdh"
	"crypto/ed25519"

	"github.com/tidwall/btree"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
	"accord.example/boreal/internal/world/orbit"
)

// Launch is the boot id of a satellite's first ever start, the only one that
// is not in safe mode. Every later start needs a fresh random id.
const Launch = 0

// Config says which satellite this is.
type Config struct {
	Charter   *charter.Charter
	Satellite int
	Key       ed25519.PrivateKey
	// Flight is where the satellite truly is around a time, as its own navigation receiver would tell it. If it is
	// nil, the satellite flies the charter's elements.
	Flight func(t int64) *orbit.Propagator
}

// A Moment is when an event happens.
type Moment struct {
	Now int64 // mission time, by a clock that may be wrong
	// SetS is how far that clock has been set forward since the boot, in total. Without it, a
	// jump of the clock would look like time that really passed.
	SetS int64
	// GraceS is how long after its window opened a waiting command may still be started. Real hardware would be on
	// time, but the machine that simulates it may be late.
	GraceS int64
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

	boot      uint64
	bootedAt  int64
	safeMode  bool
	now       int64 // never goes backwards
	stopwatch stopwatch
	launch    timeBound // applies to every owner; zero in any later boot

	mandates *escrow.Mandates
	branches map[msg.Digest]*msg.Branch // of the rulings' inventories
	notice   *pilot.Notice              // nil until one has come
	book     *escrow.Book
	deedKeys map[int64][]string // by hour, in the order applied

	owners   []owner
	timeline btree.Map[int64, *order] // waiting and executed, by start
	waiting  btree.Map[int64, *order]
	usage    map[nationHour]*usage
	hardware hardware
	recorder recorder

	lastWritten   int64 // the latest time that any owner's segment showed
	compactedHour int64

	out Output // of the event under way
}

// Boot starts a satellite from what its earlier boots saved. It fails only if
// the disk makes no sense, and the caller should then boot from an empty one.
func Boot(config Config, boot uint64, now int64, disk Disk) (*Computer, Output, error) {
	var err error
	if config.Charter, err = savedEdition(config.Charter, disk); err != nil {
		return nil, Output{}, err
	}
	if config.Flight == nil {
		published := orbit.NewPropagator(config.Charter.Satellites[config.Satellite].Orbit)
		config.Flight = func(int64) *orbit.Propagator { return published }
	}
	mandates := escrow.NewMandates(config.Charter)
	c := &Computer{
		config: config, accord: config.Charter.Fingerprint(), sealKey: charter.SealKey(config.Key),
		boot: boot, safeMode: boot != Launch, now: now, stopwatch: stopwatch{bootS: now, clockS: now},
		mandates: mandates, book: escrow.NewBook(config.Charter, mandates), deedKeys: map[int64][]string{},
		owners: make([]owner, len(config.Charter.Nations)), usage: map[nationHour]*usage{}, branches: map[msg.Digest]*msg.Branch{},
	}
	mandates.ReadInventories(c.branch)
	c.hardware = hardware{BatteryJ: c.model().BatteryJ}
	if err := c.restore(disk); err != nil {
		return nil, Output{}, err
	}
	c.bootedAt = c.now
	if boot == Launch {
		c.vouchForLaunch()
	}

	found := "kept"
	if boot == Launch {
		found = "launch"
	} else if len(disk) == 0 {
		found = "empty"
	}
	c.log(Entry{Event: Booted, Disk: found})
	if config.Charter.Edition() > 0 {
		c.logEdition()
	}
	if c.notice != nil {
		c.logNotice()
	}
	c.saveJSON(hardwareKey, &c.hardware) // so that a disk is never empty after launch
	return c, c.flush(), nil
}

// Next returns when Advance will next have something to do, if ever.
func (c *Computer) Next() (start int64, ok bool) {
	start, _, ok = c.waiting.Min()
	return start, ok
}

// Advance runs or expires each waiting command whose window has opened. Every
// other event does the same first.
func (c *Computer) Advance(m Moment) Output {
	c.advance(m)
	return c.flush()
}

// Hail sends a report to every owner for which there is news. A satellite hails as a contact starts, and again as it
// signs off.
func (c *Computer) Hail(m Moment) Output {
	c.advance(m)
	for nation := range c.owners {
		if len(c.owners[nation].receipts) > 0 || !c.heard(nation) || c.wantsTime(nation) || c.lacksNotice(nation) {
			c.report(nation)
		}
	}
	return c.flush()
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

func (c *Computer) flush() Output {
	out := c.out
	c.out = Output{}
	return out
}
