package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
)

// pinScript stands in for the program, so that a replica is pinned before its
// runtime counts its cores.
const pinScript = `#!/bin/sh
program=$(dirname "$0")/boreal
for argument; do
	[ "$previous" = --replica ] && cores=$(echo %s %s %s | cut -d " " -f $((argument + 1)))
	previous=$argument
done
[ "$1" = node ] && [ -n "$cores" ] || exec "$program" "$@"
unset GOMAXPROCS
exec taskset -c "$cores" "$program" "$@"
`

// startBoreal runs a whole one-nation Accord, so its leader also seals and
// sends what it grants. Any replica takes orders, so the connections go to each
// in turn, as behind a load balancer, unless they are all for the leader.
func startBoreal(ctx context.Context, leaderOnly bool) (t *target, err error) {
	folder, err := os.MkdirTemp("", "bench-boreal-")
	if err != nil {
		return nil, err
	}
	var accord *launch.Accord
	stop := func() {
		if accord != nil {
			accord.Stop()
		}
		os.RemoveAll(folder)
	}
	defer func() {
		if err != nil {
			stop()
		}
	}()
	pinned, err := buildPinned(ctx, folder)
	if err != nil {
		return nil, err
	}
	accord, err = launch.Start(ctx, launch.Config{
		Dir: filepath.Join(folder, "accord"), Binary: pinned, Size: oneNation, SatellitesPerProcess: 20, Speed: missionSpeed,
		OnCrash: func(crash launch.Crash) { fmt.Fprintln(os.Stderr, crash) },
	})
	if err != nil {
		return nil, err
	}
	leader, err := accord.LeaderOf(ctx, 0)
	if err != nil {
		return nil, err
	}
	apis, connected := accord.APIs(0), 0
	if leaderOnly {
		apis = apis[leader : leader+1]
	}
	connectWith := func(token string) connector {
		return func(ctx context.Context) (sender, error) {
			connected++
			return httpSender(ctx, strings.TrimPrefix(apis[connected%len(apis)], "http://"), token)
		}
	}
	return &target{
		connections: 4096, stop: stop, connect: connectWith(accord.Token(0)),
		newDesk: func(ctx context.Context, name string) (connector, error) {
			admin, err := client.New(client.Config{Endpoints: accord.APIs(0), Token: accord.Token(0)})
			if err != nil {
				return nil, err
			}
			defer admin.Close()
			token, err := admin.CreateToken(ctx, name, client.Task)
			return connectWith(token.Secret), err
		},
		saved: func(ctx context.Context) ([]grant, error) { return savedByBoreal(ctx, accord) },
		begin: func(context.Context) error {
			_, err := accord.Run()
			return err
		},
	}, nil
}

// buildBoreal builds the checkout that this benchmark is in, as its own go.mod says.
func buildBoreal(ctx context.Context, folder string) (program string, err error) {
	program = filepath.Join(folder, "boreal")
	checkout, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", "accord.example/boreal").Output()
	if err != nil {
		return "", fmt.Errorf("finding Boreal's source (run this from inside its checkout): %w", err)
	}
	build := exec.CommandContext(ctx, "go", "build", "-o", program, "./cmd/boreal")
	build.Dir, build.Stderr = strings.TrimSpace(string(checkout)), os.Stderr
	if err := build.Run(); err != nil {
		return "", fmt.Errorf("building Boreal: %w", err)
	}
	return program, nil
}

func buildPinned(ctx context.Context, folder string) (script string, err error) {
	if _, err := buildBoreal(ctx, folder); err != nil {
		return "", err
	}
	script = filepath.Join(folder, "pinned")
	of := func(replica int) string { return cores(replica*replicaCores, (replica+1)*replicaCores) }
	return script, os.WriteFile(script, fmt.Appendf(nil, pinScript, of(0), of(1), of(2)), 0o700)
}

func savedByBoreal(ctx context.Context, accord *launch.Accord) ([]grant, error) {
	if crashes := accord.Crashes(); len(crashes) > 0 {
		return nil, crashes[0]
	}
	desk, err := client.New(client.Config{Endpoints: accord.APIs(0), Token: accord.Token(0)})
	if err != nil {
		return nil, err
	}
	defer desk.Close()
	var grants []grant
	for order, err := range client.EvenIfIncomplete(desk.AllOrders(ctx, client.OrderFilter{Paging: client.Paging{Limit: 10_000}})) {
		if err != nil {
			return nil, err
		}
		if order.State == client.Expired {
			return nil, fmt.Errorf("order %s expired (%s), though nothing was broken", order.ID, order.Reason)
		}
		if order.Window != nil {
			grants = append(grants, grant{ID: order.ID, Satellite: *order.Satellite, Start: order.Window.Start.Unix(), End: order.Window.End.Unix()})
		}
	}
	return grants, nil
}
