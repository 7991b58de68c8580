package recovery

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"

	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/keeperset"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const otherwise = "if that can't be mended, the nation needs a new life (see `boreal recover --help`)"

// A refusal is a failure that no other base would mend.
type refusal struct{ error }

// A standing is how a rebuilt ledger stands with its keepers.
type standing struct {
	answers []answer
	lack    error // why it may not have all that was confirmed, or nil

	charter       *charter.Charter
	quorum        keeperset.Quorum
	ballot        chain.Ballot
	highestSite   uint64              // of its own and those that the stations show
	voice, voices []ed25519.PublicKey // of which one must endorse a claim, and all that the nation has had
	term          uint64
	now           int64
}

// judge fails if the ledger may not go on alone, whatever it covers.
func (a *attempt) judge(l *ledger.Ledger, r store.Reader, answers []answer, claimed map[int32]bool) (standing, error) {
	nation, voices := a.Endpoint.Self().Nation, l.Mandates().Voices()
	log, set := ledger.ChangeLog(nation), l.Keepers().Set
	s := standing{
		answers: answers, charter: l.Charter(), quorum: set.Quorum(l.Charter(), nation), ballot: ledger.Archive{Reader: r}.Ballot(),
		voice: voices.Of(nation), voices: voices.Ever(nation), term: ledger.ReadTotals(r).Term, now: l.Now(),
	}
	covers := func(head *msg.Signed) bool {
		shown := chain.BallotOf(head)
		return head == nil || (shown.Below(s.ballot) || shown == s.ballot && !log.Lost(r, a.Charter, head)) && a.openedWithKeyOf(head)
	}
	s.highestSite = s.ballot.Site
	sure, likely, why := map[int32]bool{}, map[int32]bool{}, map[int32]string{}
	for _, from := range answers {
		for _, head := range from.Heads() {
			if shown := chain.BallotOf(head); shown.Life == s.ballot.Life && log.Endorsed(a.Charter, head, s.voice...) {
				s.highestSite = max(s.highestSite, shown.Site)
			}
		}
		switch {
		case !from.Streams:
			why[from.station] = "runs an earlier release"
		case claimed != nil && !(claimed[from.station] && bytes.Equal(from.Claim.GetSignature(), a.claim.Signature)):
			why[from.station] = "did not keep the claim, perhaps for another recovery's"
		case !from.Whole() && !from.Torn || from.Blank():
			why[from.station] = "has lost its disk, and not been refilled"
		case !covers(from.BeyondDamage) || !covers(from.Head) && (from.Logged == nil || !covers(from.Logged)):
			why[from.station] = "has changes that no keeper's log leads to"
		case from.Torn || !covers(from.Head):
			likely[from.station], why[from.station] = true, "lost power in its last write, and so counts only if every keeper does"
		default:
			likely[from.station], sure[from.station] = true, true
		}
	}
	// A write that was cut short was never answered, but looks like one that was answered and then damaged. That would have to befall most keepers.
	if !s.quorum.MetBy(func(station int32) bool { return sure[station] }) &&
		(len(s.quorum.Groups) == 0 || slices.ContainsFunc(s.quorum.Keepers(), func(station int32) bool { return !likely[station] })) {
		s.lack = tooFew(s.quorum.Keepers(), sure, why)
	}
	if why := l.Halted(); why != "" && s.lack == nil {
		return s, refusal{fmt.Errorf("the ledger that the keepers hold has halted, since %s: %s", why, otherwise)}
	}
	if err := set.MayRecover(l.Charter(), nation); err != nil && (s.lack == nil || len(s.quorum.Groups) == 0) {
		return s, refusal{fmt.Errorf("%w: the nation needs a new life (see `boreal recover --help`)", err)}
	}
	return s, nil
}

// openedWithKeyOf keeps out a ledger that the thief of an earlier key has made up. A head from a new life needs one that is all under the head's newest key.
func (a *attempt) openedWithKeyOf(signed *msg.Signed) bool {
	head := new(msg.Head)
	if head.UnmarshalVT(signed.Body) != nil || head.Life == 0 || len(head.Endorsements) == 0 {
		return true
	}
	return a.rebuilt.AllUnder(head.Endorsements[0].Key)
}

func tooFew(keepers []int32, sure map[int32]bool, why map[int32]string) error {
	var reasons []string
	for _, station := range keepers {
		if reason, answered := why[station]; answered {
			reasons = append(reasons, fmt.Sprintf("station %d %s", station, reason))
		} else if !sure[station] {
			reasons = append(reasons, fmt.Sprintf("station %d did not answer", station))
		}
	}
	return fmt.Errorf("too few of the keepers %v show that the rebuilt ledger has all that was confirmed (%s): %s", keepers, strings.Join(reasons, "; "), otherwise)
}
