package launch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"accord.example/boreal/internal/wire"
)

const (
	stopGrace    = 3 * time.Second // from SIGTERM to SIGKILL
	restartAfter = time.Second     // a crash
)

// ErrStopped is the answer to a fault, or the undoing of one, after Stop.
var ErrStopped = errors.New("the Accord has been stopped")

// A process is one of the Accord's programs, through all its restarts. Each run of it is a
// child. A fault only changes the counts here, and settle then makes the child match them. That
// is why faults can overlap, and be undone in any order.
type process struct {
	accord                      *Accord
	hosted                      []wire.Identity
	addresses                   []string
	args                        []string
	threads                     int
	cores                       []int // nil unless it is pinned
	dataDir, clockPath, logPath string

	mu            sync.Mutex // guards all below
	child         *child     // nil while it is down
	listed        []string   // its addresses in the charter or a roster
	kills, pauses int
	skewS         float64
	unfounded     bool    // its next start is its first ever
	removed       bool    // by a roster, or for lack of the key that one lists
	endedS        float64 // the processor time of children that were killed or stopped
	retired       bool
}

// A child is one life of a process.
type child struct {
	*os.Process
	paused    bool
	listening chan struct{}   // closes once it accepts connections
	alive     context.Context // ends once it has been reaped
}

func (p *process) id() wire.Identity { return p.hosted[0] }

func (p *process) status() ProcessStatus {
	p.mu.Lock()
	defer p.mu.Unlock()
	status := ProcessStatus{Process: p.id(), SkewS: p.skewS, DataDir: p.dataDir, Log: p.logPath}
	if p.child != nil {
		status.PID, status.Paused = p.child.Pid, p.child.paused
	}
	return status
}

// change runs edit with mu held, and then settles.
func (p *process) change(edit func() error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.retired {
		return ErrStopped
	}
	if err := errors.Join(edit(), p.settle()); err != nil {
		return fmt.Errorf("%v: %w", p.id(), err)
	}
	return nil
}

func (p *process) settle() error {
	if p.kills > 0 || p.removed {
		p.end(0)
		return nil
	}
	if p.child == nil {
		if err := p.spawn(); err != nil {
			return err
		}
	}
	// A signal fails only if the child has died, which noteExit deals with.
	switch c := p.child; {
	case p.pauses > 0 && !c.paused:
		_ = c.Signal(syscall.SIGSTOP)
		c.paused = true
		// The signal is only on its way. Wait, so that nothing moves once we
		// have said "paused".
		_ = poll(c.alive, func() bool { return hasStopped(c.Pid) })
	case p.pauses == 0 && c.paused:
		_ = c.Signal(syscall.SIGCONT)
		c.paused = false
	}
	return nil
}

func (p *process) startAndAwait(ctx context.Context) error {
	p.mu.Lock()
	err := p.settle()
	c := p.child
	p.mu.Unlock()
	if err != nil {
		return fmt.Errorf("starting %v: %w", p.id(), err)
	} else if c == nil { // a roster has removed it
		return nil
	}
	select {
	case <-c.listening:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(patience):
		return fmt.Errorf("%v is still not listening; see %s", p.id(), p.logPath)
	}
}

func (p *process) spawn() error {
	if err := errors.Join(p.saveClock(), os.MkdirAll(p.dataDir, 0o700)); err != nil {
		return err
	}
	log, err := os.OpenFile(p.logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	logStart, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if p.unfounded && p.id().Role == wire.Replica {
		if out, err := exec.Command(p.accord.config.Binary, "node", "found", "--data", p.dataDir).CombinedOutput(); err != nil {
			return fmt.Errorf("founding it: %w: %s", err, out)
		}
	}
	cmd := exec.Command(p.program(), p.args...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(p.threads))
	if p.id().Role == wire.Replica {
		cmd.Env = append(cmd.Env, LabVariable+"="+p.accord.config.LabURL)
	}
	cmd.ExtraFiles = []*os.File{p.accord.folder.lock}
	cmd.SysProcAttr = boundToParent()

	alive, reaped := context.WithCancel(context.Background())
	c := &child{listening: make(chan struct{}), alive: alive}
	started := make(chan error)
	go func() {
		// The kernel kills the child when the thread that forked it ends, so
		// keep that thread for as long as the child lives. It ends with us.
		runtime.LockOSThread()
		if p.accord.crowded() {
			loosenTimers(5 * time.Millisecond)
		} else if p.accord.large() {
			loosenTimers(3 * time.Millisecond)
		}
		lowerPriority(p.accord.niceness())
		var err error
		if p.cores != nil {
			err = confineThread(0, p.cores)
		}
		if err == nil {
			err = cmd.Start()
		}
		c.Process = cmd.Process
		started <- err
		if err == nil {
			_ = cmd.Wait() // ProcessState says how it ended
		}
		reaped()
		p.noteExit(c, cmd.ProcessState.String(), logStart)
	}()
	if err := <-started; err != nil {
		return err
	}
	p.child, p.unfounded = c, false
	go c.awaitListening(p.addresses)
	return nil
}

func (c *child) awaitListening(addresses []string) {
	for _, address := range addresses {
		if poll(c.alive, func() bool {
			conn, err := net.DialTimeout("tcp", address, time.Second)
			return err == nil && conn.Close() == nil
		}) != nil {
			return
		}
	}
	close(c.listening)
}

// noteExit reports and replaces a child that ended by itself.
func (p *process) noteExit(c *child, status string, logStart int64) {
	p.mu.Lock()
	unbidden := p.child == c
	if unbidden {
		p.child = nil
	}
	p.mu.Unlock()
	if !unbidden {
		return
	}
	p.accord.noteCrash(Crash{Process: p.id(), Wall: time.Now(), Status: status, Log: p.logPath, Tail: lastWords(p.logPath, logStart)})
	for {
		select {
		case <-p.accord.stopping:
			return
		case <-time.After(restartAfter):
		}
		if p.change(func() error { return nil }) == nil {
			return
		}
	}
}

// lastWords returns the few lines after offset that best say why a process
// ended: the start of a panic if there is one, and otherwise the last.
func lastWords(path string, offset int64) string {
	const mostBytes, mostLines = 1 << 20, 12
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	size, _ := file.Seek(0, io.SeekEnd)
	text, _ := io.ReadAll(io.NewSectionReader(file, max(offset, size-mostBytes), mostBytes))
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	first := slices.IndexFunc(lines, func(line string) bool {
		return strings.HasPrefix(line, "panic: ") || strings.HasPrefix(line, "fatal error: ")
	})
	if first < 0 {
		first = max(0, len(lines)-mostLines)
	}
	return strings.Join(lines[first:min(len(lines), first+mostLines)], "\n")
}

// end returns once the child is gone. With no grace it is killed outright.
func (p *process) end(grace time.Duration) {
	c := p.child
	if c == nil || c.alive.Err() != nil {
		return // if it has just crashed, noteExit is waiting for mu to say so
	}
	p.child = nil
	p.accord.notePeak(p.id(), c.Pid)
	p.endedS += processorSeconds(c.Pid)
	if grace > 0 && !c.paused {
		_ = c.Signal(syscall.SIGTERM)
		select {
		case <-c.alive.Done():
		case <-time.After(grace):
		}
	}
	_ = c.Kill()
	<-c.alive.Done()
}

func (p *process) retire() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.retired = true
	p.end(stopGrace)
}

// saveClock gives the process a file of its own only while it is skewed.
// Otherwise it has a link to the true clock, so that one write sets them all.
func (p *process) saveClock() error {
	if p.skewS != 0 {
		setting := p.accord.clock.Setting()
		setting.SkewS = p.skewS
		return setting.Save(p.clockPath)
	}
	if _, err := os.Readlink(p.clockPath); err == nil {
		return nil
	}
	if err := os.Symlink(trueClockFile, p.clockPath+".new"); err != nil {
		return err
	}
	return os.Rename(p.clockPath+".new", p.clockPath)
}

// retime tells the child that its clock has changed. The caller holds mu.
func (p *process) retime() error {
	c := p.child
	if c == nil {
		return nil
	}
	if err := p.saveClock(); err != nil {
		return err
	}
	// A process opens its clock before it listens. Until then, SIGHUP would kill it.
	go func() {
		select {
		case <-c.listening:
			_ = c.Signal(syscall.SIGHUP)
		case <-c.alive.Done():
		}
	}()
	return nil
}
