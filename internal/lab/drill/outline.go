package drill

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/workload"
	"accord.example/boreal/internal/platform/clock"
)

// outlineDigest covers what the drill and every machine must agree on: the header but for its score, the faults, the machines and the start.
func outlineDigest(w *workload.Workload, spread launch.Spread) string {
	hash := sha256.New()
	header, lines := w.Header, json.NewEncoder(hash)
	header.Score = nil
	_ = lines.Encode([]any{header, spread.Hosts, spread.Start.UnixNano()}) // all of a workload can be written
	for _, e := range w.Events {
		if e.Fault != nil {
			_ = lines.Encode(e)
		}
	}
	return fmt.Sprintf("%x", hash.Sum(nil))
}

func hostURL(spread launch.Spread, host string) string {
	return "http://" + net.JoinHostPort(host, strconv.Itoa(spread.Port))
}

// checkOutlines waits for every machine to say that it plays what the drill does. The record would otherwise tell of distances and cuts that never were.
func checkOutlines(ctx context.Context, w *workload.Workload, spread launch.Spread) error {
	if time.Now().After(spread.Start) {
		return errors.New("the time to start has passed; choose a later --start")
	}
	ctx, cancel := context.WithDeadline(ctx, spread.Start)
	defer cancel()
	asking, ctx := errgroup.WithContext(ctx)
	ours := outlineDigest(w, spread)
	compare := func(body io.Reader) error {
		theirs, err := io.ReadAll(io.LimitReader(body, 1024))
		if err == nil && string(theirs) != ours {
			err = errors.New("it has another header, other faults, or other --hosts or --start than the drill")
		}
		return err
	}
	for _, host := range spread.Hosts {
		asking.Go(func() error {
			for {
				err := get(ctx, hostURL(spread, host)+"/outline", spread.Token("hosts"), compare)
				if err == nil {
					return nil
				} else if _, notUp := errors.AsType[*net.OpError](err); !notUp || !clock.Pause(ctx, 100*time.Millisecond) {
					return fmt.Errorf("machine %s: %w", host, err)
				}
			}
		})
	}
	return asking.Wait()
}
