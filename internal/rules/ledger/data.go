package ledger

// The receipt that ends an order says that its data is on board, and comes once more when that has left. A satellite that has
// lost its disk will never send the second. So the ledger lists the orders that wait for one, and at a restart doubts
// the data of all that the new boot doesn't speak of.

import (
	"encoding/binary"
	"maps"
	"slices"
	"sort"

	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// lastDataTime keeps a satellite's word to a year that the API can write.
const lastDataTime = 1 << 37

// dataIn returns what a receipt says of its order's data, as the ledger keeps that, or nil.
func (l *Ledger) dataIn(ln *lane, r *msg.Receipt, fromCurrentBoot bool) *msg.Data {
	switch d := r.Data; {
	case d == nil || !started(r) || d.Fate < msg.Data_ABOARD || d.Fate > msg.Data_DOWN,
		d.At < 0 || d.At > lastDataTime || d.Station < 0 || int(d.Station) >= l.charter.StationNumbers():
		return nil
	case d.Fate != msg.Data_ABOARD:
		return &msg.Data{Fate: d.Fate, At: d.At, Station: d.Station}
	case !fromCurrentBoot:
		return &msg.Data{Fate: msg.Data_DOUBTED}
	}
	turn, _ := lastByteIn(l.charter, ln.contacts, r.Start, r.Data.BehindMb)
	return &msg.Data{Fate: msg.Data_ABOARD, At: turn.End}
}

// learnOfData reports whether a word on an order's data says more than was known, and if so takes it.
func (o *Order) learnOfData(d *msg.Data) (news bool) {
	if news = d != nil && (o.Data == nil || d.Fate > o.Data.Fate); news {
		o.Data = d
	}
	return news
}

// saveData saves an ended order of which nothing else has changed. Neither partners nor the nation's copy hear of that.
func (l *Ledger) saveData(o *Order) {
	record := msg.Encode(o)
	l.store.Set(key(endedPrefix, o.Filed()), record)
	if _, live := l.store.Get(key(livePrefix, o.Filed())); live {
		l.store.Set(key(livePrefix, o.Filed()), record)
	}
	l.tellCampaign(o)
	l.outcome.DataChanged = append(l.outcome.DataChanged, o)
}

// awaitData follows a report's receipts, and is given the orders that those have changed.
func (l *Ledger) awaitData(report *msg.Report, restarted bool, changed []*Order) {
	changed = slices.DeleteFunc(changed, func(o *Order) bool { return o.Data == nil })
	if len(changed) == 0 && !restarted {
		return
	}
	list, aboard := index(key(recorderPrefix, uint64(report.Satellite))), map[uint64]bool{}
	spokenOf := map[uint64]bool{}
	if restarted {
		for _, r := range report.Receipts {
			spokenOf[r.Order] = r.Data != nil
		}
	}
	for _, number := range list.numbers(l.store) {
		if !restarted || spokenOf[number] {
			aboard[number] = true
		} else if o := l.archive().Order(number); o.GetData().GetFate() == msg.Data_ABOARD {
			o.Data = &msg.Data{Fate: msg.Data_DOUBTED}
			l.saveData(o)
		}
	}
	for _, o := range changed {
		if aboard[o.Filed()] = true; o.Data.Fate != msg.Data_ABOARD {
			delete(aboard, o.Filed())
		}
	}
	packed := []byte{}
	for _, number := range slices.Sorted(maps.Keys(aboard)) {
		packed = binary.AppendUvarint(packed, number)
	}
	l.store.Set(list, packed)
}

// Downlinks returns the contacts in which a satellite can be expected to send data, by start. A partner's
// station that the nation can't reach is taken to work. The list holds while ContactsRevision stays the same.
func (l *Ledger) Downlinks(satellite int) []Contact {
	return slices.DeleteFunc(slices.Clone(l.Contacts(satellite)), func(c Contact) bool { return l.owns(c) && l.Lost(c.Station) || !l.Flies(satellite, c) })
}

// ExpectedDownlink returns the one of a satellite's Downlinks in which the last of a granted order's data should come down.
// Until the order has run, nobody knows what else will be on the recorder, so it may take longer.
func (o *Order) ExpectedDownlink(c *charter.Charter, downlinks []Contact, now int64) (Contact, bool) {
	alone, found := lastByteIn(c, downlinks, o.Window().End, o.Request.StorageMb)
	notBefore := max(now+1, o.Data.GetAt())
	if !found || alone.End >= notBefore {
		return alone, found
	}
	return lastByteIn(c, downlinks, notBefore-1, 0)
}

// lastByteIn returns the contact that would finish sending some megabytes, if it could begin at a time.
func lastByteIn(c *charter.Charter, contacts []Contact, from, mb int64) (Contact, bool) {
	first := sort.Search(len(contacts), func(i int) bool { return contacts[i].Start > from-escrow.HourS }) // none lasts longer
	for _, contact := range contacts[first:] {
		if seconds := contact.End - max(contact.Start, from); seconds > 0 {
			if mb -= seconds * (c.DownlinkBitS / 8) / 1e6; mb <= 0 {
				return contact, true
			}
			from = contact.End // contacts that overlap share one transmitter
		}
	}
	return Contact{}, false
}

// A DataStanding is what can be said of an order's data, in the API's words. It is zero if there is none, and will be none.
type DataStanding struct{ State, Reason string }

// DataStanding says how an order's data stands by its own record.
func (o *Order) DataStanding() DataStanding {
	switch {
	case o.Start == 0 || o.Request.StorageMb == 0:
		return DataStanding{}
	case !o.State.Ended():
		return DataStanding{State: "expected"}
	case o.Data != nil:
		return dataStandings[o.Data.Fate]
	case o.Reason == msg.Reason_NO_RECORD:
		return dataStandings[msg.Data_NO_RECORD]
	case o.State == msg.State_EXECUTED || o.Reason.MayHaveRun():
		return DataStanding{"unknown", "unreported"}
	}
	return DataStanding{}
}

var dataStandings = map[msg.Data_Fate]DataStanding{
	msg.Data_DOUBTED: {"unknown", "no_record"}, msg.Data_ABOARD: {State: "on_board"}, msg.Data_NO_RECORD: {"unknown", "no_record"},
	msg.Data_ERASED: {"lost", "erased"}, msg.Data_DOWN: {State: "down"},
}
