package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch/launchtest"
	"accord.example/boreal/internal/world/charter"
)

// An operator follows docs/deploy.md and the runbook. Each machine is an address on loopback,
// and runs the command line of its unit in deploy/.
type operator struct {
	terminal
	network  string // such as "127.14.201."
	replicas [3]*exec.Cmd
}

const firstToken = "the-first-token-of-aldmark"

func (o *operator) must(err error) {
	o.Helper()
	if err != nil {
		o.Fatal(err)
	}
}

func (o *operator) start(unit string, number int) *exec.Cmd {
	text, err := os.ReadFile(filepath.Join("..", "..", "deploy", unit+".service"))
	o.must(err)
	line := regexp.MustCompile(`(?s)ExecStart=/usr/local/bin/boreal (.*?[^\\])\n`).FindSubmatch(text)[1]
	cmd := o.command(strings.NewReplacer(
		"\\\n", "", "${NATION}", "0", "${REPLICA}", strconv.Itoa(number), "%i", strconv.Itoa(number),
		"/etc/boreal/", "", "/var/lib/boreal", o.disk(number), "/var/log/boreal", ".",
	).Replace(string(line)))
	runtime.LockOSThread() // the child dies with the thread that forks it
	cmd.Stderr, cmd.SysProcAttr = o.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	o.must(cmd.Start())
	o.Cleanup(func() { stopWith(cmd, syscall.SIGKILL) })
	return cmd
}

func stopWith(cmd *exec.Cmd, signal os.Signal) {
	_ = cmd.Process.Signal(signal)
	_ = cmd.Wait()
}

func (o *operator) disk(machine int) string { return filepath.Join(o.dir, fmt.Sprint("disk", machine)) }

func (o *operator) startReplica(replica int) {
	o.replicas[replica] = o.start("boreal-node", replica)
}

// move gives each process the address of a machine, as an editor would.
func (o *operator) move(machines [3]int) {
	path := filepath.Join(o.dir, "accord.yaml")
	c, err := charter.LoadDraft(path)
	o.must(err)
	for replica, machine := range machines {
		host := o.network + strconv.Itoa(machine)
		c.Nations[0].Replicas[replica].Address, c.Nations[0].Replicas[replica].API = host+":7000", host+":7443"
	}
	c.Stations[0].Address, c.Satellites[0].Address = o.network+"9:7100", o.network+"9:7200"
	o.must(c.Save(path))
}

func (o *operator) desk(machines ...int) *client.Client {
	config := client.Config{Token: firstToken}
	for _, machine := range machines {
		config.Endpoints = append(config.Endpoints, fmt.Sprintf("%s%d:7443", o.network, machine))
	}
	desk, err := client.New(config)
	o.must(err)
	o.Cleanup(desk.Close)
	return desk
}

func (o *operator) awaitReady(machines ...int) {
	o.Helper()
	for _, machine := range machines {
		desk := o.desk(machine)
		launchtest.Await(o, time.Minute, func(ctx context.Context) error {
			status, err := desk.Status(ctx)
			if err == nil && !status.Ready {
				return errors.New(status.Waiting)
			}
			return err
		})
	}
}

// keepOrdering sends orders until the function that it returns is called, which
// gives back their answers.
func (o *operator) keepOrdering(desk *client.Client) func() []client.Order {
	var answers []client.Order
	var sending sync.WaitGroup
	until, stop := context.WithCancel(o.Context())
	sending.Go(func() {
		from := time.Now().Add(10 * time.Hour).Truncate(time.Second)
		for tick := time.Tick(10 * time.Millisecond); until.Err() == nil; <-tick {
			order, err := desk.Submit(o.Context(), client.Request{
				ID: fmt.Sprint("order-", len(answers)), Satellite: new(0), NotBefore: from, NotAfter: from.Add(24 * time.Hour), DurationS: 2,
			}.Exact())
			if err != nil {
				o.Error(err)
				return
			}
			answers = append(answers, order)
		}
	})
	o.Cleanup(sending.Wait)
	return func() []client.Order {
		stop()
		sending.Wait()
		return answers
	}
}

func (o *operator) expectKept(desk *client.Client, answers []client.Order) {
	o.Helper()
	windows := map[string]*client.Window{}
	for order, err := range client.EvenIfIncomplete(desk.AllOrders(o.Context(), client.OrderFilter{})) {
		o.must(err)
		windows[order.ID] = order.Window
	}
	granted := 0
	for _, answer := range answers {
		window, kept := windows[answer.ID]
		if !kept || fmt.Sprint(window) != fmt.Sprint(answer.Window) {
			o.Fatalf("%s was given %v, and now has %v", answer.ID, answer.Window, window)
		}
		if window != nil {
			granted++
		}
	}
	if granted < 10 {
		o.Fatalf("only %d of %d orders were granted", granted, len(answers))
	}
}

func TestAnOperatorRunsANationByHand(t *testing.T) {
	o := &operator{terminal: newTerminal(t), network: fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250))}
	o.expect("charter new accord.yaml --nations 1 --stations 1 --satellites 1", "")
	o.move([3]int{1, 2, 3})
	o.expect("keys new . --charter accord.yaml --nation Aldmark --satellites all", "")
	o.expect("charter sign accord.yaml --key nation-0.key", "")
	o.must(os.WriteFile(filepath.Join(o.dir, "admin.token"), []byte(firstToken+"\n"), 0o600))
	o.start("boreal-station@", 0)
	o.start("boreal-satellite@", 0)
	o.expect("node found --data disk0/node", "Founded")
	for replica := range 3 {
		o.startReplica(replica)
	}
	o.awaitReady(1, 2, 3)
	const asAldmark = " --charter accord.yaml --nation Aldmark --token " + firstToken
	o.expect("token create night-desk --role task"+asAldmark, "")
	o.expect("order submit --satellite 0"+asAldmark, "accepted")
	answers := o.keepOrdering(o.desk(1, 2, 3))

	t.Log("a rolling restart")
	for replica := range 3 {
		stopWith(o.replicas[replica], syscall.SIGTERM)
		o.startReplica(replica)
		o.awaitReady(replica + 1)
	}

	t.Log("a dead machine is replaced by one with another address")
	stopWith(o.replicas[2], syscall.SIGKILL)
	o.must(os.RemoveAll(o.disk(2)))
	o.move([3]int{1, 2, 4})
	o.startReplica(2)
	for replica := range 2 {
		stopWith(o.replicas[replica], syscall.SIGTERM)
		o.startReplica(replica)
		o.awaitReady(replica + 1)
	}
	o.awaitReady(4)

	t.Log("two replicas are down, and one is gone for good")
	stopWith(o.replicas[0], syscall.SIGKILL)
	stopWith(o.replicas[1], syscall.SIGKILL)
	if out, err := o.try("node found --data disk1/node"); err == nil || !strings.Contains(out, "has been founded") {
		t.Fatalf("founding over a ledger gave %v: %s", err, out)
	}
	o.startReplica(1)
	o.must(os.RemoveAll(filepath.Join(o.disk(0), "node")))
	o.startReplica(0)
	o.awaitReady(1, 2, 4)
	saved := answers()
	o.expectKept(o.desk(4), saved)

	t.Log("every disk is lost, and a backup restored")
	o.expect("backup aldmark.backup"+asAldmark, "Saved")
	for replica, cmd := range o.replicas {
		stopWith(cmd, syscall.SIGKILL)
		o.must(os.RemoveAll(filepath.Join(o.disk(replica), "node")))
	}
	o.expect("restore aldmark.backup --data disk0/node --keep-token-file admin.token", "Restored")
	for replica := range 3 {
		o.startReplica(replica)
	}
	o.awaitReady(1, 2, 4)
	o.expectKept(o.desk(2), saved)
}
