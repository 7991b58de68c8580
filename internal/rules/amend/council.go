package amend

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	// MaxSigned bounds the open amendments that one nation has signed. Beyond that, its signature on the one that
	// lapses first is dropped. So neither a flood nor any number of failed amendments can keep out a new one.
	MaxSigned = 32
	// LifeS is how long an amendment waits for its signatures.
	LifeS = 30 * dayS

	dayS = 24 * 3600
)

// A Council is what one nation knows of the amendments that have not carried, under one edition.
type Council struct {
	charter *charter.Charter
	open    map[msg.Digest]*Proposal

	// Each nation's assents of the highest ballot, for the next edition.
	prepares, commits []assent
	// prepared is a quorum's PREPAREs, of the highest ballot in which one is known.
	prepared   *msg.Ruling
	preparedIn uint32
	pledged    []*msg.Ruling // by giver: its gift that may be the next edition, or nil
}

type assent struct {
	*msg.Assent // nil for none
	signed      *msg.Signed
}

// A Proposal is an open amendment. It never changes.
type Proposal struct {
	ID         msg.Digest
	Amendment  *msg.Amendment
	Signatures []*msg.Signed // by nation; nil for one that has not signed
	// Conflict says why it can't carry, if a ruling has come in its way.
	Conflict error
}

// Signers returns the nations that have signed.
func (p *Proposal) Signers() (nations []int) {
	for nation, signed := range p.Signatures {
		if signed != nil {
			nations = append(nations, nation)
		}
	}
	return nations
}

// NewCouncil returns a council that goes on from saved Minutes, if any. Under a later edition, it leaves out what no
// longer counts: the ballots and pledges, the amendments that have carried, and whatever a replaced key has signed.
func NewCouncil(c *charter.Charter, saved *msg.Minutes) *Council {
	council := &Council{charter: c, open: map[msg.Digest]*Proposal{}, prepares: make([]assent, len(c.Nations)), commits: make([]assent, len(c.Nations))}
	council.pledged = make([]*msg.Ruling, len(c.Nations))
	council.take(saved, func(*msg.Assent) bool { return true }, func(p *Proposal) bool { return !carried(c, p.ID) })
	return council
}

// Clone returns a copy that can take in news by itself.
func (c *Council) Clone() *Council {
	clone := *c
	clone.open, clone.prepares, clone.commits = maps.Clone(c.open), slices.Clone(c.prepares), slices.Clone(c.commits)
	clone.pledged = slices.Clone(c.pledged)
	return &clone
}

// Proposals returns the open amendments, those that lapse first at the front.
func (c *Council) Proposals() []*Proposal {
	return slices.SortedFunc(maps.Values(c.open), func(a, b *Proposal) int {
		return cmp.Or(cmp.Compare(a.Amendment.Lapses, b.Amendment.Lapses), a.ID.Compare(b.ID))
	})
}

// Proposal returns an open amendment, or nil.
func (c *Council) Proposal(id msg.Digest) *Proposal { return c.open[id] }

// Minutes returns all that the council knows. If its texts take more than maxBytes, it leaves out
// those that self has not signed, and that have the fewest signatures.
func (c *Council) Minutes(self, maxBytes int) *msg.Minutes {
	m, proposals := &msg.Minutes{Prepared: c.prepared}, c.Proposals()
	for _, gift := range c.pledged {
		if gift != nil {
			m.Pledged = append(m.Pledged, gift)
		}
	}
	weight := func(p *Proposal) int {
		if p.Signatures[self] != nil {
			return charter.MaxNations
		}
		return len(p.Signers())
	}
	slices.SortStableFunc(proposals, func(a, b *Proposal) int { return cmp.Compare(weight(b), weight(a)) })
	for _, p := range proposals {
		if maxBytes -= p.Amendment.SizeVT() + assentBytes*len(p.Signers()); maxBytes < 0 {
			break
		}
		m.Amendments = append(m.Amendments, p.Amendment)
		for _, nation := range p.Signers() {
			m.Assents = append(m.Assents, p.Signatures[nation])
		}
	}
	for _, a := range slices.Concat(c.prepares, c.commits) {
		if a.Assent != nil {
			m.Assents = append(m.Assents, a.signed)
		}
	}
	return m
}

// Take takes in the assents of the nations for which from is true, and a quorum's PREPAREs. It returns the part that
// was new, or nil. A bad signature is ignored without blame, since an honest partner with another edition can send
// one.
func (c *Council) Take(m *msg.Minutes, now int64, from func(nation int) bool) (news *msg.Minutes) {
	return c.take(m, func(a *msg.Assent) bool { return from(int(a.Nation)) }, func(p *Proposal) bool { return p.Conflict == nil && Timely(p.Amendment, now) })
}

// Timely reports whether an amendment has not lapsed yet, and will lapse within LifeS. It allows a day for clocks
// that differ.
func Timely(a *msg.Amendment, now int64) bool {
	return now < a.GetLapses() && a.GetLapses() <= now+LifeS+dayS
}

func (c *Council) take(m *msg.Minutes, wanted func(*msg.Assent) bool, admits func(*Proposal) bool) *msg.Minutes {
	news, texts, most := new(msg.Minutes), map[msg.Digest]*msg.Amendment{}, (MaxSigned+2)*len(c.charter.Nations)
	for _, text := range m.GetAmendments()[:min(len(m.GetAmendments()), most)] {
		texts[ID(text)] = text
	}
	if c.takePrepared(m.GetPrepared()) {
		news.Prepared = c.prepared
	}
	news.Pledged = c.takePledged(m.GetPledged(), wanted)
	signatures := make([]int, len(c.charter.Nations))
	for _, signed := range m.GetAssents()[:min(len(m.GetAssents()), most)] {
		a := new(msg.Assent)
		if signed.WireBytes() > assentBytes || msg.Decode(signed.GetBody(), a) != nil || !wellFormed(c.charter, a) || !wanted(a) || !c.lacks(a) {
			continue
		}
		if _, err := openAssent(c.charter, signed); err != nil {
			continue
		}
		id := msg.Digest(a.Amendment)
		if a.Step != msg.Assent_SIGN {
			c.ballots(a.Step)[a.Nation] = assent{a, signed.Bare()}
		} else if signatures[a.Nation]++; signatures[a.Nation] > MaxSigned {
			continue // no honest council holds more, and each may have a text to check
		} else if isNew := c.open[id] == nil; !c.sign(int(a.Nation), signed, id, texts[id], admits) {
			continue
		} else if isNew {
			news.Amendments = append(news.Amendments, texts[id])
		}
		news.Assents = append(news.Assents, signed.Bare())
	}
	if news.Prepared == nil && len(news.Assents)+len(news.Pledged) == 0 {
		return nil
	}
	c.takePrepared(c.quorumOf(c.prepares))
	return news
}

// lacks reports whether an assent would be news. Of two for one ballot, the first is kept.
func (c *Council) lacks(a *msg.Assent) bool {
	if a.Step == msg.Assent_SIGN {
		p := c.open[msg.Digest(a.Amendment)]
		return a.Edition == 0 && a.Ballot == 0 && (p == nil || p.Signatures[a.Nation] == nil)
	}
	return a.Step != msg.Assent_PLEDGE && int(a.Edition) == c.charter.Edition()+1 && a.Ballot > c.ballots(a.Step)[a.Nation].GetBallot()
}

// sign adds a nation's signature, and reports whether it is kept.
func (c *Council) sign(nation int, signed *msg.Signed, id msg.Digest, text *msg.Amendment, admits func(*Proposal) bool) bool {
	if c.open[id] == nil {
		if text == nil {
			return false
		}
		p := &Proposal{ID: id, Amendment: text, Signatures: make([]*msg.Signed, len(c.charter.Nations)), Conflict: Check(c.charter, text)}
		if !admits(p) {
			return false
		}
		c.open[id] = p
	}
	c.setSignature(id, nation, signed.Bare())
	own := slices.DeleteFunc(c.Proposals(), func(p *Proposal) bool { return p.Signatures[nation] == nil })
	if len(own) > MaxSigned {
		c.setSignature(own[0].ID, nation, nil)
		return own[0].ID != id
	}
	return true
}

func (c *Council) setSignature(id msg.Digest, nation int, signed *msg.Signed) {
	p := *c.open[id]
	p.Signatures = slices.Clone(p.Signatures)
	p.Signatures[nation], c.open[id] = signed, &p
	if len(p.Signers()) == 0 {
		delete(c.open, id)
	}
}

// Lapse drops the amendments whose time is over, and reports whether there were any. A pledged gift
// stays, so that operators can see what binds its giver.
func (c *Council) Lapse(now int64) bool {
	had := len(c.open)
	maps.DeleteFunc(c.open, func(id msg.Digest, p *Proposal) bool { return p.Amendment.Lapses <= now && !c.IsPledged(id) })
	return len(c.open) < had
}

func sameText(a, b *msg.Assent) bool { return bytes.Equal(a.GetAmendment(), b.GetAmendment()) }

// RateLimit removes from some minutes the signatures that allow refuses, and the texts that then have none. Partners
// will offer them again. It is needed because a liar can show each partner different texts, and each text costs a
// check.
func RateLimit(news *msg.Minutes, allow func(nation int) bool) {
	signed := map[msg.Digest]bool{}
	news.Assents = slices.DeleteFunc(news.Assents, func(s *msg.Signed) bool {
		a := new(msg.Assent)
		if _ = a.UnmarshalVT(s.Body); a.Step != msg.Assent_SIGN { // Take has checked it
			return false
		}
		allowed := allow(int(a.Nation))
		signed[msg.Digest(a.Amendment)] = signed[msg.Digest(a.Amendment)] || allowed
		return !allowed
	})
	news.Amendments = slices.DeleteFunc(news.Amendments, func(a *msg.Amendment) bool { return !signed[ID(a)] })
}
