package month

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/charter"
	"accord.example/boreal/internal/clock"
	"accord.example/boreal/internal/replica"
)

// A nation is a copy of a site that is running: three replicas and every station,
// at real speed. Partners and satellites are absent.
type nation struct {
	site
	program, run string
	charter      *charter.Charter
	stations     []*exec.Cmd
	replicas     []*exec.Cmd
	desks        []*client.Client // each for one replica alone
	peakKiB      int64
}

func (s site) start(ctx context.Context, program string) (n *nation, err error) {
	n = &nation{site: s, program: program, run: s.path("run")}
	if n.charter, err = charter.Load(s.path(charterFile)); err != nil {
		return n, err
	}
	token := rand.Text()
	err = errors.Join(os.RemoveAll(n.run), os.Mkdir(n.run, 0o700), os.WriteFile(n.own("token"), []byte(token), 0o600))
	for i, r := range n.charter.Nations[self].Replicas {
		desk, wrong := client.New(client.Config{Endpoints: []string{r.API}, Token: token, NoRetry: true})
		n.desks, n.replicas = append(n.desks, desk), append(n.replicas, nil)
		err = errors.Join(err, wrong, n.restore(i))
	}
	err = errors.Join(err, clock.Setting{Mission: s.present(n.charter), Wall: time.Now(), Speed: 1}.Save(n.own("clock")))
	for i := 0; err == nil && i < len(n.charter.Stations); i++ {
		var station *exec.Cmd
		station, err = n.spawn(1, fmt.Sprint("station-", i), "station", "--station", strconv.Itoa(i), "--key", s.path(stationKey(i)))
		n.stations = append(n.stations, station)
	}
	for i := 0; err == nil && i < len(n.replicas); i++ {
		err = n.startReplica(i)
	}
	for i := 0; err == nil && i < len(n.replicas); i++ {
		err = n.awaitGrant(ctx, i)
	}
	return n, err
}

func (n *nation) own(name string) string { return filepath.Join(n.run, name) }

func replicaName(i int) string { return fmt.Sprint("replica-", i) }

func (n *nation) restore(i int) error {
	backup, err := os.Open(n.path(backupFile))
	if err != nil {
		return err
	}
	defer backup.Close()
	if err := replica.Restore(n.own(replicaName(i)), backup); err != nil {
		return err
	}
	return os.CopyFS(filepath.Join(n.own(replicaName(i)), mirrorDir), os.DirFS(n.path(mirrorDir)))
}

func (n *nation) spawn(cores int, name string, args ...string) (*exec.Cmd, error) {
	log, err := os.OpenFile(n.own(name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	cmd := exec.Command(n.program, append(args, "--charter", n.path(charterFile), "--clock", n.own("clock"), "--data", n.own(name))...)
	cmd.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", cores))
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd, cmd.Start()
}

func (n *nation) startReplica(i int) (err error) {
	n.replicas[i], err = n.spawn(4, replicaName(i), "node", "--nation", strconv.Itoa(self), "--replica", strconv.Itoa(i),
		"--key", n.path(replicaKey(i)), "--nation-key", n.path(nationKey), "--admin-token-file", n.own("token"))
	return err
}

// kill ends a process as a crash would, and notes the most memory that it had.
func (n *nation) kill(process *exec.Cmd) {
	if process == nil || process.Process == nil || process.ProcessState != nil {
		return
	}
	var kib int64
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.Process.Pid))
	_, rest, _ := bytes.Cut(status, []byte("VmHWM:"))
	fmt.Sscan(string(rest), &kib)
	n.peakKiB = max(n.peakKiB, kib)
	process.Process.Kill()
	process.Wait()
}

func (n *nation) stop() {
	for _, process := range append(n.replicas, n.stations...) {
		n.kill(process)
	}
}

// awaitGrant returns once a replica has granted a new order.
func (n *nation) awaitGrant(ctx context.Context, replica int) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	for {
		err := n.order(ctx, replica)
		if err == nil {
			return nil
		}
		select {
		case <-time.After(20 * time.Millisecond):
		case <-ctx.Done():
			return fmt.Errorf("replica %d grants nothing (see %s): %w", replica, n.run, err)
		}
	}
}

// diskMiB is the size of the files under one of a replica's folders.
func (n *nation) diskMiB(folder string) (mib float64) {
	filepath.WalkDir(filepath.Join(n.own(replicaName(0)), folder), func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				mib += float64(info.Size()) / (1 << 20)
			}
		}
		return nil // compaction removes files all the time
	})
	return mib
}
