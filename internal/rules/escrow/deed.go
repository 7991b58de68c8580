package escrow

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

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

// Standing is whether a book has applied a deed. No ruling bears on it.
type Standing int

const (
	// Waiting means that it rests on a deed that has not come yet.
	Waiting Standing = iota
	// Honoured means that it debits its giver and credits its receiver, for good.
	Honoured
)

func (s Standing) String() string { return [...]string{"waiting", "honoured"}[s] }

// A Deed is a msg.Deed whose form has been checked.
type Deed struct {
	ID        DeedID
	Receiver  int
	Satellite int
	Hour      int64
	Time      []Tenure // as the receiver would hold it
	Budget    charter.Budget
	After     DeedID         // the giver's previous deed in this slot, if any
	FundedBy  []DeedID       // the deeds to the giver that it draws on
	PassedOn  charter.Budget // the part of Budget that comes out of those
	Loan      bool           // whether the receiver should give back what it doesn't use
	Signed    *msg.Signed
	// Standing is set by the Book that holds the deed.
	Standing Standing
	// Lineage is a digest of the deed's body, and of those of its giver's earlier deeds in the slot. The Book sets it as it applies the deed.
	Lineage [sha256.Size]byte
	// Hearsay means that the book's keeper has not checked the deed's signatures.
	Hearsay bool
	// Unpaid is the part of Budget that doesn't move, since it was spent on board before the deed came. Only a
	// satellite sets it, before it adds the deed. The Book raises it to what the deed passes on of unpaid credits.
	Unpaid charter.Budget
	// unspent is the part of Budget that its receiver's deeds have not passed on.
	unspent charter.Budget
	// awaits is a deed that this one still waits for. It is remembered because a page can have
	// hundreds of waiting deeds after a network cut, too many to check afresh at each arrival.
	awaits *DeedID
	// uplinkBytes is the most that it takes of a segment, but for a roll. It is the same before and after it is signed.
	uplinkBytes int
}

// Slot is the hour and satellite that the deed is for.
func (d *Deed) Slot() Slot { return Slot{d.Satellite, d.Hour} }

func (d *Deed) paid() charter.Budget { return Minus(d.Budget, d.Unpaid) }

// Seconds is how much time the deed moves.
func (d *Deed) Seconds() (total int64) {
	for _, t := range d.Time {
		total += t.Len()
	}
	return total
}

// Bundle is all that the deed moves.
func (d *Deed) Bundle() Bundle {
	all := Bundle{Budget: d.Budget}
	for _, t := range d.Time {
		all.Time.Add(t.Run)
	}
	return all
}

// framingBytes is the most that the encoding adds to a deed in a segment.
const framingBytes = 11

// lastHour is the latest hour that a deed may name, so that a hostile one can't cause an
// overflow. It falls in the year 9999.
const lastHour = 70_389_000

// Open checks a deed's form, its giver's signature and its witnesses' countersignatures.
func (b *Book) Open(signed *msg.Signed) (*Deed, error) {
	deed, err := b.OpenPromised(signed)
	if err != nil {
		return nil, err
	}
	if err := b.checkCountersignatures(deed); err != nil {
		return nil, err
	}
	return deed, nil
}

// OpenPromised checks only a deed's form and its giver's signature. That doesn't make it count.
func (b *Book) OpenPromised(signed *msg.Signed) (*Deed, error) {
	var deed *Deed
	record := new(msg.Deed)
	err := b.mandates.accord.Open(signed, record, func() (key ed25519.PublicKey, err error) {
		if deed, err = b.parse(record, signed.BareDeed()); err != nil {
			return nil, err
		}
		return b.mandates.Signer(deed.ID.Giver, deed.Satellite, deed.ID.Mandate, signed, record)
	})
	if err != nil {
		return nil, err
	}
	if !msg.Canonical(signed.Body, record) {
		return nil, fmt.Errorf("%w deed: it is padded", ErrMalformed)
	}
	return deed, nil
}

// Parse is Open without checking any signature, for deeds that were checked before they were
// saved, or that the caller wrote.
func (b *Book) Parse(signed *msg.Signed) (*Deed, error) {
	record := new(msg.Deed)
	if err := record.UnmarshalVT(signed.GetBody()); err != nil {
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
		uplinkBytes: len(signed.GetBody()) + ed25519.SignatureSize + b.charter.Quorum()*countersignatureBytes + framingBytes,
		PassedOn:    charter.Budget{EnergyJ: r.PassedOnJ, StorageMB: r.PassedOnMb},
	}
	if !Covers(d.PassedOn, charter.Budget{}) || !Covers(NotNegative(d.Budget), d.PassedOn) {
		return malformed("it passes on less than nothing, or more than it gives")
	}
	if !Covers(d.Budget, charter.Budget{}) || !Covers(b.charter.Satellites[d.Satellite].Budget, d.Budget) {
		return malformed("its amounts are negative, or more than the satellite has")
	}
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
