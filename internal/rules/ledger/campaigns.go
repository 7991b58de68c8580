package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A campaign is saved by one command, and turned into orders by many. The leader asks CampaignWork what is to be
// done, and proposes it: an ordinary Submit for one scene, or some bookkeeping. The ledger takes an order for a scene
// only while the scene is pending, and only with the number of its next try. So no scene has two orders that could
// run, whatever a deposed or paused leader goes on to propose.

// Limits on a campaign.
const (
	MaxCampaignIDBytes = 96 // its orders' ids are longer
	MaxScenes          = 10_000
	MaxCampaignScenes  = 100_000 // in all its rounds
	MinEveryS          = 600
	MaxCampaignS       = 366 * dayS
)

const (
	// maxCampaigns and maxActiveScenes bound those that have not ended, and so the memory that they take.
	maxCampaigns    = 256
	maxActiveScenes = 1_000_000
	// tendScenes bounds the scenes and orders that one command opens, gives up or cancels.
	tendScenes = 64
)

// ErrTooManyCampaigns means that one must end before another can start.
var ErrTooManyCampaigns = errors.New("the nation has too many campaigns under way")

// A campaign is the in-memory state of one that has not ended. Its record is replaced, never changed.
type campaign struct {
	*Campaign
	centres []float64
	pending *btree.BTreeG[pendingScene]
}

// Plan checks a campaign that comes at some time, and lays out its rounds. The last round ends with the
// campaign, so it may be up to half a period shorter or longer than the others.
func (s *StartCampaign) Plan(c *charter.Charter, now int64) (*Plan, error) {
	r, centres := s.GetRequest(), s.GetArea().GetCentres()
	if len(r.GetId()) > MaxCampaignIDBytes {
		return nil, invalid("id", "give at most %d bytes", MaxCampaignIDBytes)
	}
	if r == nil || len(centres) == 0 || len(centres)%2 != 0 || len(centres) > 2*MaxScenes {
		return nil, invalid("geometry", "give an area of 1 to %d scenes", MaxScenes)
	}
	scene := decode(msg.Encode(r), new(Request))
	scene.Target = new(msg.Point)
	if err := scene.Check(c); err != nil {
		return nil, err
	}
	for centre := range slices.Chunk(centres, 2) {
		if !(math.Abs(centre[0]) <= 180 && math.Abs(centre[1]) <= 90) {
			return nil, invalid("geometry", "a scene is not on the Earth")
		}
	}
	p := &Plan{Start: max(r.NotBefore, now), EveryS: s.EveryS, Rounds: 1, Scenes: int32(len(centres) / 2), Km2: s.Area.Km2, SceneKm: s.Area.SceneKm}
	p.End = cmp.Or(r.NotAfter, p.Start+c.HorizonS)
	switch {
	case p.End-r.DurationS <= now+c.CutoffS:
		return nil, invalid("not_after", "it has passed, or is about to; the mission time is %s", formatTime(now))
	case p.End > now+MaxCampaignS:
		return nil, invalid("not_after", "a campaign must end within %d days from now", MaxCampaignS/dayS)
	case s.EveryS == 0:
		return p, nil
	case s.EveryS < max(MinEveryS, 2*r.DurationS) || s.EveryS > MaxCampaignS:
		return nil, invalid("every_s", "give from %d seconds to %d days", max(MinEveryS, 2*r.DurationS), MaxCampaignS/dayS)
	case r.NotAfter == 0:
		return nil, invalid("not_after", "say when a campaign that repeats is to end")
	}
	if r.NotBefore != 0 { // the rounds keep to the desk's times, though the first may have begun
		p.Start -= (p.Start - r.NotBefore) % s.EveryS
	}
	rounds := max(1, (p.End-p.Start+s.EveryS/2)/s.EveryS)
	if rounds*int64(p.Scenes) > MaxCampaignScenes {
		return nil, invalid("every_s", "%d rounds of %d scenes are more than the %d that a campaign may order; repeat less often, or end sooner", rounds, p.Scenes, MaxCampaignScenes)
	}
	p.Rounds = int32(rounds)
	return p, nil
}

// digest identifies a request, so that a retry can be recognised. It leaves out the scenes, which another replica may
// have laid out differently.
func (s *StartCampaign) digest() []byte {
	sum := sha256.Sum256(msg.Encode(&StartCampaign{
		Request: s.Request, EveryS: s.EveryS, Area: &Area{Geometry: s.Area.GetGeometry(), SceneKm: s.Area.GetSceneKm()},
	}))
	return sum[:]
}

func (l *Ledger) startCampaign(s *StartCampaign, by string) Result {
	id := s.GetRequest().GetId()
	if earlier := l.archive().FindCampaign(id); earlier != nil {
		if !bytes.Equal(earlier.Plan.Digest, s.digest()) {
			return Result{Err: fmt.Errorf("campaign %q: %w", id, ErrConflict)}
		}
		return Result{Campaign: earlier}
	}
	plan, err := s.Plan(l.charter, l.Now())
	if err = cmp.Or(err, l.Ready()); err != nil {
		return Result{Err: err}
	}
	scenes := plan.Total()
	for _, c := range l.campaigns.Values() {
		scenes += c.Plan.Total()
	}
	if l.campaigns.Len() == maxCampaigns || scenes > maxActiveScenes {
		return Result{Err: fmt.Errorf("%w: it may have %d, with %d scenes in all; cancel one", ErrTooManyCampaigns, maxCampaigns, maxActiveScenes)}
	}
	l.totals.Campaigns++
	plan.Digest = s.digest()
	c := &Campaign{Serial: l.totals.Campaigns, Request: s.Request, Plan: plan, Progress: new(Progress), Priority: s.Request.Priority, By: by, Created: l.Now()}
	l.store.Set(nameKey(campaignIDPrefix, id), binary.AppendUvarint(nil, c.Serial))
	l.store.Set(key(areaPrefix, c.Serial), msg.Encode(s.Area))
	l.activate(c, s.Area)
	l.saveCampaign(c)
	l.note(by, "campaign", "started %s, of %d scenes", id, plan.Total())
	return Result{Campaign: c}
}

func (l *Ledger) activate(c *Campaign, a *Area) *campaign {
	active := &campaign{c, a.Centres, btree.NewBTreeGOptions(pendingScene.before, btree.Options{NoLocks: true})}
	l.campaigns.Set(c.Serial, active)
	return active
}

func (l *Ledger) loadCampaigns(r store.Reader) {
	for c := range records[Campaign](scan(r, campaignPrefix)) {
		if c.Ended != 0 {
			continue
		}
		active, stem := l.activate(c, Archive{r}.Area(c)), key(pendingPrefix, c.Serial)
		for k, value := range r.Scan(stem, store.PrefixEnd(stem)) {
			active.pending.Set(pendingOf(int32(keyNumber(k, 1)), decode(value, new(Scene))))
		}
	}
}

// saveCampaign saves a campaign, and ends it if it has no open order and none left to make.
func (l *Ledger) saveCampaign(c *Campaign) {
	p := c.Progress
	if c.Ended == 0 && p.Planned == 0 && len(p.Queued) == 0 && (c.Cancelled || p.Covered+p.Missing == c.Plan.Total()) {
		c.Ended = l.Now()
		l.store.Set(key(concludedPrefix, uint64(c.Ended), c.Serial), []byte{})
		l.campaigns.Delete(c.Serial)
	}
	l.store.Set(key(campaignPrefix, c.Serial), msg.Encode(c))
	if active, ok := l.campaigns.Get(c.Serial); ok {
		active.Campaign = c
	}
}

// campaignOf returns the campaign that made a request, unless there is none or it has ended. The caller must not change it.
func (l *Ledger) campaignOf(r *Request) *Campaign {
	if c, ok := l.campaigns.Get(r.Scene.GetCampaign()); ok {
		return c.Campaign
	}
	return nil
}

func (l *Ledger) priorityOf(r *Request) int32 {
	if c := l.campaignOf(r); c != nil {
		return c.Priority
	}
	return r.Priority
}

func (l *Ledger) prioritizeCampaign(p *Prioritize, by string) Result {
	c := l.archive().FindCampaign(p.Id)
	if c == nil {
		return Result{Err: fmt.Errorf("campaign %q: %w", p.Id, ErrNotFound)}
	}
	if c.Ended == 0 && c.Priority != p.Priority {
		c.Priority = p.Priority
		l.saveCampaign(c)
		for _, serial := range c.Progress.Queued {
			l.rank(l.order(serial), p.Priority, by)
		}
		l.note(by, "campaign", "gave %s the priority %d", p.Id, p.Priority)
	}
	return Result{Campaign: c}
}

// cancelCampaign stops all ordering at once, and cancels the first few open orders. Repeating the command cancels the
// next few, and so does TendCampaign.
func (l *Ledger) cancelCampaign(id, by string) Result {
	c := l.archive().FindCampaign(id)
	if c == nil {
		return Result{Err: fmt.Errorf("campaign %q: %w", id, ErrNotFound)}
	}
	if c.Ended == 0 && !c.Cancelled {
		c.Cancelled = true
		l.saveCampaign(c)
		l.note(by, "cancel", "campaign %s", id)
	}
	more := c.Ended == 0 && l.withdrawSome(c.Serial, by)
	return Result{Campaign: l.archive().campaign(c.Serial), More: more}
}

// withdrawSome cancels some of a campaign's open orders, and reports whether it left any.
func (l *Ledger) withdrawSome(campaign uint64, by string) (more bool) {
	var serials []uint64
	for k := range l.archive().numbered(key(openPrefix, campaign), 0, false) {
		if more = len(serials) == tendScenes; more {
			break
		}
		serials = append(serials, keyNumber(k, 1))
	}
	for _, serial := range serials {
		l.store.Delete(key(openPrefix, campaign, serial))
		if o := l.order(serial); !o.Cancelling {
			l.withdraw(o, by)
		}
	}
	if c := l.archive().campaign(campaign); !more && !c.Withdrawn {
		c.Withdrawn = true
		l.saveCampaign(c)
	}
	return more
}

// sweepCampaigns forgets those that ended longer ago than the retention, and returns how much work that was.
func (l *Ledger) sweepCampaigns(limit int) (swept int) {
	for k := range scan(l.store, concludedPrefix) {
		if swept == limit || !l.pastRetention(int64(keyNumber(k, 0))) {
			break
		}
		c := l.archive().campaign(keyNumber(k, 1))
		for _, prefix := range [...]byte{campaignPrefix, areaPrefix, memberPrefix, pendingPrefix, scenePrefix} {
			l.store.DeleteRange(key(prefix, c.Serial), key(prefix, c.Serial+1))
		}
		l.store.Delete(nameKey(campaignIDPrefix, c.Request.Id))
		l.store.Delete(k)
		swept = min(swept+tendScenes, limit)
	}
	return swept
}

// ActiveCampaigns returns those that have not ended, oldest first. The caller may keep them, but not change them.
func (l *Ledger) ActiveCampaigns() (active []*Campaign) {
	for _, c := range l.campaigns.Values() {
		active = append(active, c.Campaign)
	}
	return active
}

// FindCampaign returns the campaign with an id, or nil.
func (a Archive) FindCampaign(id string) *Campaign {
	value, _ := a.Reader.Get(nameKey(campaignIDPrefix, id))
	serial, _ := binary.Uvarint(value)
	return a.campaign(serial)
}

func (a Archive) campaign(serial uint64) *Campaign {
	if value, ok := a.Reader.Get(key(campaignPrefix, serial)); ok {
		return decode(value, new(Campaign))
	}
	return nil
}

// Campaigns yields them newest first, from a serial or from 0 for the newest.
func (a Archive) Campaigns(from uint64) iter.Seq[*Campaign] {
	return records[Campaign](a.numbered(key(campaignPrefix), from, true))
}

// Area returns a campaign's area.
func (a Archive) Area(c *Campaign) *Area {
	value, _ := a.Reader.Get(key(areaPrefix, c.Serial))
	return decode(value, new(Area))
}
