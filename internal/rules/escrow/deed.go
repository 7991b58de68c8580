package escrow

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// A DeedID names a deed. The zero value names none.
type DeedID struct {
	Giver   int
	Mandate uint32
	Number  uint64
}

func (id DeedID) String() string { return fmt.Sprintf("%d/%d/%d", id.Giver, id.Mandate, id.Number) }

func (id DeedID) record() *msg.DeedID {
	return &msg.DeedID{Giver: int32(id.Giver), Mandate: id.Mandate, Number: id.Number}
}

func deedID(id *msg.DeedID) DeedID {
	return DeedID{int(id.GetGiver()), id.GetMandate(), id.GetNumber()}
}

// Standing is what a deed does, given the rulings known.
type Standing int

const (
	// Waiting means that it rests on a deed that has not come yet.
	Waiting Standing = iota
	// Honoured means that it debits its giver and credits its receiver.
	Honoured
	// Fallen means that its number is above a revocation's Cut, or that it is funded by a deed that is not honoured.
	// It debits its giver and credits no one.
	Fallen
	// Void means that it does nothing. Either a majority ended its mandate without having seen it, or it is above the
	// Cut and the grant of the next mandate dropped its debit, or it is for an hour beyond a ruling's LastHour.
	Void
)

func (s Standing) String() string { return [...]string{"waiting", "honoured", "fallen", "void"}[s] }

// A Deed is a msg.Deed whose form has been checked.
type Deed struct {
	ID        DeedID
	Receiver  int
	Satellite int
	Hour      int64
	Time      []Tenure // as the receiver would hold it
	Budget    charter.Budget
	After     DeedID   // the giver's previous deed in this slot, if any
	FundedBy  []DeedID // the deeds to the giver that it draws on
	Loan      bool     // whether the receiver should give back what it doesn't use
	Signed    *msg.Signed
	// ReceiverLife is the first of the receiver's lives that may use it.
	ReceiverLife uint32
	// Standing is set by the Book that holds the deed.
	Standing Standing
	verdict  verdict
	// awaits is a deed that this one still waits for, and funded is how many of FundedBy are known to have come. They
	// save checking every waiting deed in full at each arrival: after a network cut a page can have hundreds.
	awaits *DeedID
	funded int
	// Set once it is applied: its index in its page's applied deeds, and the set of After and FundedBy.
	index   int
	restsOn deedSet
}

// Slot is the one in which the deed moves quota.
func (d *Deed) Slot() Slot { return Slot{d.Satellite, d.Hour} }

// Bundle is the quota that the deed moves.
func (d *Deed) Bundle() Bundle {
	moved := Bundle{Budget: d.Budget}
	for _, t := range d.Time {
		moved.Time.Add(t.Run)
	}
	return moved
}

// Digest names the deed by its contents.
func (d *Deed) Digest() msg.Digest { return sha256.Sum256(d.Signed.Body) }

// Unseen reports whether its Book has found that a majority voted without the deed. It may then be a forgery, so
// another deed with the same number may take its place.
func (d *Deed) Unseen() bool { return d.verdict.unseen }

// Seconds is how much time the deed moves.
func (d *Deed) Seconds() (total int64) {
	for _, t := range d.Time {
		total += t.Len()
	}
	return total
}

// lastHour is the latest hour that a deed may name, so that a hostile one can't cause an
// overflow. It falls in the year 9999.
const lastHour = 70_389_000

// Open checks a deed's signature and form.
func (b *Book) Open(signed *msg.Signed) (*Deed, error) {
	var deed *Deed
	record := new(msg.Deed)
	err := b.mandates.accord.Open(signed, record, func() (key ed25519.PublicKey, err error) {
		if deed, err = b.parse(record, signed.Bare()); err != nil {
			return nil, err
		}
		return b.mandates.Key(deed.ID.Giver, deed.Satellite, deed.ID.Mandate)
	})
	if err != nil {
		return nil, err
	}
	if !msg.Canonical(signed.Body, record) {
		return nil, fmt.Errorf("%w deed: it is padded", ErrMalformed)
	}
	return deed, nil
}

// Parse is Open without checking the signature, for deeds that were checked before they were
// saved, or that the caller wrote.
func (b *Book) Parse(signed *msg.Signed) (*Deed, error) {
	record := new(msg.Deed)
	if err := msg.Decode(signed.GetBody(), record); err != nil {
		return nil, fmt.Errorf("%w deed: %w", ErrMalformed, err)
	}
	return b.parse(record, signed)
}

func (b *Book) parse(r *msg.Deed, signed *msg.Signed) (*Deed, error) {
	malformed := func(why string) (*Deed, error) { return nil, fmt.Errorf("%w deed: %s", ErrMalformed, why) }
	nations := len(b.charter.Nations)
	switch {
	case r.GetId().GetNumber() == 0 || r.Id.Mandate < FirstMandate:
		return malformed("it has no number or no mandate")
	case !within(r.Id.Giver, nations) || !within(r.Receiver, nations) || r.Id.Giver == r.Receiver:
		return malformed("it needs two nations of the charter")
	case !within(r.Satellite, len(b.charter.Satellites)) || r.Hour < 0 || r.Hour > lastHour:
		return malformed("no such satellite or hour")
	case r.After != nil && (r.After.Giver != r.Id.Giver || r.After.Number == 0 || r.After.Number >= r.Id.Number):
		return malformed("it must come after an earlier deed of its giver")
	case len(r.FundedBy) > MaxDeeds*nations:
		return malformed("it rests on more deeds than an hour can have")
	}
	d := &Deed{
		ID: deedID(r.Id), Receiver: int(r.Receiver), Satellite: int(r.Satellite), Hour: r.Hour,
		Budget: charter.Budget{EnergyJ: r.EnergyJ, StorageMB: r.StorageMb}, After: deedID(r.After), Loan: r.Loan, Signed: signed,
		ReceiverLife: r.ReceiverLife,
	}
	if !Covers(d.Budget, charter.Budget{}) || !Covers(b.charter.Satellites[d.Satellite].Budget, d.Budget) {
		return malformed("its amounts are negative, or more than the satellite has")
	}
	d.FundedBy, d.Time = slices.Grow(d.FundedBy, len(r.FundedBy)), slices.Grow(d.Time, len(r.Time))
	for _, id := range r.FundedBy {
		d.FundedBy = append(d.FundedBy, deedID(id))
	}
	rest := Hour(d.Hour)
	for _, s := range r.Time {
		start := d.Hour*HourS + int64(s.GetOffsetS())
		run := Run{start, start + int64(s.GetLengthS())}
		if run.Len() == 0 || run.Clip(rest) != run || s.Epoch == 0 {
			return malformed("its seconds must rise, lie inside its hour and have an epoch")
		}
		rest.Start = run.End
		d.Time = append(d.Time, Tenure{Run: run, Holder: d.Receiver, Epoch: s.Epoch, via: d})
	}
	return d, nil
}
