// Package campaign keeps a nation's campaigns: standing requests for every scene of an area, once or in
// each of many rounds. It is part of the ledger's state, and knows of orders only what the ledger tells it.
//
// A campaign is saved by one command, and turned into orders by many. The leader calls Work to learn what is due,
// and proposes it: ordinary orders for some scenes, or a Tend command. The ledger takes an order for a scene only while the scene is pending,
// and only as its next try. So no scene has two orders that could run, whatever a deposed or paused leader goes on to propose.
//
// plan.go lays out the rounds, campaign.go starts and ends campaigns, scenes.go follows each scene, and copy.go brings them back after a loss.
package campaign

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tidwall/btree"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	// Sender stands for a token's name in the orders of all campaigns. So together they get one
	// token's share of a busy replica, and of the room for refusals. No token's name has a space.
	Sender = "a campaign"

	// maxActive and maxActiveScenes bound the campaigns that have not ended, and so the memory that they take.
	maxActive       = 256
	maxActiveScenes = 1_000_000
	// One command withdraws at most withdrawOrders, and looks at no more than withdrawLooks scenes for them.
	withdrawOrders, withdrawLooks = 128, 4096
	serialsPerLife                = 1_000_000
)

var (
	// ErrTooMany means that one must end before another can start.
	ErrTooMany = errors.New("the nation has too many campaigns under way")
	// ErrIDTaken means that the id is that of a campaign with other contents.
	ErrIDTaken = errors.New("that id is another campaign's")
)

// A Set has the campaigns that have not ended.
type Set struct {
	charter *charter.Charter
	active  btree.Map[uint64, *active]
	toCopy  []uint64
}

// An active campaign's record is replaced, never changed, so callers may keep it.
type active struct {
	*Campaign
	centres []float64
	pending *btree.BTreeG[pendingScene]
}

// Load reads a nation's campaigns from its ledger's store.
func Load(c *charter.Charter, r store.Reader) *Set {
	set, archive := &Set{charter: c}, Archive{r}
	for k := range r.Scan(key(endedKind, 0), key(endedKind, 1)) {
		set.activate(archive, archive.Campaign(lastNumber(k)))
	}
	return set
}

func (set *Set) activate(archive Archive, c *Campaign) {
	a := &active{c, archive.Area(c).Centres, btree.NewBTreeGOptions(pendingScene.before, btree.Options{NoLocks: true})}
	for number, s := range archive.scenes(c, pendingKind, 0, c.Plan.Total()) {
		a.pending.Set(pendingOf(number, s))
	}
	set.active.Set(c.Serial, a)
}

// Active returns the campaigns that have not ended, oldest first. The caller may keep them, but not change them.
func (set *Set) Active() (all []*Campaign) {
	for _, a := range set.active.Values() {
		all = append(all, a.Campaign)
	}
	return all
}

// Answer returns the saved campaign of which a start with some Digest is a retry, or nil if its id is new.
func (a Archive) Answer(id string, digest []byte) (*Campaign, error) {
	earlier := a.Find(id)
	if earlier != nil && !bytes.Equal(earlier.Digest, digest) {
		return nil, ErrIDTaken
	}
	return earlier, nil
}

// Start saves a campaign whose id is new. life is a number that rises with each of the nation's new lives,
// so that no order gets the id of one that a lost campaign made.
func (set *Set) Start(s store.Store, start *Start, digest []byte, by string, now int64, life uint32) (*Campaign, error) {
	plan, err := start.Plan(set.charter, now)
	if err != nil {
		return nil, err
	}
	scenes := plan.Total()
	for _, c := range set.Active() {
		scenes += c.Plan.Total()
	}
	if set.active.Len() >= maxActive || scenes > maxActiveScenes {
		return nil, fmt.Errorf("%w: it may have %d, with %d scenes in all; cancel one", ErrTooMany, maxActive, maxActiveScenes)
	}
	c := &Campaign{
		Serial: max(readNumber(s, key(lastKind)), uint64(life)*serialsPerLife) + 1,
		Id:     start.Id, Template: start.Template, Digest: digest, Plan: plan, Progress: new(Progress), By: by, Created: now,
	}
	set.add(s, c, start.Area, now)
	return c, nil
}

func (set *Set) add(s store.Store, c *Campaign, area *Area, now int64) {
	s.Set(key(lastKind), binary.AppendUvarint(nil, max(c.Serial, readNumber(s, key(lastKind)))))
	s.Set(c.idKey(), []byte{})
	s.Set(key(areaKind, c.Serial), msg.Encode(area))
	s.Set(key(endedKind, 0, c.Serial), []byte{})
	set.activate(Archive{s}, c)
	set.toCopy = append(set.toCopy, c.Serial)
	set.save(s, c, now)
}

// save saves a campaign, and ends it if it has no open order and none left to make.
func (set *Set) save(s store.Store, c *Campaign, now int64) {
	if c.Ended == 0 && (c.settled() || c.Cancelled && c.Progress.Planned == 0) {
		set.end(s, c, now)
	}
	s.Set(key(campaignKind, c.Serial), msg.Encode(c))
	if a, ok := set.active.Get(c.Serial); ok {
		a.Campaign = c
	}
}

// settled reports whether every scene is covered or missing.
func (c *Campaign) settled() bool { return c.Progress.Covered+c.Progress.Missing == c.Plan.Total() }

// end says when a campaign ended, or with 0 that it has not after all. The caller must save the campaign.
func (set *Set) end(s store.Store, c *Campaign, at int64) {
	s.Delete(key(endedKind, uint64(c.Ended), c.Serial))
	s.Set(key(endedKind, uint64(at), c.Serial), []byte{})
	if c.Ended = at; at == 0 {
		set.activate(Archive{s}, c)
	} else {
		set.active.Delete(c.Serial)
	}
	set.toCopy = append(set.toCopy, c.Serial)
}

// Cancel stops a campaign's ordering at once, and returns the ids of the first few orders for the ledger to cancel.
// Calling it again returns the next few, and so does Tend, until the campaign is Withdrawn.
func (set *Set) Cancel(s store.Store, serial uint64, now int64) (orders []string) {
	a, ok := set.active.Get(serial)
	if !ok || a.Withdrawn {
		return nil
	}
	if !a.Cancelled {
		set.toCopy = append(set.toCopy, serial)
	}
	c, looks := clone(a.Campaign), 0
	c.Cancelled, c.Withdrawn = true, true
	for number, scene := range (Archive{s}).scenes(c, sceneKind, c.Progress.WithdrawnTo, c.Plan.Total()) {
		if looks++; looks > withdrawLooks || len(orders) == withdrawOrders {
			c.Progress.WithdrawnTo, c.Withdrawn = number, false
			break
		}
		if scene.Status == Scene_PLANNED {
			orders = append(orders, c.OrderID(number, scene.Tries))
		}
	}
	set.save(s, c, now)
	return orders
}

// BeginLife cancels the former lives' campaigns, since the entries that the ledger has lost may have ordered any of their scenes,
// or cancelled them. Their open orders are left to the satellites' word, as all of a former life's are.
func (set *Set) BeginLife(s store.Store, life uint32, now int64) {
	for _, c := range set.Active() {
		if c.Life() >= uint64(life) {
			break
		}
		c = clone(c)
		c.ByNewLife, c.Cancelled, c.Withdrawn = c.ByNewLife || !c.Cancelled, true, true
		set.save(s, c, now)
	}
}

// Forget deletes the campaigns that ended before a time.
func Forget(s store.Store, before int64) {
	for k := range s.Scan(key(endedKind, 1), key(endedKind, uint64(max(before, 1)))) {
		c := Archive{s}.Campaign(lastNumber(k))
		for _, kind := range [...]byte{campaignKind, areaKind, pendingKind, sceneKind} {
			s.DeleteRange(key(kind, c.Serial), key(kind, c.Serial+1))
		}
		s.Delete(c.idKey())
		s.Delete(k)
	}
}
