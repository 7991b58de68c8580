package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/escrow"
	"accord.example/boreal/internal/msg"
	"accord.example/boreal/internal/store"
)

var (
	// ErrNotFree means that the nation does not have all of a gift unclaimed.
	ErrNotFree = errors.New("the nation does not have that much free")
	// ErrRevoked means that the nation's mandate on the satellite is revoked.
	ErrRevoked = errors.New("the nation's mandate on that satellite is revoked")
)

// loadDeeds builds the book from the store.
func (l *Ledger) loadDeeds(r store.Reader) {
	l.book = escrow.NewBook(l.charter, l.mandates)
	l.book.KeepFor(l.self)
	l.givenIn = map[giverHour]map[int]bool{}
	own := map[uint64]*escrow.Deed{}
	for _, value := range scan(r, deedPrefix, uint64(max(l.hour()-1, 0))) {
		d := l.parseDeed(value)
		if d.ID.Giver == l.self {
			own[d.ID.Number] = d
		}
		l.noteGiven(d)
		_, _ = l.book.Add(d) // one that is refused was reported when it came
	}
	for k, deedKey := range scan(r, unsignedPrefix) {
		d := own[keyNumber(k, 0)]
		if value, ok := r.Get(deedKey); d == nil && ok {
			d = l.parseDeed(value)
		}
		if d != nil {
			l.unsigned = append(l.unsigned, d)
		}
	}

	l.heard = make([][]uint64, len(l.charter.Nations))
	for receiver := range l.heard {
		l.heard[receiver] = make([]uint64, len(l.charter.Nations))
	}
	for k, value := range scan(r, heardPrefix) {
		l.heard[keyNumber(k, 0)][keyNumber(k, 1)] = decode(value, new(msg.Heard)).Deed
	}
}

// reloadDeeds builds anew the slots whose deeds a ruling may judge otherwise. Reading
// them from the store, as a start does, keeps a replica that has restarted in step
// with one that hasn't: the book forgets a deed that it has refused.
func (l *Ledger) reloadDeeds(ruling *escrow.Ruling) {
	own := map[uint64]*escrow.Deed{}
	for given, satellites := range l.givenIn {
		for satellite := range satellites {
			if given.giver != int(ruling.Motion.Nation) || !ruling.Covers(satellite) {
				continue
			}
			l.book.Drop(escrow.Slot{Satellite: satellite, Hour: given.hour})
			first := key(deedPrefix, uint64(given.hour), uint64(satellite))
			for _, value := range l.store.Scan(first, store.PrefixEnd(first)) {
				d := l.parseDeed(value)
				if d.ID.Giver == l.self {
					own[d.ID.Number] = d
				}
				_, _ = l.book.Add(d)
			}
		}
	}
	for i, d := range l.unsigned {
		l.unsigned[i] = cmp.Or(own[d.ID.Number], d)
	}
}

type giverHour struct {
	giver int
	hour  int64
}

func (l *Ledger) noteGiven(d *escrow.Deed) {
	given := giverHour{d.ID.Giver, d.Hour}
	if l.givenIn[given] == nil {
		l.givenIn[given] = map[int]bool{}
	}
	l.givenIn[given][d.Satellite] = true
}

func (l *Ledger) parseDeed(value []byte) *escrow.Deed {
	d, err := l.book.Parse(decode(value, new(msg.Signed)))
	if err != nil {
		panic(fmt.Errorf("%w: in the ledger: %w", store.ErrDamaged, err))
	}
	return d
}

func (l *Ledger) saveDeed(d *escrow.Deed) (deedKey []byte) {
	if d.Hour >= l.hour()-1 {
		l.noteGiven(d)
	}
	l.totals.Records++
	deedKey = key(deedPrefix, uint64(d.Hour), uint64(d.Satellite), l.totals.Records)
	l.store.Set(deedKey, msg.Encode(d.Signed))
	return deedKey
}

// give debits the nation. A gift with an id is an administrator's, and moves whole
// or not at all. One without is a loan, of as much as can be spared.
//
// The deed is published only once a later command has brought its signature, so
// replicas agree whichever keys each of them has.
func (l *Ledger) give(g *Give, by string) (*escrow.Deed, error) {
	if g.Id != "" {
		if value, ok := l.store.Get(nameKey(giftPrefix, g.Id)); ok {
			earlier := decode(value, new(Gift))
			if !bytes.Equal(msg.Encode(earlier.Give), msg.Encode(g)) {
				return nil, fmt.Errorf("gift %q: %w", g.Id, ErrConflict)
			}
			return l.book.Parse(earlier.Deed)
		}
	}
	if err := l.checkGive(g); err != nil {
		return nil, err
	}
	slot, ln := escrow.Slot{Satellite: int(g.Satellite), Hour: g.Hour}, &l.lanes[g.Satellite]
	mandate, live := l.mandates.Current(l.self, slot.Satellite)
	if !live {
		return nil, ErrRevoked
	}
	if l.LacksKey(slot.Satellite) {
		return nil, ErrNoKey // its deed would hold up all later ones
	}
	gift, whole := l.spare(g)
	if gift.Empty() || g.Id != "" && !whole {
		free := l.Free(slot.Satellite, slot.Hour)
		return nil, fmt.Errorf("%w: of that hour it has %d s, %d J and %d MB",
			ErrNotFree, free.Time.Len(), free.Budget.EnergyJ, free.Budget.StorageMB)
	}

	id := escrow.DeedID{Giver: l.self, Mandate: mandate, Number: l.totals.LastDeed[l.self] + 1}
	draft := l.book.Draft
	if g.Id == "" {
		draft = l.book.DraftLoan
	}
	d, err := draft(id, int(g.Receiver), slot, gift, ln.used(slot.Hour))
	if err == nil {
		_, err = l.book.Add(d)
	}
	if err != nil {
		return nil, err
	}
	ln.forgetFree(slot.Hour)
	l.totals.LastDeed[l.self] = id.Number
	l.store.Set(key(unsignedPrefix, id.Number), l.saveDeed(d))
	l.unsigned = append(l.unsigned, d)

	if g.Id != "" {
		l.store.Set(nameKey(giftPrefix, g.Id), msg.Encode(&Gift{Give: g, Deed: d.Signed}))
		l.note(by, "give", "deed %s: %d s, %d J and %d MB of satellite %d at %s to %s", id, d.Seconds(),
			d.Budget.EnergyJ, d.Budget.StorageMB, d.Satellite, stamp(d.Hour*escrow.HourS), l.charter.Nations[d.Receiver].Name)
	}
	answer := *d
	return &answer, nil
}

func (l *Ledger) checkGive(g *Give) error {
	if g.Id != "" {
		if err := checkName("id", g.Id); err != nil {
			return err
		}
	}
	switch {
	case l.totals.Halted != "":
		return l.Ready()
	case g.Receiver < 0 || int(g.Receiver) >= len(l.charter.Nations) || int(g.Receiver) == l.self:
		return invalid("to", "name another nation of the charter")
	case g.Satellite < 0 || int(g.Satellite) >= len(l.lanes):
		return invalid("satellite", "there is no satellite %d", g.Satellite)
	case g.Hour < l.hour() || g.Hour > l.horizon()/escrow.HourS:
		return invalid("hour", "give an hour from %s to %s", stamp(l.hour()*escrow.HourS), stamp(l.horizon()))
	case g.Seconds < 0 || g.EnergyJ < 0 || g.StorageMb < 0:
		return invalid("amounts", "none may be negative")
	case g.Seconds == 0 && g.EnergyJ == 0 && g.StorageMb == 0 && len(g.Time) == 0:
		return invalid("amounts", "give some time, energy or storage")
	}
	for _, span := range g.Time {
		if run := (escrow.Run{Start: span.Start, End: span.End}); run.Start >= run.End || run.Clip(escrow.Hour(g.Hour)) != run {
			return invalid("time", "each span must lie inside the hour")
		}
	}
	return nil
}

// spare returns as much of a gift as is free, and whether that is all of it.
func (l *Ledger) spare(g *Give) (gift escrow.Bundle, whole bool) {
	free := l.Free(int(g.Satellite), g.Hour)
	var named escrow.Runs
	for _, span := range g.Time {
		named.Add(escrow.Run{Start: span.Start, End: span.End})
	}
	gift.Time = named.Intersect(free.Time)
	lackingS := g.Seconds
	for _, run := range slices.Backward(free.Time.Minus(named)) {
		run.Start = run.End - min(run.Len(), lackingS)
		gift.Time.Add(run)
		lackingS -= run.Len()
	}
	// Two asks that were answered at once must not each leave just the reserve.
	if g.Id == "" && !g.Back {
		free.Budget = escrow.Excess(free.Budget, l.Reserve(int(g.Satellite), l.self))
	}
	asked := charter.Budget{EnergyJ: g.EnergyJ, StorageMB: g.StorageMb}
	gift.Budget = escrow.Least(asked, free.Budget)
	return gift, gift.Budget == asked && lackingS == 0 && gift.Time.Len() == named.Len()+g.Seconds
}

// An Unsigned is a deed whose debit is committed, and the key that it needs.
type Unsigned struct {
	Number uint64
	Body   []byte
	Key    []byte
}

// Unsigned returns the deeds that wait for their signatures, oldest first.
func (l *Ledger) Unsigned() (unsigned []Unsigned) {
	for _, d := range l.unsigned {
		key, _ := l.mandates.Key(l.self, d.Satellite, d.ID.Mandate)
		unsigned = append(unsigned, Unsigned{d.ID.Number, d.Signed.Body, key})
	}
	return unsigned
}

func (l *Ledger) publishDeeds(p *Publish) {
	for _, s := range p.Signatures {
		if len(l.unsigned) == 0 || l.unsigned[0].ID.Number != s.Deed {
			continue
		}
		d := l.unsigned[0]
		l.unsigned = l.unsigned[1:]
		d.Signed = &msg.Signed{Body: d.Signed.Body, Signature: s.Signature}
		deedKey, _ := l.store.Get(key(unsignedPrefix, s.Deed))
		l.store.Set(deedKey, msg.Encode(d.Signed))
		l.store.Delete(key(unsignedPrefix, s.Deed))
		l.publish(&msg.Notice{About: &msg.Notice_Deed{Deed: d.Signed}})
	}
}

// takeDeed takes in a deed from its giver's log.
func (l *Ledger) takeDeed(giver int, signed *msg.Signed, checked bool) (*escrow.Deed, error) {
	open := l.book.Open
	if checked {
		open = l.book.Parse
	}
	d, err := open(signed.Bare())
	switch {
	case err != nil:
		return nil, err
	case d.ID.Giver != giver:
		return nil, fmt.Errorf("deed %s is in the log of another nation", d.ID)
	case d.Hour > l.horizon()/escrow.HourS+24:
		return nil, fmt.Errorf("deed %s is for an hour that is too far ahead", d.ID)
	}
	if !l.follow(d) {
		return nil, fmt.Errorf("deed %s is out of sequence", d.ID)
	}
	if d.Hour < l.hour()-1 {
		l.saveDeed(d) // only for the record
		return d, nil
	}
	applied, err := l.book.Add(d)
	if errors.Is(err, escrow.ErrUnfunded) && len(d.FundedBy) > 0 {
		const mostNamed = 32
		return nil, &Doubt{d.ID, d.FundedBy[:min(len(d.FundedBy), mostNamed)]}
	}
	if err != nil && !errors.Is(err, escrow.ErrNotYet) {
		return nil, fmt.Errorf("deed %s: %w", d.ID, err)
	}
	l.saveDeed(d)
	if slices.ContainsFunc(applied, func(d *escrow.Deed) bool { return d.Receiver == l.self }) {
		l.lanes[d.Satellite].forgetFree(d.Hour)
		l.stir(d.Satellite)
		l.outcome.Credited = append(l.outcome.Credited, escrow.Slot{Satellite: d.Satellite, Hour: d.Hour})
	}
	return d, nil
}

// follow moves on to a partner's next deed, unless its number does not rise.
// Numbers are compared within a mandate, so that the thief of an old key can't
// use them up for the next one.
func (l *Ledger) follow(d *escrow.Deed) bool {
	giver, last := uint64(d.ID.Giver), &l.totals.LastDeed[d.ID.Giver]
	k := key(sequencePrefix, giver, uint64(d.ID.Mandate))
	value, begun := l.store.Get(k)
	if begun && d.ID.Number <= binary.BigEndian.Uint64(value) {
		return false
	}
	opensMandate := !begun
	if opensMandate { // a scan costs more than all the rest of a deed
		for range l.store.Scan(k, key(sequencePrefix, giver+1)) {
			opensMandate = false
			break
		}
	}
	l.store.Set(k, binary.BigEndian.AppendUint64(nil, d.ID.Number))
	switch newest, _ := l.mandates.Current(d.ID.Giver, d.Satellite); {
	case opensMandate, d.ID.Number == *last+1:
		*last = d.ID.Number
	case d.ID.Mandate == newest:
		*last = max(*last, d.ID.Number)
	}
	return true
}

// LastDeed is how far the nation has seen a giver's deeds. Of an honest giver's,
// it is the highest number.
func (l *Ledger) LastDeed(giver int) uint64 { return l.totals.LastDeed[giver] }

// InTransit reports whether a deed's receiver has yet to say that it has it.
func (l *Ledger) InTransit(d *escrow.Deed) bool { return d.ID.Number > l.heard[d.Receiver][d.ID.Giver] }
