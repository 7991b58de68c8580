package offsite

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/msg"
)

// Checked is closed once Check has heard all that it waits for. Until then the replica must decide and deny nothing.
func (c *Copy) Checked() <-chan struct{} { return c.checked }

// HeardEnough reports whether this start has compared the ledger with a quorum of the keepers, and with every other
// keeper and partner within reach. One of those has each change that the nation has confirmed.
func (c *Copy) HeardEnough() bool { return c.heardEnough.Load() || c.Keepers() == 0 }

// HeardEvery reports whether it has been compared with every keeper and spare. Until then one of them may hold an order that the ledger lacks.
func (c *Copy) HeardEvery() bool { return c.heardEvery.Load() || c.Keepers() == 0 }

// ReadSinceStart reports whether a halted ledger's word that it has read its copy can be believed. Disks from the middle of a halt
// give that word too, and lack all that was confirmed afterwards. So it counts only if this replica has seen the reading, or a sibling has.
func (c *Copy) ReadSinceStart() bool { return c.readSinceStart.Load() }

// NoteReading is for such a sibling's word.
func (c *Copy) NoteReading() { c.readSinceStart.Store(true) }

// TakeWord is for the word of a sibling that is current, and has heard enough. It shares the ledger.
func (c *Copy) TakeWord(heardEvery bool) {
	c.heardEvery.CompareAndSwap(false, heardEvery)
	c.heardEnough.Store(true)
	c.endWait()
}

// Check is for a replica that has just started. All the nation's disks may have gone back in time, which no roll call
// shows. So it asks the keepers and all partners for the newest heads and deeds that they have of it, and has the ledger halt if it lacks one.
//
// It waits answerWithin for those that are silent. If too few have answered by then, the nation can at least be administered.
// The leader and the feeds judge each of the others as soon as that answers. Check returns only once it has HeardEvery.
func (c *Copy) Check(ctx context.Context) {
	for again := true; again; again = !c.HeardEvery() && ctx.Err() == nil {
		c.checkWith(ctx, c.keepers())
	}
}

// An answer is what one of those that a start asks has to show. Each gives one, and before that perhaps one that is refused.
type answer struct {
	from    *keeper
	heads   []*msg.Signed
	deeds   []*msg.Signed
	whole   bool // see wire.Newest.Whole
	torn    bool // see wire.Newest
	refused bool // the first call failed, so it is not within reach
	absent  bool // the charter gives it no address, and so it keeps nothing
}

// A poll is how far a start has got.
type poll struct {
	keepers      *keeperList
	unheard      map[*keeper]bool       // true if it has refused a call
	whole        map[wire.Identity]bool // by those that are heard
	torn, absent map[wire.Identity]bool
	// returning says that one has answered which had refused. The others that did may be about to, as when a site gets its power back.
	returning bool
}

func newPoll(keepers *keeperList) *poll {
	return &poll{keepers: keepers, unheard: map[*keeper]bool{}, whole: map[wire.Identity]bool{}, torn: map[wire.Identity]bool{}, absent: map[wire.Identity]bool{}}
}

func (p *poll) take(a answer) {
	if a.refused {
		p.unheard[a.from] = true
		return
	}
	p.returning = p.returning || p.unheard[a.from]
	delete(p.unheard, a.from)
	p.whole[a.from.Identity], p.torn[a.from.Identity], p.absent[a.from.Identity] = a.whole, a.torn, a.absent
}

// A tally is what some answers come to.
type tally struct {
	whole bool // a quorum of them has kept its disks
	all   bool // no other can hold a confirmed change
}

// hasQuorum wants a majority, since half of an even number could miss what was confirmed just before a station was removed.
// One that is empty doesn't count, even for a new ledger: both may have lost their disks. But once all are heard, there is no more to learn.
func (t tally) hasQuorum() bool { return t.whole || t.all }

// tally counts stations by the ledger's present set. heard says, of each that has answered, whether it is whole.
func (c *Copy) tally(heard map[wire.Identity]bool) tally {
	q := c.quorum()
	unheard := func(station int32) bool { _, ok := heard[c.identity(station)]; return !ok }
	return tally{q.MetBy(func(station int32) bool { return heard[c.identity(station)] }), !slices.ContainsFunc(q.Everyone, unheard)}
}

func (c *Copy) identity(station int32) wire.Identity {
	return wire.Identity{Role: wire.Station, Nation: c.changes.Nation, Index: int(station)}
}

// count is tally for a start. A nation that has no station goes by half of the partners that keep its copy, though no write waits for them.
func (c *Copy) count(p *poll) tally {
	if len(p.keepers.stations) > 0 {
		// A power cut may tear every keeper's last write. If they all answer, that hides a confirmed one only if most were damaged instead.
		t, keepers := c.tally(p.whole), c.quorum().Keepers()
		lacks := func(station int32) bool { return !p.whole[c.identity(station)] && !p.torn[c.identity(station)] }
		t.whole = t.whole || len(keepers) > 0 && !slices.ContainsFunc(keepers, lacks)
		return t
	}
	heard, unheard := 0, 0
	for _, k := range p.keepers.partners {
		if absent, ok := p.absent[k.Identity]; !ok {
			unheard++
		} else if !absent {
			heard++
		}
	}
	return tally{heard >= unheard, unheard == 0}
}

// expectsMore reports whether any that is unheard may be within reach.
func (p *poll) expectsMore() bool {
	for _, refused := range p.unheard {
		if !refused || p.returning {
			return true
		}
	}
	return false
}

// checkWith gives up only if a roster changes the keepers.
func (c *Copy) checkWith(ctx context.Context, keepers *keeperList) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asked := c.withAllPartners(keepers.all)
	p, answers := newPoll(keepers), make(chan answer, 2*len(asked))
	for _, k := range asked {
		p.unheard[k] = false
		asking.Go(func() { c.askHeads(ctx, k, answers) })
	}
	running, patience, quorum := runningTime(ctx, &asking), answerWithin, false
	persist(ctx, func() bool { return c.Barrier(ctx) == nil })
	if ctx.Err() == nil && !c.HasReadBack() {
		c.NoteReading() // any reading is still to come
	}
	var unjudged []answer
	for ctx.Err() == nil && c.keepers() == keepers {
		count := c.count(p)
		if !quorum && count.hasQuorum() && p.returning {
			patience = running() + answerWithin
		}
		quorum = count.hasQuorum()
		waited := running() >= patience
		if settled := len(answers) == 0; settled && quorum && (waited || !p.expectsMore() || c.Halted()) {
			c.TakeWord(count.all)
		} else if settled && waited {
			c.endWait()
		}
		if c.heardEvery.Load() {
			return
		}
		select {
		case a := <-answers:
			unjudged = append(unjudged, a)
		case <-time.After(health.TickEvery):
		case <-ctx.Done():
		}
		unjudged = slices.DeleteFunc(unjudged, func(a answer) bool {
			if slices.ContainsFunc(a.heads, c.cannotJudge) {
				return false
			}
			c.compare(ctx, a)
			p.take(a)
			return true
		})
	}
}

// cannotJudge reports whether a head covers entries that the ledger lacks, and bears only keys of which the ledger has never heard.
// Either the ledger is older than all of those, or a thief of the charter key made them up. So the head halts nobody,
// but its keeper counts in no quorum until a partner has told of the keys.
func (c *Copy) cannotJudge(signed *msg.Signed) bool {
	head := new(msg.Head)
	known := func(e *msg.Endorsement) bool { return c.Knows(e.Key) }
	if head.UnmarshalVT(signed.GetBody()) != nil || len(head.Endorsements) == 0 || slices.ContainsFunc(head.Endorsements, known) || c.Halted() {
		return false
	}
	if _, lost, _ := c.judge(signed); lost { // as by a ledger that has only its charter key, which signs every head
		return false
	}
	lacks := true // until there is a ledger to say
	c.View(func(r store.Reader) {
		lacks = ledger.Archive{Reader: r}.LacksChanges(c.Charter, c.changes.Nation, signed, nil)
	})
	return lacks
}

func (c *Copy) neverCopied() (never bool) {
	c.View(func(r store.Reader) { never = ledger.Archive{Reader: r}.CopiedThrough() == 0 })
	return never
}

// withAllPartners adds a replica of each partner that keeps no copy. Its mirror may be ahead of every keeper.
func (c *Copy) withAllPartners(keepers []*keeper) []*keeper {
	self := c.Endpoint.Self()
	for nation, partner := range c.Endpoint.Charter().Nations {
		if nation != self.Nation && !slices.ContainsFunc(keepers, func(k *keeper) bool { return k.Nation == nation }) {
			id := wire.Identity{Role: wire.Replica, Nation: nation, Index: self.Index % len(partner.Replicas)}
			keepers = append(slices.Clip(keepers), &keeper{Identity: id})
		}
	}
	return keepers
}

// askHeads takes no failure for an answer, but that of an earlier release which has no heads to show. Of those, only the first nine stations keep a copy.
func (c *Copy) askHeads(ctx context.Context, k *keeper, answers chan<- answer) {
	const publicLogs = 2
	keeps := slices.Contains(c.keepers().partners, k) || slices.Contains(keeperset.Founding(c.Endpoint.Charter(), c.changes.Nation), k.number())
	last := answer{from: k, absent: true}
	c.visit(k, func(client wire.KeeperClient) {
		for first := true; ; first = false {
			newest, err := askNewest(ctx, client, true, grpc.WaitForReady(!first))
			if code := status.Code(err); err == nil || code == codes.Unimplemented || code == codes.PermissionDenied && !keeps || ctx.Err() != nil {
				published := newest.GetPublished()
				last = answer{from: k, heads: append(published[:min(len(published), publicLogs)], newest.Heads()...), deeds: newest.GetDeeds()}
				last.whole, last.torn = newest.Whole() || code == codes.Unimplemented, newest.GetTorn() && !newest.Blank()
				return
			}
			if first {
				answers <- answer{from: k, refused: true}
			} else {
				clock.Pause(ctx, retryEvery)
			}
		}
	})
	answers <- last
}

// compare has the ledger halt if it lacks what one of the heads covers, or one of the deeds.
func (c *Copy) compare(ctx context.Context, a answer) {
	persist(ctx, func() bool { return len(a.deeds) == 0 || c.ShowDeeds(ctx, a.deeds) == nil })
	for _, head := range a.heads {
		persist(ctx, func() bool {
			_, lost, ok := c.judge(head)
			return ok && (!lost || c.Halted() || c.show(ctx, head) == nil)
		})
	}
}

// runningTime returns a clock that leaves out this process's pauses, since those are nobody's silence. It stops as ctx ends.
func runningTime(ctx context.Context, tasks *sync.WaitGroup) (read func() time.Duration) {
	var mu sync.Mutex
	began, watch := time.Now(), health.NewStopwatch(0)
	read = func() time.Duration {
		mu.Lock()
		defer mu.Unlock()
		running, _ := watch.Read(time.Since(began))
		return running
	}
	tasks.Go(func() { clock.Every(ctx, health.TickEvery, func() { read() }) })
	return read
}

func persist(ctx context.Context, try func() bool) {
	for !try() && clock.Pause(ctx, 10*time.Millisecond) {
	}
}
