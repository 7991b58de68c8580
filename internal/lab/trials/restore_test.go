package trials

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/world/charter"
)

// backUp takes a backup of nation 0. What it returns loses the nation's disks, and restores that backup as the runbook says.
func (tr trial) backUp() (restore func()) {
	backup, err := os.Create(filepath.Join(tr.TempDir(), "backup"))
	tr.must(err)
	_, err = tr.desks[0].Backup(tr.ctx(), backup)
	tr.must(errors.Join(err, backup.Close()))
	return func() {
		restart := tr.fault(tr.accord.Wipe(tr.ctx(), launch.AllReplicas(0)))
		if said, err := exec.Command(launchtest.Binary(tr), "restore", backup.Name(), "--data", tr.dataDir(0, 0), "--keep-token-file", tr.tokenFile(0)).CombinedOutput(); err != nil {
			tr.Fatalf("%v: %s", err, said)
		}
		restart()
		tr.awaitStatus(0, "that it is ready", func(s client.Status) bool { return s.Ready })
	}
}

// The nation is cut off, so no partner can tell it that it is old.
func TestARestoredNationDoesNotGrantWhatItGaveAway(t *testing.T) {
	tr := start(t, launch.Config{Size: charter.Size{Replicas: 1}})
	hour := tr.hour(10)
	tr.awaitPartners()
	restore := tr.backUp()
	held := tr.held(1, 1, hour)
	tr.granted(0, during("lost", tr.hour(12), 1))
	tr.give(0, client.Gift{ID: "gift", Receiver: 1, Hour: hour, EnergyJ: tr.shareJ()})
	held.EnergyJ += tr.shareJ()
	tr.awaitHeld(1, 1, hour, held)
	tr.granted(1, during("all-it-holds", hour, held.EnergyJ))

	heal := tr.fault(tr.accord.Cut([]int{0}, links.Silent))
	restore()
	desk := tr.replica(0, 0)
	if order, err := answered(tr, desk.Submit, during("twice", hour, tr.shareJ())); client.CodeOf(err) != client.CodeHalted {
		t.Errorf("an order for the quota that it gave away got %+v, %v", order, err)
	}
	if order, err := desk.Order(tr.ctx(), "lost"); client.CodeOf(err) != client.CodeHalted && order.State != client.Unknown { // the copy may have it
		t.Errorf("asked for an order that it has lost, it says %+v, %v", order, err)
	}
	if quota, err := desk.Quota(tr.ctx(), 0, hour, 1); client.CodeOf(err) != client.CodeHalted {
		t.Errorf("asked who holds what it gave away, it says %+v, %v", quota, err)
	}
	if page, err := desk.Opportunities(tr.ctx(), client.Search{}); client.CodeOf(err) != client.CodeHalted {
		t.Errorf("asked on whose quota a place can be imaged, it says %+v, %v", page, err)
	}

	heal()
	tr.awaitStatus(0, "a partner's proof", func(s client.Status) bool { return strings.Contains(s.Halted, "a partner holds") })
}

func TestARestoredNationDoesNotShowACancelledOrderAsStanding(t *testing.T) {
	tr := start(t, launch.Config{Size: charter.Size{Nations: 1, Replicas: 1}})
	request := during("withdrawn", tr.hour(30), 1)
	tr.granted(0, request)
	restore := tr.backUp()
	_, err := tr.desks[0].Cancel(tr.ctx(), request.ID)
	tr.must(err)
	restore()

	got, err := tr.desks[0].Order(tr.ctx(), request.ID)
	tr.must(err)
	again, err := tr.desks[0].Submit(tr.ctx(), request)
	tr.must(err)
	page, err := tr.desks[0].Orders(tr.ctx(), client.OrderFilter{})
	tr.must(err)
	for how, order := range map[string]client.Order{"read": got, "sent again": again, "listed": page.Items[0]} {
		if order.State != client.Unknown && order.State != client.Cancelled { // the copy may have its ending
			t.Errorf("%s, it is %s", how, order.State)
		}
	}
	if page, err := tr.replica(0, 0).Orders(tr.ctx(), client.OrderFilter{States: []client.State{client.Cancelled}}); client.CodeOf(err) != client.CodeHalted {
		t.Errorf("asked for its cancelled orders, it says %+v, %v", page, err)
	}
}

func TestARestoredNationGivesSTAPINoStatusOfTheBackups(t *testing.T) {
	tr := start(t, launch.Config{Size: charter.Size{Nations: 1, Replicas: 1, Satellites: 6}})
	ask := func(method, path, body string) (status int, text string) {
		request, err := http.NewRequestWithContext(tr.ctx(), method, tr.accord.APIs(0)[0]+"/stapi"+path, strings.NewReader(body))
		tr.must(err)
		request.Header = http.Header{"Authorization": {"Bearer " + tr.accord.Token(0)}, "Idempotency-Key": {"place"}}
		answer, err := http.DefaultClient.Do(request)
		tr.must(err)
		defer answer.Body.Close()
		said, err := io.ReadAll(answer.Body)
		tr.must(err)
		return answer.StatusCode, string(said)
	}
	const orders = "/products/imaging/orders"
	body := fmt.Sprintf(`{"datetime":"%s/..","geometry":{"type":"Point","coordinates":[18.9,69.6]}}`, tr.hour(10).Format(time.RFC3339))
	tr.await(func(context.Context) error {
		status, text := ask("POST", orders, body)
		return unless(status == http.StatusCreated, nil, "the order got %s", text)
	})
	tr.backUp()()
	for _, call := range [][3]string{{"POST", orders, body}, {"GET", orders}, {"GET", "/orders/place"}, {"GET", "/orders/place/statuses"}} {
		tr.await(func(context.Context) error {
			status, text := ask(call[0], call[1], call[2])
			if status < 300 {
				t.Fatalf("%v got %s", call, text)
			}
			return unless(strings.Contains(text, "can't know what has become"), nil, "%v got %s", call, text)
		})
	}
}

// The nation has no partners, and does nothing between the backup and the restore but revoke a token.
func TestARestoreBringsNoRevokedTokenBack(t *testing.T) {
	tr := start(t, launch.Config{Size: charter.Size{Nations: 1, Replicas: 1}})
	tr.granted(0, during("secret", tr.hour(10), 1))
	token, err := tr.desks[0].CreateToken(tr.ctx(), "stolen", client.Administer)
	tr.must(err)
	restore := tr.backUp()
	_, err = tr.desks[0].RevokeToken(tr.ctx(), "stolen")
	tr.must(err)
	restore()

	thief, err := client.New(client.Config{Endpoints: tr.accord.APIs(0), Token: token.Secret, NoRetry: true})
	tr.must(err)
	defer thief.Close()
	if order, err := thief.Order(tr.ctx(), "secret"); client.CodeOf(err) != client.CodeUnauthorized {
		t.Errorf("a token whose revocation was answered got %+v, %v", order, err)
	}

	tr.newLife(0, 0)
	if order, err := thief.Order(tr.ctx(), "secret"); client.CodeOf(err) != client.CodeUnauthorized {
		t.Errorf("in the new life that token got %+v, %v", order, err)
	}
}

// The order is held when the backup is taken. It is then sealed, and runs.
func TestARestoredNationDoesNotCallAnOrderThatRanExpired(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: passSpeed, Size: charter.Size{Replicas: 1}})
	for ahead := 7; ahead <= 13; ahead += 2 {
		id := fmt.Sprint("order-", ahead)
		tr.granted(0, during(id, tr.hour(ahead), 1))
		restore := tr.backUp()
		order, err := tr.desks[0].Order(tr.ctx(), id)
		if tr.must(err); order.State == client.Sealed || order.State == client.OnBoard {
			continue
		}
		tr.awaitOrder(0, id, client.Executed, "")
		restore()
		tr.await(func(ctx context.Context) error { order, err = tr.desks[0].Order(ctx, id); return err })
		if order.State != client.Executed && order.State != client.Unknown {
			t.Errorf("it ran, and the restored nation says that it is %s %s", order.State, order.Reason)
		}
		tr.awaitOrder(0, id, client.Executed, "") // the copy has that
		return
	}
	t.Fatal("every order was sealed at once")
}

func (tr trial) tokenFile(nation int) string {
	return filepath.Join(filepath.Dir(tr.accord.NationKeyPath(nation)), fmt.Sprintf("nation-%d.token", nation))
}

func TestARestoreBringsNoRevokedBootstrapSecretBack(t *testing.T) {
	tr := start(t, launch.Config{Size: charter.Size{Nations: 1, Replicas: 1}})
	as := func(secret string) *client.Client {
		desk, err := client.New(client.Config{Endpoints: tr.accord.APIs(0), Token: secret, NoRetry: true})
		tr.must(err)
		t.Cleanup(func() { desk.Close() })
		return desk
	}
	tr.granted(0, during("secret", tr.hour(10), 1))
	admin, err := tr.desks[0].CreateToken(tr.ctx(), "admin", client.Administer)
	tr.must(err)
	backup, err := os.Create(filepath.Join(tr.TempDir(), "backup"))
	tr.must(err)
	_, err = tr.desks[0].Backup(tr.ctx(), backup)
	tr.must(errors.Join(err, backup.Close()))
	_, err = as(admin.Secret).RevokeToken(tr.ctx(), "bootstrap")
	tr.must(err)

	restart := tr.fault(tr.accord.Wipe(tr.ctx(), launch.AllReplicas(0)))
	said, err := exec.Command(launchtest.Binary(t), "restore", backup.Name(), "--data", tr.dataDir(0, 0)).CombinedOutput()
	tr.must(err)
	restart()
	thief := as(tr.accord.Token(0))
	tr.await(func(ctx context.Context) error {
		order, err := thief.Order(ctx, "secret")
		if err == nil {
			t.Fatalf("a secret whose revocation was answered got %+v", order)
		}
		return unless(client.CodeOf(err) == client.CodeUnauthorized, nil, "it got %v", err)
	})

	secret := regexp.MustCompile(`restored-\S+`).Find(said)
	restart = tr.kill(launch.AllReplicas(0))
	tr.must(os.WriteFile(tr.tokenFile(0), secret, 0o600))
	restart()
	operator := as(string(secret))
	tr.await(func(ctx context.Context) error { _, err := operator.Order(ctx, "secret"); return err })
	next, err := operator.CreateToken(tr.ctx(), "next", client.Administer)
	if client.CodeOf(err) != client.CodeHalted {
		t.Fatalf("a token that a halted nation made got %v", err)
	}
	_, err = as(next.Secret).Order(tr.ctx(), "secret")
	tr.must(err)
}
