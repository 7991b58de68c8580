package trials

import (
	"context"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/host/hosttest"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// countersign brings a plea for one deed to a witness's replica, as a replica of some nation that has the giver's charter key.
func (tr trial) countersign(caller, witness, replica int, d *msg.Deed) (signature []byte, err error) {
	conn, err := tr.endpoint(caller, 0).Dial(launch.Replica(witness, replica).Identity())
	tr.must(err)
	defer conn.Close()
	plea := &msg.Plea{Giver: d.Id.Giver, Mandate: escrow.FirstMandate, Deeds: [][]byte{msg.Encode(d)}}
	signed := msg.Accord(tr.accord.Charter.Fingerprint()).Sign(tr.key("nation-%d", d.Id.Giver), plea)
	answer, err := wire.NewPartnerClient(conn).Countersign(tr.ctx(), signed, grpc.WaitForReady(true))
	if err != nil {
		return nil, err
	}
	return answer.Signatures[0], nil
}

// awaitAnswer is countersign for the giver, until the replica has answered.
func (tr trial) awaitAnswer(witness, replica int, d *msg.Deed) (signature []byte) {
	tr.Helper()
	tr.await(func(context.Context) (err error) {
		signature, err = tr.countersign(int(d.Id.Giver), witness, replica, d)
		return err
	})
	return signature
}

// plead signs a deed, and has its giver's real witnesses countersign it.
func (tr trial) plead(d *msg.Deed) *msg.Signed {
	tr.Helper()
	c, giver, byNation := tr.accord.Charter, int(d.Id.Giver), map[int][]byte{}
	for _, witness := range c.Witnesses(giver) {
		byNation[witness] = tr.awaitAnswer(witness, 0, d)
	}
	signed, enough := msg.Accord(c.Fingerprint()).Sign(tr.key("nation-%d", giver), d), false
	if signed.Countersignatures, enough = escrow.Countersignatures(c, giver, byNation); !enough {
		tr.Fatalf("deed %v gets no quorum", d.Id)
	}
	return signed
}

func TestNoReplicaOfAWitnessSignsARivalWhoeverDies(t *testing.T) {
	const witness = 1
	tr := start(t, launch.Config{Size: charter.Size{Nations: 2}})
	hour := tr.hour(10)
	first, rival := deed(0, 1, witness, hour, 1), deed(0, 1, witness, hour, 2)
	if _, err := tr.countersign(witness, witness, 1, rival); status.Code(err) != codes.PermissionDenied {
		t.Errorf("a plea that another nation brings: %v", err)
	}
	if len(tr.awaitAnswer(witness, 0, first)) == 0 {
		t.Fatal("it refuses the first deed")
	}
	tr.kill(launch.AllReplicas(witness))()
	for replica := range 3 {
		if len(tr.awaitAnswer(witness, replica, rival)) > 0 || len(tr.awaitAnswer(witness, replica, first)) == 0 {
			t.Errorf("after a crash, replica %d signs the rival, or not the first deed again", replica)
		}
	}
}

func TestAmongThreeNationsOneThatIsAwayStopsTransfersButCostsNoQuota(t *testing.T) {
	tr := start(t, launch.Config{Size: charter.Size{Replicas: 1}})
	tr.awaitPartners()
	hour := tr.hour(10)
	had := tr.held(receiver, receiver, hour)
	heal := tr.fault(tr.accord.Cut([]int{bystander}, links.Reset))
	tr.awaitStatus(giver, "too few witnesses", func(s client.Status) bool { return s.TooFewWitnesses })

	tr.denied(receiver, during("short", hour, tr.shareJ()*3/2), client.Refused, "partner_unreachable")
	if deeds := tr.deeds(giver, hour); len(deeds) > 0 {
		t.Errorf("the lender has debited %+v", deeds)
	}
	tr.granted(receiver, during("own", hour, tr.shareJ()))
	gift := client.Gift{ID: "gift", Receiver: receiver, Hour: hour, EnergyJ: 1000}
	if deed := tr.give(giver, gift); !deed.Pending || !deed.InTransit {
		t.Errorf("the gift is %+v", deed)
	}
	tr.awaitStatus(giver, "the pending deed", func(s client.Status) bool { return s.PendingDeeds == 1 })
	tr.kill(launch.AllReplicas(giver))()
	if held := tr.held(receiver, receiver, hour); held != had {
		t.Errorf("with one countersignature of two, the receiver holds %+v", held)
	}
	heal()
	tr.awaitHeld(receiver, receiver, hour, plus(had, 1, gift))
}

func TestAmongFourNationsATransferNeedsNoLinkBetweenItsEnds(t *testing.T) {
	tr := start(t, launch.Config{Size: charter.Size{Nations: 4, Replicas: 1}})
	tr.awaitPartners()
	tr.fault(tr.accord.CutLink(giver, receiver, false, links.Silent))
	gift := client.Gift{ID: "relayed", Receiver: receiver, Hour: tr.hour(10), EnergyJ: 7}
	watch, had := hosttest.Start(), tr.held(receiver, receiver, gift.Hour)
	tr.give(giver, gift)
	tr.awaitHeld(receiver, receiver, gift.Hour, plus(had, 1, gift))
	if watch.Over(t, 10*time.Second) {
		t.Errorf("it took %v", watch.Elapsed())
	}
}

// A thief has taken the place of the giver's first deed in the witness's record.
func TestADeedThatIsRefusedForGoodStopsNoLoanOnAnotherSatellite(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Size: charter.Size{Nations: 2, Replicas: 1, Satellites: 2}})
	tr.awaitPartners()
	hour := tr.hour(10)
	thiefs := deed(giver, 1, receiver, hour, 99)
	thiefs.Satellite = 1
	tr.plead(thiefs)
	tr.give(giver, client.Gift{ID: "refused", Receiver: receiver, Satellite: 1, Hour: hour, EnergyJ: 1})
	tr.granted(receiver, during("borrows", hour, tr.shareJ()*6/5))
	tr.awaitStatus(giver, "the one pending deed", func(s client.Status) bool { return s.PendingDeeds == 1 })
}

// The witness can commit nothing, so each plea is under way when a leader dies.
func TestADeedIsPublishedThoughALeaderDiesInTheMiddleOfItsPlea(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Size: charter.Size{Nations: 2}})
	for i, dies := range []int{giver, receiver} {
		tr.awaitPartners()
		gift := client.Gift{ID: fmt.Sprint("gift-", i), Receiver: receiver, Hour: tr.hour(10 + 2*i), EnergyJ: 1000}
		had, leaders := tr.held(receiver, receiver, gift.Hour), []int{tr.leader(giver), 0}
		var resume func()
		leaders[receiver], resume = tr.stall(receiver)
		tr.give(giver, gift)
		restart := tr.kill(launch.Replica(dies, leaders[dies]))
		resume()
		tr.awaitHeld(receiver, receiver, gift.Hour, plus(had, 1, gift))
		restart()
	}
}
