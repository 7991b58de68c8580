package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"path/filepath"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/world/charter"
)

// welcome readies a started Accord for its user, sets its clock going, and says
// what to do next.
func welcome(ctx context.Context, accord *launch.Accord, labURL, program string, screen *upScreen) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var profile client.Profile
	var path string
	for _, role := range []client.Role{client.Read, client.Task, client.Administer} {
		path = filepath.Join(accord.Dir(), fmt.Sprintf("profile-%s.json", role))
		profile = client.Profile{}
		if role == client.Administer {
			path, profile.LabURL = filepath.Join(accord.Dir(), filepath.Base(client.DefaultProfilePath)), labURL
		}
		if err := saveProfile(ctx, accord, &profile, path, role); err != nil {
			return err
		}
	}
	satellite := soonestSatellite(ctx, accord, profile.Nations[0])
	setting, err := accord.Run()
	if err != nil {
		return err
	}

	c := accord.Charter
	var text strings.Builder
	how := "founded"
	if accord.Resumed {
		how = "resumed"
	}
	fmt.Fprintf(&text, "\nThe Accord is ready, %s with %d nations, %d stations and %d satellites.\n", how, len(c.Nations), c.CountStations(), len(c.Satellites))
	fmt.Fprintf(&text, "Mission time is %s, and runs at %g times real speed.\n\n", setting.Mission.Format(time.RFC3339), setting.Speed)
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, access := range profile.Nations {
		fmt.Fprintf(table, "  %d\t%s\t%s\n", access.Nation, access.Name, strings.Join(access.Endpoints, "\t"))
	}
	table.Flush()
	first := profile.Nations[0]
	fmt.Fprintf(&text, "\n%s's console:  %s/console/#token=%s\n", first.Name, first.Endpoints[0], first.Token)
	fmt.Fprintf(&text, "Tokens are in %s, and logs in %s.\n", path, accord.LogDir())
	fmt.Fprintf(&text, "\nIn another terminal, send a first order and watch it run:\n\n")
	if usual, _ := filepath.Abs(client.DefaultProfilePath); usual != path {
		fmt.Fprintf(&text, "  export BOREAL_PROFILE='%s'\n", strings.ReplaceAll(path, "'", `'\''`))
	}
	fmt.Fprintf(&text, "  %s order submit --satellite %d --wait\n", program, satellite)
	fmt.Fprintf(&text, "\nTo break things, see %q. Ctrl-C stops everything.", program+" lab")
	screen.say(text.String())
	return nil
}

// saveProfile gives each nation a token of one role. It keeps those of the last
// run that still work, so that a console stays signed in.
func saveProfile(ctx context.Context, accord *launch.Accord, profile *client.Profile, path string, role client.Role) error {
	old, _ := client.LoadProfile(path) // with none, every token is new
	profile.Nations = make([]client.Access, len(accord.Charter.Nations))
	var making errgroup.Group
	for n, nation := range accord.Charter.Nations {
		access := &profile.Nations[n]
		*access = client.Access{Nation: n, Name: nation.Name, Endpoints: accord.APIs(n)}
		making.Go(func() (err error) {
			if n < len(old.Nations) {
				if access.Token = old.Nations[n].Token; hasRole(ctx, *access, role) {
					return nil
				}
			}
			access.Token = accord.Token(n)
			if access.Token, err = makeToken(ctx, *access, role); err != nil {
				return fmt.Errorf("making a token for %s: %w", nation.Name, err)
			}
			return nil
		})
	}
	if err := making.Wait(); err != nil {
		return err
	}
	return profile.Save(path)
}

func hasRole(ctx context.Context, access client.Access, role client.Role) bool {
	c, err := client.New(access.Config())
	if err != nil {
		return false
	}
	defer c.Close()
	token, err := c.Whoami(ctx)
	return err == nil && token.Role == role
}

func makeToken(ctx context.Context, administrator client.Access, role client.Role) (string, error) {
	c, err := client.New(administrator.Config())
	if err != nil {
		return "", err
	}
	defer c.Close()
	// An election can lose the answer, and the secret with it. Then only a new
	// name will do.
	for attempt := 1; ; attempt++ {
		token, err := c.CreateToken(ctx, fmt.Sprintf("up-%s-%s", role, strings.ToLower(rand.Text()[:4])), role)
		if token.Secret != "" { // even a halted nation's, which is not confirmed
			return token.Secret, nil
		} else if attempt == 5 {
			return "", err
		}
	}
}

// soonestSatellite picks the imager that will be first to run an order and
// report it, for a user who takes half a minute to send one. Any satellite
// would do, so it settles for the first if it can't find out.
func soonestSatellite(ctx context.Context, accord *launch.Accord, access client.Access) (best int) {
	c, err := client.New(access.Config())
	if err != nil {
		return 0
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	sent := accord.Clock().Now() + int64(min(30*accord.Speed(), 1800))
	read := func(paging client.Paging) (client.Page[client.Pass], error) {
		return c.Passes(ctx, client.PassFilter{Paging: paging})
	}
	const windowWithinS = 240 // of the end of the pass that takes the order up
	ran, soonest := map[int]int64{}, int64(math.MaxInt64)
	for pass, err := range client.All(client.Paging{}, read) {
		if err != nil || pass.Start.Unix() > soonest {
			break
		}
		if accord.Charter.Satellites[pass.Satellite].Kind != charter.Imaging || pass.Cutoff.Unix() < sent {
			continue
		}
		at, loaded := ran[pass.Satellite]
		if !loaded {
			ran[pass.Satellite] = pass.End.Unix() + windowWithinS
			continue
		}
		// A satellite reports at both ends of a pass.
		for _, report := range []int64{pass.Start.Unix(), pass.End.Unix()} {
			if report > at && report < soonest {
				best, soonest = pass.Satellite, report
			}
		}
	}
	return best
}
