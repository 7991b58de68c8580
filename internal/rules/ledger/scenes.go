package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/msg"
)

const (
	// waitingScenes bounds a campaign's orders that wait for loans at one time.
	waitingScenes = 16
	// queuedScenes bounds a campaign's orders in the queue, which the ticks try again and again. They get quota that
	// comes free, by the campaign's priority. The order of any further scene that is short is refused, and the scene
	// costs nothing until it is due again.
	queuedScenes = 32
	// A scene that was refused or expired is due again after firstPauseS, and after twice as long each
	// further time, up to longestPauseS.
	firstPauseS   = 600
	longestPauseS = 6 * escrow.HourS
)

// ErrSceneNotPending means that a scene has an order already, or needs none any more.
var ErrSceneNotPending = errors.New("the scene is not waiting for that order")

// Total is how many scenes there are in all rounds.
func (p *Plan) Total() int32 { return p.Rounds * p.Scenes }

// Round returns the time that a round's images are to be taken in.
func (p *Plan) Round(round int32) escrow.Run {
	start := p.Start + int64(round)*p.EveryS
	if round == p.Rounds-1 {
		return escrow.Run{Start: start, End: p.End}
	}
	return escrow.Run{Start: start, End: start + p.EveryS}
}

// RoundAt returns the round that a time is in, or the nearest.
func (p *Plan) RoundAt(t int64) int32 {
	return int32(max(0, min((t-p.Start)/max(p.EveryS, 1), int64(p.Rounds)-1)))
}

func (p *Plan) roundOf(scene int32) escrow.Run { return p.Round(scene / p.Scenes) }

// opensAt is when a scene is first ordered: once the horizon reaches the end of its round, or half a horizon into a
// long round. Any sooner, it could be refused only because most of its round was beyond the horizon.
func (l *Ledger) opensAt(c *Campaign, scene int32) int64 {
	round := c.Plan.roundOf(scene)
	return min(round.End, round.Start+l.charter.HorizonS/2) - l.charter.HorizonS
}

// OrderID names the order for one try at a scene. No desk's id has a tilde, and the serial keeps it apart
// from the orders of a forgotten campaign that had the same id.
func (c *Campaign) OrderID(scene, try int32) string {
	return fmt.Sprintf("%s~%d.%d.%d.%d", c.Request.Id, c.Serial, scene/c.Plan.Scenes, scene%c.Plan.Scenes, try)
}

// CampaignID is that of the campaign that made a request, or empty.
func (r *Request) CampaignID() string {
	if r.Scene == nil {
		return ""
	}
	return r.Id[:strings.LastIndexByte(r.Id, '~')]
}

// Sender is what the histories of a campaign's orders call it. No token's name has a space.
func (c *Campaign) Sender() string { return "campaign " + c.Request.Id }

type pendingScene struct {
	due           int64
	number, tries int32
}

func pendingOf(number int32, s *Scene) pendingScene { return pendingScene{s.Due, number, s.Tries} }

func (a pendingScene) before(b pendingScene) bool {
	return cmp.Or(cmp.Compare(a.due, b.due), cmp.Compare(a.number, b.number)) < 0
}

// Work is what a campaign needs next. At most one field is set.
type Work struct {
	Order *Request // to be submitted, with its sightings
	Tend  bool     // a TendCampaign command
	Busy  bool     // it has more to order, once some of its orders have their loans
}

// CampaignWork says what the leader should do next for a campaign.
func (l *Ledger) CampaignWork(serial uint64) (work Work) {
	c, active := l.campaigns.Get(serial)
	if !active || c.Cancelled {
		return Work{Tend: active && !c.Withdrawn}
	}
	waiting := 0
	c.pending.Scan(func(p pendingScene) bool {
		switch {
		case p.due > l.Now():
		case l.waitingByID[c.OrderID(p.number, p.tries+1)] != nil:
			waiting++
			work.Busy = waiting == waitingScenes
			return !work.Busy
		case l.tooLate(c.Request, c.Plan.roundOf(p.number).End):
			work.Tend = true
		case l.Ready() == nil:
			work.Order = c.request(p)
		}
		return false
	})
	work.Tend = work.Tend || work == Work{} && l.canOpen(c.Campaign)
	return work
}

func (c *campaign) request(p pendingScene) *Request {
	r, round, centre := decode(msg.Encode(c.Request), new(Request)), c.Plan.roundOf(p.number), c.centres[2*(p.number%c.Plan.Scenes):]
	r.Id, r.Scene = c.OrderID(p.number, p.tries+1), &SceneTry{Campaign: c.Serial, Scene: p.number, Try: p.tries + 1}
	r.Target, r.NotBefore, r.NotAfter = &msg.Point{LonDeg: centre[0], LatDeg: centre[1]}, round.Start, round.End
	r.Acknowledge, r.Queue = Request_IN_TURN, true
	return r
}

func (l *Ledger) canOpen(c *Campaign) bool {
	return c.Progress.Opened < c.Plan.Total() && l.opensAt(c, c.Progress.Opened) <= l.Now()
}

// tendCampaign cancels some orders of a cancelled campaign. For any other it gives up some pending scenes
// whose time has run out, or else opens some new ones.
func (l *Ledger) tendCampaign(serial uint64) {
	if !l.CampaignWork(serial).Tend {
		return
	}
	active, _ := l.campaigns.Get(serial)
	c := l.archive().campaign(serial)
	if c.Cancelled {
		l.withdrawSome(serial, c.Sender())
		return
	}
	var over []int32
	looked := 0
	active.pending.Scan(func(p pendingScene) bool {
		if l.tooLate(c.Request, c.Plan.roundOf(p.number).End) {
			over = append(over, p.number)
		}
		looked++
		return looked < tendScenes
	})
	for _, number := range over {
		l.changeScene(c, number, func(s *Scene) { s.Status = Scene_MISSING })
	}
	for opened := 0; over == nil && opened < tendScenes && l.canOpen(c); opened++ {
		number := c.Progress.Opened
		c.Progress.Opened++
		l.changeScene(c, number, func(s *Scene) { s.Due = l.Now() })
	}
	l.saveCampaign(c)
}

// checkScene lets a campaign's request through only as the next try at a scene that is pending.
func (l *Ledger) checkScene(r *Request) error {
	if r.Scene == nil {
		return nil
	}
	c := l.campaignOf(r)
	if c == nil || c.Cancelled || r.Scene.Scene >= c.Progress.Opened || l.tooLate(r, r.NotAfter) {
		return ErrSceneNotPending
	}
	if s := l.archive().scene(c, r.Scene.Scene); s.Status != Scene_PENDING || s.Tries+1 != r.Scene.Try {
		return ErrSceneNotPending
	}
	return nil
}

// followOrder brings a scene up to date with its order, which has just changed its state, or heard of its data.
func (l *Ledger) followOrder(o *Order, was msg.State) {
	try, c := o.Request.Scene, l.archive().campaign(o.Request.Scene.Campaign)
	switch fresh := was == msg.State_STATE_UNKNOWN; {
	case c == nil, fresh && l.checkScene(o.Request) != nil:
		return // a late receipt outlived the campaign, or a desk cancelled a wait that had lost its scene
	case fresh:
		l.store.Set(key(memberPrefix, c.Serial, o.Serial), []byte{})
		l.store.Set(key(openPrefix, c.Serial, o.Serial), []byte{})
	case was != msg.State_QUEUED && !o.State.Ended():
		return // it stays planned
	}
	if o.State.Ended() {
		l.store.Delete(key(openPrefix, c.Serial, o.Serial))
	}
	l.changeScene(c, try.Scene, func(s *Scene) {
		s.Tries, s.Order, s.State, s.Reason, s.Satellite, s.Start = try.Try, o.Serial, o.State, o.Reason, o.Satellite, o.Start
		s.EnergyJ, s.StorageMb = o.Request.EnergyJ, o.Request.StorageMb
		s.Status, s.Due = l.statusAfter(c, o)
	})
	l.saveCampaign(c)
}

// statusAfter returns what an order makes of its scene, and when that is due if it is pending again.
func (l *Ledger) statusAfter(c *Campaign, o *Order) (status Scene_Status, due int64) {
	r := o.Request
	switch {
	case o.State == msg.State_QUEUED:
		return Scene_QUEUED, 0
	case !o.State.Ended():
		return Scene_PLANNED, 0
	case o.State == msg.State_EXECUTED && o.Data.GetFate() == msg.Data_ERASED:
		return Scene_MISSING, 0
	case o.State == msg.State_EXECUTED:
		return Scene_COVERED, 0
	case o.State == msg.State_CANCELLED, o.Reason == msg.Reason_NO_RECORD: // with no_record it may have run, so it must not be ordered again
		return Scene_MISSING, 0
	case o.Advice.GetShortage().GetCause() == Shortage_TOO_LARGE,
		(o.Reason == msg.Reason_NOT_VISIBLE || o.Reason == msg.Reason_NO_LIGHT) && r.NotAfter <= l.horizon(): // no later try could see more
		return Scene_MISSING, 0
	}
	// The pauses get shorter again towards the end of the round, so that its last hours are not wasted.
	leftS := r.NotAfter - r.DurationS - l.charter.CutoffS - l.Now()
	if leftS < firstPauseS {
		return Scene_MISSING, 0
	}
	return Scene_PENDING, l.Now() + min(firstPauseS<<min(r.Scene.Try-1, 16), longestPauseS, leftS/2)
}

// changeScene is the one way in which a scene changes. The caller must save the campaign.
func (l *Ledger) changeScene(c *Campaign, number int32, change func(*Scene)) {
	s := l.archive().scene(c, number)
	active, isActive := l.campaigns.Get(c.Serial)
	if isActive && s.Status == Scene_PENDING {
		active.pending.Delete(pendingOf(number, s))
	}
	l.store.Delete(s.key(c, number))
	c.Progress.count(s, -1)
	change(s)
	c.Progress.count(s, 1)
	l.store.Set(s.key(c, number), msg.Encode(s))
	if isActive && s.Status == Scene_PENDING {
		active.pending.Set(pendingOf(number, s))
	}
}

func (s *Scene) key(c *Campaign, number int32) []byte {
	if s.Status == Scene_PENDING {
		return key(pendingPrefix, c.Serial, uint64(number))
	}
	return key(scenePrefix, c.Serial, uint64(number))
}

// count adds a scene to the sums, or with -1 takes it out.
func (p *Progress) count(s *Scene, sign int32) {
	switch s.Status {
	case Scene_QUEUED:
		if p.Queued = slices.DeleteFunc(p.Queued, func(serial uint64) bool { return serial == s.Order }); sign > 0 {
			p.Queued = append(p.Queued, s.Order)
		}
	case Scene_PLANNED:
		p.Planned += sign
	case Scene_COVERED:
		p.Covered += sign
	case Scene_MISSING:
		p.Missing += sign
	}
	if s.Status == Scene_PLANNED || s.Status == Scene_COVERED {
		p.EnergyJ, p.StorageMb = p.EnergyJ+int64(sign)*s.EnergyJ, p.StorageMb+int64(sign)*s.StorageMb
	}
}

// scene returns one scene, or a blank one if it has not been opened.
func (a Archive) scene(c *Campaign, number int32) *Scene {
	for _, prefix := range [...]byte{pendingPrefix, scenePrefix} {
		if value, ok := a.Reader.Get(key(prefix, c.Serial, uint64(number))); ok {
			return decode(value, new(Scene))
		}
	}
	return new(Scene)
}

// Scenes returns those of one round, with nil for any that has not been opened.
func (a Archive) Scenes(c *Campaign, round int32) []*Scene {
	scenes, first := make([]*Scene, c.Plan.Scenes), uint64(round*c.Plan.Scenes)
	for _, prefix := range [...]byte{pendingPrefix, scenePrefix} {
		for k, value := range a.Reader.Scan(key(prefix, c.Serial, first), key(prefix, c.Serial, first+uint64(len(scenes)))) {
			scenes[keyNumber(k, 1)-first] = decode(value, new(Scene))
		}
	}
	return scenes
}
