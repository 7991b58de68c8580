package reunion

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/platform/clock"
)

// restart kills all the replicas, starts them again, and returns how long it takes until an order is granted.
func (a *accord) restart(ctx context.Context) (time.Duration, error) {
	for _, process := range a.processes {
		process.Process.Kill()
		process.Wait()
	}
	began := time.Now()
	for i, old := range a.processes {
		process := exec.Command(old.Path, old.Args[1:]...)
		process.Env, process.SysProcAttr = old.Env, old.SysProcAttr
		if err := process.Start(); err != nil {
			return 0, err
		}
		a.processes[i] = process
	}
	for clock.Pause(ctx, 50*time.Millisecond) {
		request := client.Request{ID: rand.Text(), Satellite: new(hotSatellites), DurationS: 1, EnergyJ: 1, StorageMB: 1}
		if o, err := a.desks[0].Submit(ctx, request); err == nil && o.State != client.Refused {
			break
		}
	}
	return time.Since(began), ctx.Err()
}

// memory says how much the largest replica has in memory, and the most that any has had.
func (a *accord) memory() string {
	most := func(field string) (mostKiB int) {
		for _, process := range a.processes {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", process.Process.Pid))
			_, rest, _ := strings.Cut(string(status), field)
			var kiB int
			fmt.Sscan(rest, &kiB)
			mostKiB = max(mostKiB, kiB)
		}
		return mostKiB
	}
	return fmt.Sprintf("%d MiB, and at most %d", most("VmRSS:")>>10, most("VmHWM:")>>10)
}
