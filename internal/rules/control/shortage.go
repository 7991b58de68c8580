package control

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/lending"
	"accord.example/boreal/internal/world/msg"
)

// After fewAsks in vain, an order turns to other lenders first. After so many in all, it asks every lender what is spare.
const fewAsks = 2

// borrowing is what has come of an order's asks.
type borrowing struct {
	rounds  int         // how often it has needed new wants
	asked   map[int]int // how many of its wants have ended, by lender
	surveys int         // how many of its surveys are under way
	// surveyed says that every lender has been asked about all of its chances.
	surveyed bool
	// unwitnessed has the lenders that said that they hear too few witnesses to lend anything.
	unwitnessed lending.Nations
	// unprovable has those whose deeds would not fit the uplink, in the window that it has booked.
	unprovable lending.Nations

	lent   bool // an ask has brought a loan
	inVain int  // how many earlier tries at a queued order brought loans
}

// A tier is a set of lenders, as one order sees them. Each includes those before it.
type tier int

const (
	nobody   tier = iota
	likely        // to answer soon, and to have what the mirror shows
	askable       // now
	expected      // to be askable or Down in a moment
	anybody
)

// lenders returns a tier of lenders for an order.
func (p *pass) lenders(w *waiter, t tier) (lenders lending.Nations) {
	if t == anybody {
		return lending.Everyone
	}
	for nation, partner := range p.Partners {
		var least tier
		switch calls := &p.broker.asks.lenders[nation]; {
		case nation == p.Ledger.Nation() || partner.State == health.Down || partner.Unwitnessed || p.givenUp(w, nation) || w.unprovable.Has(nation):
			continue
		case partner.State == health.Unknown:
			least = expected
		case calls.failures > 0 || calls.unwitnessed || calls.late || partner.Mirror != health.Up || w.asked[nation] >= fewAsks:
			least = askable
		case p.distance(nation) > farRoundTrip:
			least = askable
		default:
			least = likely
		}
		if least <= t {
			lenders.Add(nation)
		}
	}
	return lenders.Minus(w.unwitnessed)
}

// judgeShortage decides what becomes of an order that can't be booked now. It is refused for good only if it
// would fail even with no other order in its way, and with every lender giving all that it has not firmly denied.
func (p *pass) judgeShortage(w *waiter, chances []ledger.Demand) {
	hoped := p.hoped(w)
	booking, possible := p.find(hoped, w, chances, anybody)
	if possible {
		if _, blocked := p.find(p.lessLatecomers(w, p.quoted), w, chances, askable); blocked { // by bookings, which may yet fall through
			p.park(w, chances, ForOtherOrders)
			return
		}
		if _, unsure := p.find(hoped, w, chances, askable); unsure {
			p.survey(w, chances, false)
			p.park(w, chances, ForLender)
			return
		}
		// An order that can be queued loses nothing by not waiting.
		if _, soon := p.find(hoped, w, chances, expected); soon && !w.request.Queue {
			p.park(w, nil, ForSilentLender)
			return
		}
	}
	switch {
	case w.request.Target != nil && (w.prospect == unsearched || w.prospect > silentLender):
		p.search(w)
	case w.turn != 0 && p.awaitsNews(w):
		w.prospect = unsearched
		p.park(w, nil, ForNews)
	case possible:
		p.refuse(w, p.silent(w, hoped, booking), msg.Reason_NO_REASON)
	case p.mustHeedAll(w):
		w.heedsAll = true
		p.search(w)
	default:
		if missing := p.perhapsReinstated(chances); missing != nil {
			p.refuse(w, missing, msg.Reason_NO_REASON)
		} else if unheard, waits := p.mayBeLifted(w); waits {
			w.prospect = unsearched
			p.park(w, nil, ForNews)
		} else {
			p.refuse(w, unheard, p.lack(w, hoped, chances))
		}
	}
}

// lack names why nobody will cover an order. If a blocked lender's idle quota would have, no lack of quota is to blame.
func (p *pass) lack(w *waiter, hoped *lending.Market, chances []ledger.Demand) msg.Reason {
	if unblocked := hoped.Unblocked(); unblocked != hoped {
		if _, ok := p.find(unblocked, w, chances, anybody); ok {
			return msg.Reason_LENDER_BLOCKED
		}
	}
	return hoped.Witnessed().Lack(chances)
}

// perhapsReinstated names the lenders that no market has, since they are revoked, but that may have been reinstated unheard of.
func (p *pass) perhapsReinstated(chances []ledger.Demand) (missing *ledger.Missing) {
	for nation, partner := range p.Partners {
		if !slices.ContainsFunc(chances, func(d ledger.Demand) bool { return p.rules.MayBeReinstated(nation, d.Satellite) }) {
			continue
		}
		if missing = cmp.Or(missing, new(ledger.Missing)); partner.State == health.Up {
			missing.Search = true
		} else {
			missing.Partners = append(missing.Partners, int32(nation))
		}
	}
	return missing
}

// awaitsNews reports whether an order should wait for what the nation is about to find out. Stations that keep
// faltering use up the patience with them, as a lender does.
func (p *pass) awaitsNews(w *waiter) bool {
	waited := p.now - w.came
	if waited > p.broker.stations.at(p.now) && p.Ledger.Settling(w.request, w.sightings) {
		p.broker.stations.usedUp(p.now)
		return false
	}
	return waited <= patience && p.Ledger.AwaitsNews(w.request, w.sightings)
}

// hoped returns the market by the mirror, less only what lenders have firmly denied since an order came, and what latecomers have booked.
// What they can't have countersigned is left out too, but for the tier anybody.
func (p *pass) hoped(w *waiter) *lending.Market {
	r := w.request
	if r.Target == nil { // to judge a quote takes a while
		allowed := p.Ledger.ClaimOf(int(r.Satellite), r.Range(p.Ledger.Now(), p.Ledger.Charter().HorizonS))
		return p.hopedSince(w.came, func(slot escrow.Slot) bool {
			return slot.Satellite == int(r.Satellite) && allowed.Clip(escrow.Hour(slot.Hour)).Len() > 0
		})
	}
	// Any satellite may see a place. So the orders for places that came between the same two asks share a market.
	since := p.broker.asks.firstAnsweredSince(w.came)
	if p.hopes[since] == nil {
		p.hopes[since] = p.hopedSince(since, func(escrow.Slot) bool { return true })
	}
	return p.lessLatecomers(w, p.hopes[since])
}

func (p *pass) hopedSince(since time.Duration, matters func(escrow.Slot) bool) *lending.Market {
	firm := lending.Quotes{}
	for from, quote := range p.broker.asks.quotedSince(since) {
		if !matters(from.Slot) {
			continue
		}
		if quote = p.rules.WithStalls(from, quote); quote.Unwitnessed || p.isFirm(from, quote) {
			firm[from] = quote
		}
	}
	if len(firm) > 0 {
		return p.supply.Market(firm)
	}
	if p.unquoted == nil {
		p.unquoted = p.supply.Market(nil)
	}
	return p.unquoted
}

// isFirm judges a source's quote once in a pass, since each order for a place asks after every quote.
func (p *pass) isFirm(from lending.Source, quote *lending.Quote) bool {
	firm, judged := p.firm[from]
	if !judged {
		if firm = p.rules.Standing(from, quote) == lending.Firm; p.firm == nil {
			p.firm = map[lending.Source]bool{}
		}
		p.firm[from] = firm
	}
	return firm
}

// silent names the lenders that a hoped-for booking needs, and that the order can't count on. One that answers is
// not named: its quote may hang on a third nation's deed, or on its own orders. The search is then just incomplete.
func (p *pass) silent(w *waiter, hoped *lending.Market, b lending.Booking) *ledger.Missing {
	unwitnessed := w.unwitnessed
	var awaitOurs lending.Nations
	for from, quote := range p.broker.asks.quotedSince(w.came) {
		if !slices.Contains(b.Slots(), from.Slot) {
			continue
		}
		if quote = p.rules.WithStalls(from, quote); quote.Unwitnessed {
			if quote.AwaitsOurs {
				awaitOurs.Add(from.Lender)
			}
			unwitnessed.Add(from.Lender)
		}
	}
	missing, others := new(ledger.Missing), hoped.Witnessed().Others(b, p.lenders(w, askable).Minus(unwitnessed))
	for nation, partner := range p.Partners {
		switch calls := &p.broker.asks.lenders[nation]; {
		case !others.Has(nation):
		case awaitOurs.Has(nation):
			missing.Unwitnessed = append(missing.Unwitnessed, int32(p.Ledger.Nation()))
		case unwitnessed.Has(nation), partner.Unwitnessed && partner.State == health.Up:
			missing.Unwitnessed = append(missing.Unwitnessed, int32(nation))
		case partner.State != health.Up:
			missing.Partners = append(missing.Partners, int32(nation))
		case calls.failures > 0 && calls.lastAskAt >= w.came:
			missing.Partners = append(missing.Partners, int32(nation))
			calls.patience.usedUp(p.now)
		default:
			missing.Search = true
			calls.patience.usedUp(p.now)
		}
	}
	return cmp.Or(missing.Join(nil), missing) // in order, and each once
}

// surveyFirst reports whether an order should wait for a survey before it asks again. The mirror shows no
// floors, and to find them by asking for loans would take a round trip for each hour and lender.
func (p *pass) surveyFirst(w *waiter) bool {
	if w.rounds >= fewAsks && !w.surveyed && w.surveys == 0 {
		w.surveyed = true
		p.survey(w, chancesOf(p.Ledger, w.request, w.sightings, p.Ledger.Place(w.request, w.sightings)), true)
	}
	return (w.surveyed || w.inVain > 0) && w.surveys > 0
}

// pastRace moves a booking on if the order has just lost the seconds before it. Whoever took those is probably
// still taking the earliest, and would be first again.
func (p *pass) pastRace(w *waiter, b lending.Booking, t tier) lending.Booking {
	const nearS = 120
	lost := w.booking
	if w.rounds == 0 || b.Packs && w.rounds < fewAsks || b.Satellite != lost.Satellite || b.Window.Start <= lost.Window.Start || b.Window.Start > lost.Window.End+nearS {
		return b
	}
	rest := b.Demand
	rest.Range.Start = b.Window.Start + min(nearS, (b.Range.End-b.Window.End)/2)
	if later, ok := p.find(p.left, w, []ledger.Demand{rest}, t); ok {
		return later
	}
	return b
}

// surveyFloors goes with an ask that a floor will probably defeat. The order then learns in the same trip what else it could have.
func (p *pass) surveyFloors(w *waiter, chances []ledger.Demand) {
	if w.rounds != 1 || w.surveys > 0 || len(chances) == 1 && chances[0].Range.Len() == w.request.DurationS {
		return
	}
	wanted := lending.Wants{}
	for from := range p.sources(w, chances) {
		if p.rules.NearFloor(from) {
			wanted[from] = lending.Want{}
		}
	}
	p.broker.asks.add(w, wanted, survey)
}

// survey asks lenders what they have spare for an order's chances, wherever their quote is older than the order or
// provisional. With all, it also asks where there is none.
func (p *pass) survey(w *waiter, chances []ledger.Demand, all bool) {
	if w.surveys > 0 {
		return
	}
	a, wanted := &p.broker.asks, lending.Wants{}
	for from := range p.sources(w, chances) {
		quote, when := a.quotes[from], a.quotedAt[from]
		if quote == nil && all || quote != nil && when.asked < w.came ||
			quote != nil && p.now >= when.answered+retryEvery && p.rules.Standing(from, quote) == lending.Provisional {
			wanted[from] = lending.Want{}
		}
	}
	a.add(w, wanted, survey)
}

// sources yields the askable lenders' slots that an order's chances touch.
func (p *pass) sources(w *waiter, chances []ledger.Demand) iter.Seq[lending.Source] {
	return func(yield func(lending.Source) bool) {
		for _, d := range chances {
			lenders := p.lenders(w, askable)
			for hour := d.Range.Start / escrow.HourS; hour*escrow.HourS < d.Range.End; hour++ {
				for lender := range p.Partners {
					from := lending.Source{Lender: lender, Slot: escrow.Slot{Satellite: d.Satellite, Hour: hour}}
					if lenders.Has(lender) && p.supply.Willing(from) && !yield(from) {
						return
					}
				}
			}
		}
	}
}
