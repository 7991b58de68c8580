package trials

import (
	"context"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/world/charter"
)

const giver, receiver, bystander = 0, 1, 2

func plus(a client.Amounts, times int64, gift client.Gift) client.Amounts {
	return client.Amounts{Seconds: a.Seconds + times*gift.Seconds, EnergyJ: a.EnergyJ + times*gift.EnergyJ, StorageMB: a.StorageMB + times*gift.StorageMB}
}

func (tr trial) give(nation int, gift client.Gift) client.Deed {
	tr.Helper()
	deed, err := tr.desks[nation].Give(tr.ctx(), gift)
	tr.must(err)
	return deed
}

// stall leaves a nation's leader able to take things in, but not to commit them.
func (tr trial) stall(nation int) (leader int, resume func()) {
	leader = tr.leader(nation)
	one, other := tr.pause(launch.Replica(nation, (leader+1)%3)), tr.pause(launch.Replica(nation, (leader+2)%3))
	return leader, func() { one(); other() }
}

// watchTransfer fails if either end ever holds part of a gift, or both hold it. It
// asks the receiver first: once that has the gift, the giver must be without it.
func (tr trial) watchTransfer(gift client.Gift, giverHad, receiverHad client.Amounts) (stop func()) {
	ctx, cancel := context.WithCancel(tr.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for pace := time.Tick(10 * time.Millisecond); ; <-pace {
			got, _ := tr.holding(ctx, receiver, receiver, gift.Hour)
			kept, err := tr.holding(ctx, giver, giver, gift.Hour)
			if ctx.Err() != nil {
				return
			}
			credited, debited := got.Held == plus(receiverHad, 1, gift), kept.Held == plus(giverHad, -1, gift)
			if credited && !debited || !credited && got.Held != receiverHad || !debited && kept.Held != giverHad {
				tr.Errorf("the receiver holds %+v, and then the giver %+v (%v)", got.Held, kept.Held, err)
				return
			}
		}
	}()
	return func() { cancel(); <-stopped }
}

func TestATransferIsWholeAndOnceWhoeverDies(t *testing.T) {
	tr := start(t, launch.Config{Size: charter.Size{Nations: 4}})
	crash := func(tr trial, nation int) { tr.kill(launch.AllReplicas(nation))() }
	for i, c := range []struct {
		name  string
		upset func(trial, client.Gift)
	}{
		{"the giver, while it commits the debit", func(tr trial, gift client.Gift) {
			leader, resume := tr.stall(giver)
			if _, err := tr.replica(giver, leader).Give(tr.within(200*time.Millisecond), gift); err == nil {
				tr.Error("a leader with no majority made a deed")
			}
			crash(tr, giver)
			resume()
		}},
		{"the giver, after the debit, with the deed lost on the way", func(tr trial, gift client.Gift) {
			heal := tr.fault(tr.accord.Cut([]int{giver}, links.Silent))
			tr.give(giver, gift)
			crash(tr, giver)
			if deeds := tr.deeds(giver, gift.Hour); len(deeds) != 1 || !deeds[0].InTransit || len(tr.deeds(receiver, gift.Hour)) > 0 {
				tr.Errorf("the giver has %+v, and the receiver should have nothing", deeds)
			}
			heal()
		}},
		{"the giver, once only a third nation has the deed", func(tr trial, gift client.Gift) {
			heal := tr.fault(tr.accord.Cut([]int{receiver}, links.Reset))
			had := tr.held(bystander, receiver, gift.Hour)
			tr.give(giver, gift)
			tr.awaitHeld(bystander, receiver, gift.Hour, plus(had, 1, gift))
			restart := tr.kill(launch.AllReplicas(giver))
			heal()
			tr.awaitHeld(receiver, receiver, gift.Hour, plus(had, 1, gift))
			restart()
		}},
		{"the receiver, before the deed comes", func(tr trial, gift client.Gift) {
			restart := tr.kill(launch.AllReplicas(receiver))
			tr.give(giver, gift)
			restart()
		}},
		{"the receiver, while it commits the credit", func(tr trial, gift client.Gift) {
			had := tr.held(bystander, receiver, gift.Hour)
			_, resume := tr.stall(receiver)
			tr.give(giver, gift)
			tr.awaitHeld(bystander, receiver, gift.Hour, plus(had, 1, gift))
			crash(tr, receiver)
			resume()
		}},
		{"both, after the credit", func(tr trial, gift client.Gift) {
			had := tr.held(receiver, receiver, gift.Hour)
			tr.give(giver, gift)
			tr.awaitHeld(receiver, receiver, gift.Hour, plus(had, 1, gift))
			crash(tr, receiver)
			crash(tr, giver)
		}},
	} {
		tr.step(c.name, func(tr trial) {
			tr.awaitPartners()
			gift := client.Gift{ID: string(rune('a' + i)), Receiver: receiver, Hour: tr.hour(10 + 2*i), Seconds: 200, EnergyJ: 3000, StorageMB: 400}
			giverHad, receiverHad := tr.held(giver, giver, gift.Hour), tr.held(receiver, receiver, gift.Hour)
			defer tr.watchTransfer(gift, giverHad, receiverHad)()
			c.upset(tr, gift)

			tr.give(giver, gift) // as a desk would that never had its answer
			for believer := range tr.desks {
				tr.awaitHeld(believer, receiver, gift.Hour, plus(receiverHad, 1, gift))
				tr.awaitHeld(believer, giver, gift.Hour, plus(giverHad, -1, gift))
				tr.await(func(context.Context) error {
					deeds := tr.deeds(believer, gift.Hour)
					return unless(len(deeds) == 1 && !deeds[0].InTransit, nil, "nation %d knows of %+v", believer, deeds)
				})
			}
		})
	}
}
