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
	"accord.example/boreal/internal/platform/clock"
	"accord.example/boreal/internal/platform/replica"
	"accord.example/boreal/internal/world/charter"
)

// A nation is a copy of a site that is running: three replicas and every station,
// at real speed. Satellites are absent, and so are partners until the absentee returns.
type nation struct {
	site
	number       int // self, or the absentee
	program, run string
	token        string
	charter      *charter.Charter
	stations     []*exec.Cmd
	replicas     []*exec.Cmd
	desks        []*client.Client // each for one replica alone
	peakKiB      int64
}

func (s site) start(ctx context.Context, program string) (n *nation, err error) {
	n = &nation{site: s, number: self, token: rand.Text(), program: program, run: s.path("run")}
	if n.charter, err = charter.Load(s.path(charterFile)); err != nil {
		return n, err
	}
	err = errors.Join(os.RemoveAll(n.run), os.Mkdir(n.run, 0o700), os.WriteFile(n.own("token"), []byte(n.token), 0o600))
	err = errors.Join(err, n.openDesks())
	for i := range n.replicas {
		err = errors.Join(err, n.restore(i))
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

func (n *nation) openDesks() error {
	for _, r := range n.charter.Nations[n.number].Replicas {
		desk, err := client.New(client.Config{Endpoints: []string{r.API}, Token: n.token, NoRetry: true})
		if err != nil {
			return err
		}
		n.desks, n.replicas = append(n.desks, desk), append(n.replicas, nil)
	}
	return nil
}

func (n *nation) own(name string) string { return filepath.Join(n.run, name) }

func (n *nation) replicaName(i int) string { return fmt.Sprintf("nation-%d-replica-%d", n.number, i) }

func (n *nation) restore(i int) error {
	if i > 0 { // a second restore would begin another history, and be thrown away
		return os.CopyFS(n.own(n.replicaName(i)), os.DirFS(n.own(n.replicaName(0))))
	}
	backup, err := os.Open(n.path(backupFile))
	if err != nil {
		return err
	}
	defer backup.Close()
	if err := replica.Restore(n.own(n.replicaName(i)), backup); err != nil {
		return err
	}
	return os.CopyFS(filepath.Join(n.own(n.replicaName(i)), mirrorDir), os.DirFS(n.path(mirrorDir)))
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
	args := []string{
		"node", "--nation", strconv.Itoa(n.number), "--replica", strconv.Itoa(i), "--admin-token-file", n.own("token"),
		"--key", n.path(replicaKey(n.number, i)), "--nation-key", n.path(nationKey(n.number)),
	}
	n.replicas[i], err = n.spawn(4, n.replicaName(i), args...)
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
	return n.await(ctx, replica, func(ctx context.Context) error { return n.order(ctx, replica) })
}

// await returns once a question to a replica succeeds.
func (n *nation) await(ctx context.Context, replica int, ask func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute)
	defer cancel()
	for {
		err := ask(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-time.After(20 * time.Millisecond):
		case <-ctx.Done():
			return fmt.Errorf("waiting for %s (see %s): %w", n.replicaName(replica), n.run, err)
		}
	}
}

// diskMiB is the size of the files under one of a replica's folders.
func (n *nation) diskMiB(folder string) float64 {
	return folderMiB(filepath.Join(n.own(n.replicaName(0)), folder))
}

func folderMiB(folder string) (mib float64) {
	filepath.WalkDir(folder, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil {
			if info, err := entry.Info(); err == nil {
				mib += float64(info.Size()) / (1 << 20)
			}
		}
		return nil // compaction removes files all the time
	})
	return mib
}
