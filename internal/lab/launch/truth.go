package launch

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"

	"accord.example/boreal/internal/world/truth"
)

func (f *folder) withTruth(args ...string) []string {
	if _, err := os.Stat(f.path(truthFile)); err != nil {
		return args
	}
	return append(args, "--truth", f.path(truthFile))
}

// Truth says where the satellites really are.
func (a *Accord) Truth() (truth.Truth, error) {
	t, err := truth.Load(a.folder.path(truthFile))
	if errors.Is(err, fs.ErrNotExist) {
		return t, nil
	}
	return t, err
}

// Burn changes a satellite's true speed along its track, now. It is not safe for concurrent use.
func (a *Accord) Burn(satellite int, ms float64) error {
	t, err := a.Truth()
	switch {
	case err != nil:
		return err
	case !t.Drifts && t.Burns == nil:
		return errors.New("this Accord's satellites fly the charter's orbits exactly; only the physical fleet can burn")
	case !(math.Abs(ms) <= truth.MaxBurnMS):
		return fmt.Errorf("the burn is %v m/s; it must be within %d either way", ms, truth.MaxBurnMS)
	}
	t.Burns = append(t.Burns, truth.Burn{Satellite: satellite, At: a.clock.Now(), MS: ms})
	return t.Save(a.folder.path(truthFile))
}
