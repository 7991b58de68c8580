package reunion

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/links"
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/platform/store/disk"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

const (
	self     = 0 // the nation that returns
	replicas = 3
)

// An accord is the returning nation's processes, and the stand-ins for everyone else.
type accord struct {
	Config
	charter  *charter.Charter
	keys     *charter.Keyring
	network  *links.Network
	partners []*partner

	stopFifth func() // of the stations
	claimsEnd uint64
	processes []*exec.Cmd
	desks     []*client.Client // each for one replica alone
}

func (a *accord) path(name string) string { return filepath.Join(a.Dir, name) }

func (a *accord) found() (err error) {
	a.charter, a.keys, err = charter.Reference(charter.Size{Nations: 32, Replicas: replicas, Stations: 500, Satellites: 5000})
	if err != nil {
		return err
	}
	// All of 127/8 is loopback, so a random network has every port free.
	network, hosts := fmt.Sprintf("127.%d", 1+rand.IntN(254)), 0
	address := func(port int) string {
		hosts++
		return fmt.Sprintf("%s.%d.%d:%d", network, hosts/250, 1+hosts%250, port)
	}
	for _, nation := range a.charter.Nations {
		for i := range nation.Replicas {
			nation.Replicas[i].Address, nation.Replicas[i].API = address(20_000), address(20_000)
		}
	}
	for i := range a.charter.Stations {
		a.charter.Stations[i].Address = address(20_000)
	}
	for i := range a.charter.Satellites {
		a.charter.Satellites[i].Address = address(20_000)
	}
	if err := errors.Join(a.keys.SignAll(a.charter), a.charter.Save(a.path("charter.yaml"))); err != nil {
		return err
	}
	a.network, err = links.Start(a.charter, links.Conditions{RTT: 80 * time.Millisecond, MbitS: 100})
	return err
}

// ownClaims is a Raft machine whose one command writes the returning nation's claims log.
type ownClaims struct{ *accord }

func (ownClaims) Load(*pebble.DB) error { return nil }
func (ownClaims) Unload()               {}

func (o ownClaims) Apply(b *pebble.Batch, proposals [][]byte) ([]any, error) {
	if len(proposals) > 0 {
		buffer := disk.NewBuffer(b)
		writeClaims(buffer, o.charter, self, o.Percent)
		o.claimsEnd, _ = chain.Log{Nation: self, Kind: msg.Log_CLAIMS}.End(buffer)
		buffer.Flush()
	}
	return make([]any, len(proposals)), b.Commit(pebble.NoSync)
}

func (a *accord) backup(ctx context.Context) ([]byte, error) {
	if err := replica.Found(a.path("scratch")); err != nil {
		return nil, err
	}
	alone, err := replica.Open(replica.Config{Dir: a.path("scratch"), Members: 1, Machine: ownClaims{a}, Log: slog.New(slog.DiscardHandler)})
	if err != nil {
		return nil, err
	}
	running, stop := context.WithCancel(ctx)
	stopped := make(chan error, 1)
	go func() { stopped <- alone.Run(running) }()
	var backup bytes.Buffer
	if _, err = alone.Lead(running); err == nil {
		_, err = alone.Propose(running, []byte("write"))
		err = errors.Join(err, alone.Backup(running, &backup))
	}
	stop()
	return backup.Bytes(), errors.Join(err, <-stopped)
}

// startNation runs each replica on cores of its own.
func (a *accord) startNation(ctx context.Context) error {
	cores := a.Allowed
	if len(cores) < replicas*a.Cores {
		return fmt.Errorf("%d replicas with %d cores each need more than the %d that this process may use", replicas, a.Cores, len(cores))
	}
	token := cryptorand.Text()
	backup, err := a.backup(ctx)
	err = errors.Join(err, os.WriteFile(a.path("token"), []byte(token), 0o600), charter.SaveKey(a.path("nation.key"), a.keys.Nations[self]),
		clock.Setting{Mission: a.charter.Start.Add(cutS * time.Second), Wall: time.Now(), Speed: 10}.Save(a.path("clock")))
	// One restore is copied to all, since each would begin a history of its own, and all but one be thrown away.
	err = errors.Join(err, replica.Restore(a.path("restored"), bytes.NewReader(backup)))
	for i := 0; err == nil && i < replicas; i++ {
		data := a.path(fmt.Sprint("replica-", i))
		log, logErr := os.Create(data + ".log")
		desk, deskErr := client.New(client.Config{Endpoints: []string{a.charter.Nations[self].Replicas[i].API}, Token: token, NoRetry: true})
		if err = errors.Join(logErr, deskErr, os.CopyFS(data, os.DirFS(a.path("restored"))), charter.SaveKey(data+".key", a.keys.Replicas[self][i])); err != nil {
			break
		}
		process := exec.Command("taskset", "--cpu-list", strings.Join(cores[i*a.Cores:][:a.Cores], ","),
			a.Program, "node", "--nation", strconv.Itoa(self), "--replica", strconv.Itoa(i), "--key", data+".key", "--nation-key", a.path("nation.key"),
			"--admin-token-file", a.path("token"), "--charter", a.path("charter.yaml"), "--clock", a.path("clock"), "--data", data, "--proxy", a.network.Proxy(self))
		// As on a machine of eight cores whose others are busy.
		process.Env = append(os.Environ(), "GOMAXPROCS=8")
		process.Stderr, process.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err = errors.Join(process.Start(), log.Close()); err == nil {
			a.processes, a.desks = append(a.processes, process), append(a.desks, desk)
		}
	}
	return err
}

func (a *accord) stop() {
	for _, process := range a.processes {
		process.Process.Signal(syscall.SIGTERM)
	}
	for _, process := range a.processes {
		process.Wait()
	}
	a.network.Close()
}

// processorTime is what a replica has used so far.
func (a *accord) processorTime(replica int) time.Duration {
	const tick, userField = 10 * time.Millisecond, 11
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", a.processes[replica].Process.Pid))
	_, rest, _ := strings.Cut(string(stat), ") ")
	var user, system time.Duration
	if fields := strings.Fields(rest); len(fields) > userField+1 {
		fmt.Sscan(fields[userField]+" "+fields[userField+1], &user, &system)
	}
	return (user + system) * tick
}
