package ledger

// This file is all that joins package campaign to the ledger's orders.

import (
	"cmp"
	"fmt"
	"slices"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/campaign"
	"accord.example/boreal/internal/world/msg"
)

// ErrSceneNotPending means that a scene has an order already, or needs none any more.
var ErrSceneNotPending = invalid("id", "the scene is not waiting for that order")

// A Campaign is what a Result has of one.
type Campaign = campaign.Campaign

// Campaigns returns those that have not ended. The caller must not change them.
func (l *Ledger) Campaigns() *campaign.Set { return l.campaigns }

// Campaigns returns all that are kept.
func (a Archive) Campaigns() campaign.Archive { return campaign.Archive{Reader: a.Reader} }

// Template returns what all of a campaign's orders have in common.
func Template(c *campaign.Campaign) *Request { return decode(c.Template, new(Request)) }

// CampaignWork returns the first few orders that the leader should submit for a campaign, and any command that it should propose.
func (l *Ledger) CampaignWork(c *campaign.Campaign, most int) (requests []*Request, tend *Command) {
	if l.Ready() != nil {
		return nil, nil
	}
	orders, due := l.campaigns.Work(c.Serial, l.Now(), most)
	for _, o := range orders {
		r := Template(c)
		r.Id, r.Scene, r.Target, r.NotBefore, r.NotAfter = o.ID, o.Try, o.Target, o.Round.Start, o.Round.End
		r.Acknowledge = Request_IN_TURN // or a round that is days ahead would close the lanes
		requests = append(requests, r)
	}
	if due {
		tend = &Command{Does: &Command_TendCampaign{TendCampaign: c.Serial}}
	}
	return requests, tend
}

func (l *Ledger) startCampaign(start *campaign.Start, by string) Result {
	if l.halted() { // it can't vouch for a campaign that it has, which its stations may never have taken
		return Result{Err: l.Ready()}
	}
	digest := start.Digest(msg.Encode(decode(start.Template, new(Request)).withoutDefaults()))
	if earlier, err := l.archive().Campaigns().Answer(start.Id, digest); err != nil {
		return Result{Err: fmt.Errorf("campaign %q: %w", start.Id, ErrConflict)}
	} else if earlier != nil {
		return Result{Campaign: earlier}
	}
	if err := l.takesOrders(by); err != nil {
		return Result{Err: err}
	}
	c, err := l.campaigns.Start(l.store, start, digest, by, l.Now(), l.life.Mandate)
	if err == nil {
		l.charge(cancelledBy+account(by), start.SizeVT(), likeRecords) // no quota bounds how often a token starts one and cancels it
		l.note(by, "campaign", "started %s, of %d scenes", c.Id, c.Plan.Total())
	}
	return Result{Campaign: c, Err: err}
}

func (l *Ledger) cancelCampaign(id, by string) Result {
	c := l.archive().Campaigns().Find(id)
	switch {
	case l.halted():
		return Result{Err: l.Ready()}
	case c == nil:
		return Result{Err: fmt.Errorf("campaign %q: %w", id, ErrNotFound)}
	}
	if err := l.archive().checkActsFor(c.By, by); err != nil {
		return Result{Err: err}
	}
	if c.Ended == 0 && !c.Cancelled {
		l.note(by, "cancel", "campaign %s", id)
	}
	for _, order := range l.campaigns.Cancel(l.store, c.Serial, l.Now()) {
		l.cancel(order, campaign.Sender)
	}
	return Result{Campaign: l.archive().Campaigns().Campaign(c.Serial)}
}

func (l *Ledger) tendCampaign(serial uint64) {
	if l.halted() || !l.timed {
		return
	}
	for _, order := range l.campaigns.Tend(l.store, serial, l.Now()) {
		l.cancel(order, campaign.Sender)
	}
}

// copyCampaigns gives each an entry of its own in the log of changes, since a piece of the copy has room for few.
func (l *Ledger) copyCampaigns(serials ...uint64) {
	for _, serial := range serials {
		l.copier.changes().Campaigns = []uint64{serial}
		l.copier.flush(l.store, l.totals, nil)
	}
}

// recopyCampaign adds the first of some campaigns to the copy, and returns the rest, or nil.
func (l *Ledger) recopyCampaign(serials *Recopy, onlyActive bool) (rest *Recopy) {
	if serials == nil {
		return nil
	}
	serial := l.archive().Campaigns().Next(serials.From, onlyActive)
	if serial == 0 {
		return nil
	}
	l.copyCampaigns(serial)
	return &Recopy{From: serial + 1}
}

// restoreCampaigns takes those of a piece of the copy, whose orders may have come before them.
func (l *Ledger) restoreCampaigns(piece *Records) {
	for _, kept := range piece.Campaigns {
		c := kept.Campaign
		if !kept.WellFormed() || new(Request).UnmarshalVT(c.Template) != nil || !l.halted() && c.Life() >= uint64(l.life.Mandate) {
			continue
		}
		l.campaigns.Restore(l.store, kept, l.Now(), func() {
			stem := byID(c.Id + "~")
			for id := range l.store.Scan(stem, store.PrefixEnd(stem)) {
				l.tellCampaign(l.archive().Find(string(id[1:])))
			}
		})
		if !l.halted() {
			l.campaigns.BeginLife(l.store, l.life.Mandate, l.Now())
		}
	}
}

// checkScene lets a campaign's request through only as the next try at a scene that is pending.
func (l *Ledger) checkScene(r *Request) error {
	if r.Scene != nil && !l.campaigns.Wants(l.store, r.Scene) {
		return ErrSceneNotPending
	}
	return nil
}

// tellCampaign follows every change to an order.
func (l *Ledger) tellCampaign(o *Order) {
	if r := o.GetRequest(); r.GetScene() != nil {
		l.campaigns.Follow(l.store, r.Id, r.Scene, o.scene(l.horizon()), l.Now())
	}
}

// scene returns what an order makes of its scene.
func (o *Order) scene(horizon int64) *campaign.Scene {
	s := &campaign.Scene{Status: campaign.Scene_MISSING, Reason: o.Reason.Word(), Satellite: o.Satellite, Start: o.Start}
	switch ran := o.State == msg.State_EXECUTED; {
	case !o.State.Ended():
		s.Status = campaign.Scene_PLANNED
	case ran && o.Data.GetFate() == msg.Data_ERASED:
		s.Reason = "data_lost"
	case ran && o.Reason != msg.Reason_OFF_TIME:
		s.Status = campaign.Scene_COVERED
	case ran || o.Reason.MayHaveRun(): // so another order could do the work twice
	case o.State == msg.State_CANCELLED:
		// One that only made way is still wanted. So is one that no desk cancelled, unless its campaign was.
		if s.Reason = cmp.Or(s.Reason, "cancelled"); o.ReplacedBy != "" || o.withdrawnByCampaign() {
			s.Status = campaign.Scene_PENDING
		}
	case (o.Reason == msg.Reason_NOT_VISIBLE || o.Reason == msg.Reason_NO_LIGHT) && o.Request.NotAfter <= horizon: // no later try could see more
	default:
		s.Status = campaign.Scene_PENDING
	}
	return s
}

func (o *Order) withdrawnByCampaign() bool {
	return slices.ContainsFunc(o.History, func(e *Event) bool {
		return e.By == campaign.Sender && (e.Kind == Event_CANCEL_ASKED || e.State == msg.State_CANCELLED)
	})
}
