package ledger

// A site is one set of replicas' disks, with one history. A nation that loses those can rebuild its ledger from its keepers' log,
// and go on as a new site under the same mandate. Every head of the copy names its signer's ballot, by which the sites tell each other apart.

import (
	"crypto/ed25519"
	"fmt"

	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// Ballot returns the one with which this ledger signs the heads of its copy.
func (a Archive) Ballot() chain.Ballot {
	life := loadLife(a.Reader)
	return chain.Ballot{Life: life.Mandate, Site: life.Site}
}

// LacksChanges reports whether a head of the nation's copy covers entries that this ledger lacks, or has a higher ballot.
// A new life or site sends the history that it shares with an old site again, so a head's position alone would not stop the old one.
// What a former site sent beyond that history was never confirmed, or this site could not have begun.
func (a Archive) LacksChanges(c *charter.Charter, nation int, head *msg.Signed, voice []ed25519.PublicKey) bool {
	log, life := ChangeLog(nation), loadLife(a.Reader)
	own, claimed := chain.Ballot{Life: life.Mandate, Site: life.Site}, chain.BallotOf(head)
	if claimed.Life == own.Life && claimed.Site < own.Site {
		return false
	}
	lacks := func(voice []ed25519.PublicKey) bool {
		return log.Lost(a.Reader, c, head, voice...) || own.Below(claimed) && log.Endorsed(c, head, voice...)
	}
	return lacks(voice) || life.FormerVoice != nil && claimed.Life <= own.Life && lacks(life.FormerVoice.voice())
}

const haltOfReplaced = "the nation has been recovered from its keepers since these disks were current"

// replaced reports whether a recovery has taken a ledger's place, and nobody has asked for a new life since.
// Such a ledger tells of no order, so that desks turn to the replicas that know.
func replaced(totals *Totals, life *LifeState) bool {
	return totals.GetHalted() == haltOfReplaced && life.Asked == 0
}

// CheckNotReplaced fails with ErrHalted for such a ledger.
func (a Archive) CheckNotReplaced() error {
	if replaced(ReadTotals(a.Reader), loadLife(a.Reader)) {
		return fmt.Errorf("%w: %s", ErrHalted, haltOfReplaced)
	}
	return nil
}

// A site's number counts recoveries in its high bits. The low ones are random, so that one of two recoveries at once is the higher.
const siteNoiseBits = 32

// SiteAfter returns a number that is higher than another site's.
func SiteAfter(site uint64, noise uint32) uint64 {
	return (site>>siteNoiseBits+1)<<siteNoiseBits | uint64(noise)
}

// RecoveriesBetween counts those that lead from one site to a later one.
func RecoveriesBetween(site, later uint64) uint64 { return later>>siteNoiseBits - site>>siteNoiseBits }

// NewSite returns the entry with which a ledger that has been rebuilt goes on, once a quorum of its keepers has been claimed.
func NewSite(site uint64) *Command {
	return &Command{Does: &Command_Recover{Recover: &Recover{Step: &Recover_Site{Site: site}}}}
}

func beginSite(l *Ledger, site uint64) error {
	if l.halted() {
		return ErrHalted
	}
	clock := l.totals.clock()
	clock.LostEras += RecoveriesBetween(l.life.Site, site) // so that stations prefer its segments to any earlier site's
	l.totals.setClock(clock)
	l.life.Site = site
	l.life.save(l.store)
	l.copier.keepers.Recovered(l.store)
	l.note("", "recovery", "the ledger was rebuilt from its keepers' log, and any earlier replicas confirm nothing more")
	return nil
}
