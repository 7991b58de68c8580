package trials

import (
	"context"
	"path/filepath"
	"testing"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// replaceKey has nations 0 and 1 give nation 2 a new key.
func (tr trial) replaceKey() { tr.carryKey(tr.proposeKey()) }

func (tr trial) proposeKey() client.Motion {
	public, private := charter.NewKey()
	tr.must(charter.SaveKey(filepath.Join(tr.accord.MandateKeysDir(2), "next.key"), private))
	motion, err := tr.desks[0].Propose(tr.ctx(), client.Proposal{Kind: client.Grant, Nation: 2, Key: public})
	tr.must(err)
	return motion
}

func (tr trial) carryKey(motion client.Motion) {
	tr.second(1, motion)
	for nation := range 2 {
		tr.awaitMandate(nation)
	}
}

func (tr trial) awaitMandate(believer int) {
	tr.await(func(ctx context.Context) error {
		mandates, err := tr.desks[believer].Mandates(ctx)
		return unless(len(mandates) == 3 && mandates[2].Mandate == 2, err, "nation %d has the mandates %+v", believer, mandates)
	})
}

func TestANewKeyEndsWhatAThiefOfTheCharterKeyBegan(t *testing.T) {
	long(t)
	const victim, falseOrder = 2, 1000
	tr := start(t, launch.Config{Speed: passSpeed})
	tr.awaitPartners()
	far := tr.hour(60)
	had := tr.held(0, 0, far)
	before := tr.granted(victim, during("before", tr.hour(20), 1))
	grant := tr.proposeKey() // while the true replicas can still say that they hold it

	thief := tr.impersonate(victim, false)
	for range 100 {
		thief.publish(msg.Encode(new(msg.Notice)))
	}
	thief.change(func() {
		claim := &msg.Claim{Order: falseOrder, Start: far.Unix(), DurationS: 1, State: msg.State_ACCEPTED}
		chain.Log{Nation: victim, Kind: msg.Log_CLAIMS}.AppendClaims(thief.logs, []*msg.Claim{claim})
	})
	tr.awaitClaim(0, victim, falseOrder, client.Accepted)
	tr.awaitStatus(0, "the thief's notices", func(s client.Status) bool { return s.Partners[1].Feeds.Authority > 100 })
	tr.carryKey(grant)
	tr.awaitStatus(0, "that the thief isn't heard", func(s client.Status) bool { return s.Partners[1].Link == "none" })

	thief.leave()
	tr.awaitMandate(victim)
	tr.awaitStatus(victim, "the partners' proof of a fork", func(s client.Status) bool { return s.Ready && s.Halted != "" })
	tr.newLife(victim, 0, 1)
	tr.awaitAware(victim)
	gift := client.Gift{ID: "afresh", Receiver: 0, Hour: far, EnergyJ: 100}
	tr.give(victim, gift)
	tr.awaitHeld(0, 0, far, plus(had, 1, gift))
	tr.awaitClaim(0, victim, before.Serial, client.Expired)
	for replica := range 3 {
		tr.await(func(ctx context.Context) error {
			_, err := tr.replica(0, replica).Claim(ctx, victim, falseOrder)
			return unless(client.CodeOf(err) == client.CodeNotFound, nil, "replica %d says of the thief's order: %v", replica, err)
		})
	}

	motion, err := tr.desks[0].Propose(tr.ctx(), client.Proposal{Kind: client.Revoke, Nation: 1})
	tr.must(err)
	tr.second(victim, motion)
}

func TestANationIsAWitnessUnderItsNewKey(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{})
	tr.awaitPartners()
	tr.carryKey(tr.proposeKey())
	tr.awaitMandate(2)
	far := tr.hour(60)
	had, gift := tr.held(1, 1, far), client.Gift{ID: "witnessed", Receiver: 1, Hour: far, EnergyJ: 10}
	tr.give(0, gift)
	tr.awaitHeld(1, 1, far, plus(had, 1, gift))
}
