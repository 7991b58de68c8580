package trials

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/world/charter"
)

// A leader loses its majority while it is lending, and is then elected again. It must take up
// all its duties: here, signing deeds and sending orders up.
func TestALeaderThatIsElectedAgainTakesUpItsDuties(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: passSpeed})
	tr.awaitPartners()
	for round := range 6 {
		first, desk := tr.hour(40), tr.replica(giver, tr.leader(giver))
		lending, stop := context.WithCancel(t.Context())
		var lenders sync.WaitGroup
		for lender := range 8 {
			lenders.Go(func() {
				for i := 0; i < 60 && lending.Err() == nil; i++ {
					id, hour := fmt.Sprint(round, "-", lender, "-", i), first.Add(time.Duration(i%20)*time.Hour)
					_, _ = desk.Give(lending, client.Gift{ID: id, Receiver: receiver, Hour: hour, EnergyJ: 1})
				}
			})
		}
		time.Sleep(40 * time.Millisecond)
		_, resume := tr.stall(giver)
		time.Sleep(2 * time.Second) // the leader steps down
		stop()
		lenders.Wait()
		resume()

		gift := client.Gift{ID: fmt.Sprint("after-", round), Receiver: receiver, Hour: tr.hour(70), StorageMB: 7}
		had := tr.held(receiver, receiver, gift.Hour)
		tr.give(giver, gift)
		tr.awaitHeld(receiver, receiver, gift.Hour, plus(had, 1, gift))
	}
	tr.granted(giver, during("after", tr.hour(3), 1))
	tr.awaitOrder(giver, "after", client.Executed, "")
}

// startAstray starts an Accord in which replica 0 of nation 0 can be led astray: it is then restarted with
// a charter in which some addresses lead nowhere. The lab itself cuts links only between nations.
func startAstray(t *testing.T, config launch.Config) (tr trial, leadAstray func(spoil func(*charter.Charter))) {
	tr, astray := startWithOddReplica(t, config, "--charter")
	return tr, func(spoil func(*charter.Charter)) {
		c, err := charter.Load(tr.accord.CharterPath())
		tr.must(err)
		spoil(c)
		tr.must(c.Save(astray))
		tr.restartOddReplicaAsLeader()
	}
}

// startWithOddReplica starts an Accord in which replica 0 of nation 0 takes another path for a flag, once that path exists.
// So do its siblings, whose paths end in their own numbers.
func startWithOddReplica(t *testing.T, config launch.Config, flag string) (tr trial, path string) {
	dir := t.TempDir()
	wrapper, path := filepath.Join(dir, "boreal"), filepath.Join(dir, "odd")
	script := fmt.Sprintf("#!/bin/sh\nif [ \"$1-$3\" = node-0 ] && [ -e %[1]q$5 ]; then exec %[2]q \"$@\" %[3]s %[1]q$5; fi\nexec %[2]q \"$@\"\n",
		path, launchtest.Binary(t), flag)
	// A child that another test forks meanwhile would hold the file open for writing, and so keep it from running.
	write := exec.Command("sh", "-c", `cat >"$0" && chmod 700 "$0"`, wrapper)
	write.Stdin = strings.NewReader(script)
	if err := write.Run(); err != nil {
		t.Fatal(err)
	}
	config.Binary = wrapper
	return start(t, config), path + "0"
}

func (tr trial) restartOddReplicaAsLeader() {
	tr.kill(launch.Replica(0, 0))()
	// A leader that is killed is followed by the first replica that has all of the log.
	for leader := -1; leader != 0; {
		tr.awaitStatus(0, "that it is ready", func(s client.Status) bool { return s.Ready })
		if leader = tr.leader(0); leader != 0 {
			restart := tr.kill(launch.Replica(0, leader))
			leader = tr.leader(0)
			restart()
		}
	}
}

// The other two replicas reach everything, so the nation must go on granting orders and running them.
func TestALeaderThatReachesNoStationSendsThroughItsSiblings(t *testing.T) {
	long(t)
	tr, leadAstray := startAstray(t, launch.Config{Speed: passSpeed, Size: charter.Size{Nations: 1, Stations: 3}})
	tr.granted(0, during("before", tr.hour(8), 1))
	leadAstray(func(c *charter.Charter) {
		for station := range c.Stations {
			c.Stations[station].Address = fmt.Sprint("127.0.0.1:", 1+station)
		}
	})
	tr.awaitOrder(0, "before", client.Executed, "")
	tr.granted(0, during("after", tr.hour(8), 1))
}

// Only the leader takes in partners' deeds and votes.
func TestALeaderThatReachesNoPartnerHearsAndBorrowsThroughItsSiblings(t *testing.T) {
	tr, leadAstray := startAstray(t, launch.Config{Size: charter.Size{Nations: 2}})
	leadAstray(func(c *charter.Charter) {
		for replica := range c.Nations[1].Replicas {
			c.Nations[1].Replicas[replica].Address = fmt.Sprint("127.0.0.1:", 1+replica)
		}
	})
	gift := client.Gift{ID: "heard", Receiver: 0, Hour: tr.hour(20), EnergyJ: 7}
	had := tr.held(0, 0, gift.Hour)
	tr.give(1, gift)
	tr.awaitHeld(0, 0, gift.Hour, plus(had, 1, gift))

	// It must not take its own lost link for its nation's.
	request := during("borrowed", tr.hour(10), tr.shareJ()*3/2)
	for _, replica := range []int{1, 2} {
		tr.await(func(ctx context.Context) error {
			status, err := tr.replica(0, replica).Status(ctx)
			return unless(err == nil && status.Partners[0].Link == "direct" && status.Partners[0].AgeMs >= 0, err, "replica %d does not hear the lender", replica)
		})
	}
	tr.grantedAt(0, request)
}

// Its siblings hear the partner, so the nation is connected.
func TestAReplicaThatReachesNoPartnerGetsTheirOrdersFromItsSiblings(t *testing.T) {
	long(t)
	tr, leadAstray := startAstray(t, launch.Config{Size: charter.Size{Nations: 2}})
	leadAstray(func(c *charter.Charter) {
		for replica := range c.Nations[1].Replicas {
			c.Nations[1].Replicas[replica].Address = fmt.Sprint("127.0.0.1:", 1+replica)
		}
	})
	astray := tr.replica(0, 0)
	tr.await(func(ctx context.Context) error { _, err := astray.Claims(ctx, client.ClaimFilter{}); return err }) // its mirror is filled
	order := tr.granted(1, during("later", tr.hour(20), 1))
	launchtest.Await(tr, 10*time.Second, func(ctx context.Context) error {
		_, err := astray.Claim(ctx, 1, order.Serial)
		return unless(err == nil, nil, "the replica that is astray does not show the order: %v", err)
	})
}

// No sibling is better placed, neither during the cut nor as it heals.
func TestANationThatIsCutOffAsAWholeKeepsItsLeader(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{ElectionTimeout: 3 * time.Second}) // so that a busy machine causes no election
	for _, how := range []links.Break{links.Silent, links.Reset} {
		tr.awaitPartners()
		heal := tr.fault(tr.accord.Cut([]int{0}, how))
		tr.awaitStatus(0, "that it has been cut off for several probes", func(s client.Status) bool { return s.Partners[0].AgeMs > 8000 })
		heal()
	}
	tr.awaitPartners()
	for replica := range 3 {
		log, err := os.ReadFile(tr.process(launch.Replica(0, replica).Identity()).Log)
		tr.must(unless(!strings.Contains(string(log), "makes way"), err, "replica %d made way:\n%s", replica, log))
	}
}

// A new machine has not been given the key of the nation's mandate, which both of its siblings have.
func TestALeaderThatLacksTheKeyMakesWay(t *testing.T) {
	tr, noKeys := startWithOddReplica(t, launch.Config{Size: charter.Size{Nations: 2}}, "--mandate-keys")
	public, private := charter.NewKey()
	tr.must(charter.SaveKey(filepath.Join(tr.accord.MandateKeysDir(0), "next.key"), private))
	motion, err := tr.desks[0].Propose(tr.ctx(), client.Proposal{Kind: client.Grant, Nation: 0, Key: public})
	tr.must(err)
	tr.second(1, motion)
	tr.await(func(ctx context.Context) error {
		mandates, err := tr.desks[0].Mandates(ctx)
		return unless(err == nil && mandates[0].Mandate == 2, err, "the mandates are %v", mandates)
	})
	tr.granted(0, during("before", tr.hour(8), 1))

	tr.must(os.Mkdir(noKeys, 0o700))
	tr.restartOddReplicaAsLeader()
	orders := 0
	tr.await(func(context.Context) error {
		orders++
		tr.granted(0, during(fmt.Sprint("after-", orders), tr.hour(9+orders/20), 1))
		return unless(tr.leader(0) != 0, nil, "the replica without the key leads")
	})
}
