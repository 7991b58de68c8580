package trials

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/rules/onboard"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// In these trials nation 0 loses its disks, and its three partners vote.

func (tr trial) backUp() string {
	backup, err := os.Create(filepath.Join(tr.TempDir(), "backup"))
	tr.must(err)
	_, err = tr.desks[0].Backup(tr.ctx(), backup)
	tr.must(errors.Join(err, backup.Close()))
	return backup.Name()
}

func (tr trial) awaitLife(state string) (life client.Life) {
	tr.Helper()
	tr.awaitStatus(0, "a life that is "+state, func(s client.Status) bool {
		if s.Life != nil {
			life = *s.Life
		}
		return s.Ready && life.State == state
	})
	return life
}

func (tr trial) grantNewLife(key []byte) {
	tr.Helper()
	tr.carry(client.Change{ReplaceKey: &client.NewKey{Nation: 0, Key: key, NewLife: true}}, 1, 2, 3)
}

// borrows tries an order until nation 0 grants it, which must be on a loan and within a minute.
func (tr trial) borrows(desk *client.Client, request client.Request) (order client.Order) {
	tr.Helper()
	id, tries, began := request.ID, 0, time.Now()
	launchtest.Await(tr, time.Minute, func(ctx context.Context) (err error) {
		tries++
		request.ID = fmt.Sprint(id, "-", tries)
		order, err = desk.Submit(ctx, request)
		return unless(order.Window != nil, err, "it is %s %s: %s", order.State, order.Reason, order.Advice)
	})
	if tr.Logf("granted after %v", time.Since(began).Round(time.Millisecond)); !order.Borrowed {
		tr.Errorf("it needed no loan: %+v", order)
	}
	return order
}

func (tr trial) noIncidents() {
	tr.Helper()
	for nation := range tr.desks {
		tr.awaitStatus(nation, "a clean record", func(s client.Status) bool { return len(s.Incidents) == 0 })
	}
}

func TestARestoredNationGrantsNothingUntilItsPartnersVote(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Size: charter.Size{Nations: 4}})
	hour := tr.hour(10)
	tr.granted(0, during("kept", hour, 1))
	token, err := tr.desks[0].CreateToken(tr.ctx(), "desk", client.Task)
	tr.must(err)
	backup := tr.backUp()
	tr.deliver(0, client.Gift{ID: "forgotten", Receiver: 1, Hour: hour, EnergyJ: tr.shareJ() - 1})
	tr.awaitPartners()
	public, key := charter.NewKey()
	tr.must(tr.accord.Recover(tr.ctx(), 0, launch.Recovery{Key: key, Backup: backup}))

	tr.step("it waits, and no administrator can make it go on", func(tr trial) {
		if life := tr.awaitLife(client.LifeAwaited); !bytes.Equal(life.Key, public) || !strings.Contains(life.Unknown, "lacks all that happened after") {
			tr.Errorf("it says %+v", life)
		}
		if order, err := tr.replica(0, tr.leader(0)).Submit(tr.ctx(), during("early", tr.hour(20), 1)); client.CodeOf(err) != client.CodeHalted {
			tr.Errorf("an order got %+v, %v", order, err)
		}
		if _, err := tr.desks[0].Overrule(tr.ctx(), "a trial"); err == nil {
			tr.Error("the halt was overruled")
		}
		old, err := client.New(client.Config{Endpoints: tr.accord.APIs(0), Token: token.Secret})
		tr.must(err)
		defer old.Close()
		if _, err := old.Whoami(tr.ctx()); err == nil {
			tr.Error("a token of the backup still works")
		}
	})
	tr.step("after the vote it borrows, and leaves alone what it had given", func(tr trial) {
		tr.grantNewLife(public)
		order := tr.borrows(tr.desks[0], during("borrowed", hour, tr.shareJ()/10))
		tr.awaitPartners()
		if claim, err := tr.desks[2].Claim(tr.ctx(), 0, order.Serial); err != nil || !claim.Start.Equal(order.Window.Start) {
			tr.Errorf("a partner shows %+v, %v", claim, err)
		}
		if _, err := tr.desks[0].Give(tr.ctx(), client.Gift{ID: "twice", Receiver: 2, Hour: hour, EnergyJ: 1}); err == nil {
			tr.Error("it gave from an hour that its former life had given away")
		}
		tr.noIncidents()
	})
}

func TestANationRecoversFromABackupAndThenFromNothing(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Size: charter.Size{Nations: 4}, Speed: passSpeed})
	tr.awaitPartners()
	tr.granted(0, during("ran", tr.hour(3), 1))
	tr.granted(0, during("never", tr.hour(40), 1))
	backup, lent := tr.backUp(), tr.hour(41)
	tr.give(0, client.Gift{ID: "forgotten", Receiver: 1, Hour: lent, EnergyJ: tr.shareJ()})
	tr.awaitOrder(0, "ran", client.Executed, "")

	for _, from := range []struct{ name, backup string }{{"a backup", backup}, {"nothing", ""}} {
		tr.step("from "+from.name, func(tr trial) {
			public, key := charter.NewKey()
			tr.must(tr.accord.Recover(tr.ctx(), 0, launch.Recovery{Key: key, Backup: from.backup}))
			tr.grantNewLife(public)
			borrowed := tr.borrows(tr.desks[0], during("borrowed", lent, 1))
			if from.backup != "" {
				tr.awaitOrder(0, "ran", client.Executed, "")
				tr.awaitOrder(0, "never", client.Expired, "revoked")
			}
			tr.awaitStatus(0, "that its satellite has heard", func(s client.Status) bool { return s.Life.Unfenced == 0 })
			tr.must(second(tr.desks[0].Cancel(tr.ctx(), borrowed.ID)))

			// Every partner has voted, so an hour in which nothing was lent is its own at once.
			tr.awaitPartners()
			alone := tr.fault(tr.accord.Cut([]int{0}, links.Silent))
			if own := tr.granted(0, during("own", tr.hour(5), tr.shareJ())); own.Borrowed {
				tr.Errorf("it borrowed for %+v", own)
			}
			tr.denied(0, during("lent", lent, tr.shareJ()), client.Refused, "no_energy")
			tr.awaitOrder(0, "own", client.Executed, "")
			alone()
			tr.awaitPartners()
			tr.noIncidents()
		})
	}
	if ran := tr.logged(0, onboard.Executed); len(ran) != 3 {
		t.Errorf("the satellite ran %d orders, want 3", len(ran))
	}
}

func TestANewLifeFromNothingKeepsTheContactsThatPartnersCountOn(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Size: charter.Size{Nations: 4, Replicas: 1, Stations: 8, Satellites: 24, Antennas: 1}, Speed: 300})
	// A plan depends on the hours before it, so let one go by.
	nextHour := tr.hour(1)
	tr.await(func(context.Context) error {
		return unless(tr.now().After(nextHour), nil, "it is still the first hour")
	})
	to := tr.hour(6)
	contacts := func(from time.Time) (own []client.Pass) {
		tr.awaitPartners()
		page, err := tr.desks[1].Passes(tr.ctx(), client.PassFilter{From: from, To: to, Paging: client.Paging{Limit: 1000}})
		tr.must(err)
		for _, p := range page.Items {
			if p.Nation == 0 {
				own = append(own, client.Pass{Station: p.Station, Satellite: p.Satellite, Start: p.Start, End: p.End})
			}
		}
		return own
	}
	before := contacts(nextHour)

	public, key := charter.NewKey()
	tr.must(tr.accord.Recover(tr.ctx(), 0, launch.Recovery{Key: key}))
	tr.grantNewLife(public)
	tr.awaitLife(client.LifeBegun)
	tr.granted(0, during("any", tr.hour(10), 1)) // it takes no order until it has timetables
	now := tr.now()
	after, before := contacts(now), slices.DeleteFunc(before, func(p client.Pass) bool { return !p.End.After(now) })
	moved := slices.DeleteFunc(slices.Clone(before), func(p client.Pass) bool {
		return slices.ContainsFunc(after, func(q client.Pass) bool { return reflect.DeepEqual(p, q) })
	})
	if len(moved) > 0 || len(before) == 0 {
		t.Errorf("%d of %d contacts have moved", len(moved), len(before))
	}
	tr.noIncidents()
}

func second[T any](_ T, err error) error { return err }

// offline runs a command that calls no nation, and returns what it printed.
func (tr trial) offline(args ...string) string {
	tr.Helper()
	said, err := exec.Command(launchtest.Binary(tr), args...).CombinedOutput()
	if err != nil {
		tr.Fatalf("boreal %v: %v: %s", args, err, said)
	}
	return string(said)
}

// startNewSite follows the runbook on another machine: it has none of the nation's keys or addresses.
func (tr trial) startNewSite() *client.Client {
	dir := tr.TempDir()
	file := func(name string) string { return filepath.Join(dir, name) }
	_, command, _ := strings.Cut(tr.offline("restore", "--data", file("data"), "--new-key", file("nation.key")), "--key ")
	public, err := base64.StdEncoding.DecodeString(strings.Fields(command)[0])
	tr.must(err)
	tr.grantNewLife(public)

	export, err := tr.desks[1].Charter(tr.ctx(), "")
	tr.must(errors.Join(err, os.WriteFile(file("edition.yaml"), []byte(export.Text), 0o600), os.WriteFile(file("token"), []byte(tr.accord.Token(0)), 0o600)))
	api, replicaKey := tr.freshAddress(), strings.Fields(tr.offline("keys", "new", file("replica.key")))[2]
	tr.offline("charter", "set-replicas", file("edition.yaml"), "--nation-key", file("nation.key"), "--replica", tr.freshAddress()+","+api+","+replicaKey)

	node := exec.Command(launchtest.Binary(tr), "node", "--charter", file("edition.yaml"), "--nation", "0", "--key", file("replica.key"),
		"--nation-key", file("nation.key"), "--data", file("data"), "--admin-token-file", file("token"),
		"--clock", filepath.Join(tr.accord.Dir(), "clocks", "nation-1-replica-0.json"), "--proxy", tr.accord.Proxy(1))
	node.Stderr = tr.Output()
	tr.must(node.Start())
	tr.Cleanup(func() { _, _ = node.Process.Kill(), node.Wait() })
	desk, err := client.New(client.Config{Endpoints: []string{strings.Replace(tr.accord.APIs(0)[0], tr.accord.Charter.Nations[0].Replicas[0].API, api, 1)}, Token: tr.accord.Token(0)})
	tr.must(err)
	tr.Cleanup(desk.Close)
	return desk
}

func TestAnOldSiteThatIsAliveRunsNothingBesideTheNewLife(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Size: charter.Size{Nations: 4, Replicas: 1}, Speed: passSpeed})
	tr.awaitPartners()
	frozen := tr.hour(5) // an hour with a deed stays frozen, however soon the satellite hears of the new life
	tr.deliver(0, client.Gift{ID: "freezes", Receiver: 1, Hour: frozen, EnergyJ: 1})
	tr.awaitPartners()
	tr.fault(tr.accord.Cut([]int{0}, links.Silent))
	hour := tr.hour(8)
	tr.granted(0, during("before", hour, 1))
	newSite := tr.startNewSite()
	order := tr.borrows(newSite, during("new", frozen, 1))
	tr.granted(0, during("after", hour, 1))

	tr.awaitOrder(0, "before", client.Expired, "revoked")
	tr.awaitOrder(0, "after", client.Expired, "revoked")
	tr.desks[0] = newSite
	tr.awaitOrder(0, order.ID, client.Executed, "")
	if ran := tr.logged(0, onboard.Executed); len(ran) != 1 {
		t.Errorf("the satellite ran %+v", ran)
	}
}

func TestAnOldSiteThatHearsOfTheNewLifeEndsForGood(t *testing.T) {
	tr := start(t, launch.Config{Size: charter.Size{Nations: 4, Replicas: 1}})
	tr.granted(0, during("open", tr.hour(20), 1))
	public, key := charter.NewKey()
	// Not even the key makes it the new life.
	tr.must(charter.SaveKey(filepath.Join(tr.accord.MandateKeysDir(0), "new.key"), key))
	tr.grantNewLife(public)
	tr.awaitLife(client.LifeSuperseded)
	tr.awaitOrder(0, "open", client.Expired, "revoked")
	if _, err := tr.desks[0].Overrule(tr.ctx(), "a trial"); err == nil {
		t.Error("the halt was overruled")
	}
	if order, err := tr.replica(0, 0).Submit(tr.ctx(), during("late", tr.hour(20), 1)); client.CodeOf(err) != client.CodeHalted {
		t.Errorf("an order got %+v, %v", order, err)
	}
}

func TestANewKeyMendsTheLogsThatAThiefHasForked(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Size: charter.Size{Nations: 4}})
	tr.awaitPartners()
	im, hour := tr.impersonate(0, false), tr.hour(10)
	im.publish(msg.Encode(new(msg.Notice)))
	im.publishDeeds(im.sign(deed(0, 1, 1, hour, 5)), im.sign(deed(0, 2, 2, hour.Add(time.Hour), 5)))
	for partner := 1; partner < len(tr.desks); partner++ {
		tr.awaitStatus(partner, "the thief's deeds", func(s client.Status) bool { return s.Partners[0].Feeds.Deeds == 2 })
	}
	im.leave()
	tr.awaitStatus(0, "a halt", func(s client.Status) bool { return s.Halted != "" })

	public, key := charter.NewKey()
	tr.must(charter.SaveKey(filepath.Join(tr.accord.MandateKeysDir(0), "next.key"), key))
	replaced := tr.carry(client.Change{ReplaceKey: &client.NewKey{Nation: 0, Key: public}}, 1, 2, 3)
	tr.awaitAmendment(replaced.ID, client.AmendmentCarried, 0)
	tr.must(second(tr.desks[0].Overrule(tr.ctx(), "the key was stolen")))
	tr.await(func(ctx context.Context) error {
		given, err := tr.desks[0].Give(ctx, client.Gift{ID: fmt.Sprint(time.Now().UnixNano()), Receiver: 3, Hour: hour.Add(2 * time.Hour), EnergyJ: 1})
		return unless(given.Mandate == 2, err, "it gives %+v", given)
	})

	had := tr.held(3, 3, hour.Add(3*time.Hour))
	tr.give(0, client.Gift{ID: "true", Receiver: 3, Hour: hour.Add(3 * time.Hour), EnergyJ: 7})
	order := tr.granted(0, during("true", tr.hour(20), 1))
	tr.awaitPartners()
	for partner := 1; partner < len(tr.desks); partner++ {
		if claim, err := tr.desks[partner].Claim(tr.ctx(), 0, order.Serial); err != nil || !claim.Start.Equal(order.Window.Start) {
			t.Errorf("nation %d shows %+v, %v", partner, claim, err)
		}
	}
	tr.await(func(ctx context.Context) error {
		has, err := tr.holding(ctx, 3, 3, hour.Add(3*time.Hour))
		return unless(has.Held.EnergyJ == had.EnergyJ+7, err, "the receiver of a true deed holds %+v", has.Held)
	})
}
