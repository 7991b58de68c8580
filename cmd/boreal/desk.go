package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/world/charter"
)

// A desk is what a client command works with: one nation's API, and a place to
// show the answer.
type desk struct {
	*client.Client
	out    io.Writer
	asJSON bool
	// patience bounds a command that ends by itself. Those that follow stop it once they
	// are connected, and a download, a list or a file of orders gives it another timeout whenever more comes.
	patience *time.Timer
	timeout  time.Duration
	status   *client.Status // fetched on first use
	writeID  string         // of the write that is being repeated
	dated    string         // for each time of day that was read, the words that tell a repeat its date
}

const defaultTimeout = 15 * time.Second

type deskFlags struct {
	profile, nation, token, charter string
	endpoints                       []string
	timeout                         time.Duration
	asJSON                          bool
	writeID                         string
	keyFolders                      []string
}

// atDesk makes cmd a client command. Give cmd its own flags first.
func atDesk(cmd *cobra.Command, run func(ctx context.Context, d *desk, args []string) error) *cobra.Command {
	var f deskFlags
	flags := cmd.Flags()
	flags.StringVar(&f.profile, "profile", "", "the `file` with endpoints and tokens ($BOREAL_PROFILE; default "+client.DefaultProfilePath+")")
	flags.StringVarP(&f.nation, "nation", "n", "", "act as this `nation`, by name or number ($BOREAL_NATION; default the profile's first)")
	flags.StringVar(&f.charter, "charter", "", "take endpoints and their keys from this charter `file` ($BOREAL_CHARTER)")
	flags.StringSliceVar(&f.endpoints, "endpoint", nil, "the replicas' `host:port`s ($BOREAL_ENDPOINT)")
	flags.StringVar(&f.token, "token", "", "the token; $BOREAL_TOKEN keeps it out of the process list")
	flags.DurationVar(&f.timeout, "timeout", defaultTimeout, "how long to keep trying the replicas")
	flags.BoolVar(&f.asJSON, "json", false, "print JSON, one value a line")
	flags.StringArrayVar(&f.keyFolders, "keys", nil, "prove the nation's keys from the *.key files under this `folder`, if a replica asks ($BOREAL_KEYS); may be repeated")
	cobra.CheckErr(flags.MarkHidden("keys")) // the error that calls for it says so
	flags.StringVar(&f.writeID, "write-id", "", "repeat the write that has this `id`")
	cobra.CheckErr(flags.MarkHidden("write-id")) // the error that calls for it says so
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("nation", f.offerNations))
	flags.VisitAll(readStrictly)
	if cmd.Args == nil {
		cmd.Args = cobra.NoArgs
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		access, err := f.access()
		if err != nil {
			return err
		}
		config := access.Config()
		config.StopAtHalt = true
		if config.NationKey, err = keyFinder(f.keyFolders); err != nil {
			return err
		}
		c, err := client.New(config)
		if err != nil {
			return err
		}
		defer c.Close()
		ctx, giveUp := context.WithCancelCause(cmd.Context())
		defer giveUp(nil)
		patience := time.AfterFunc(f.timeout, func() { giveUp(fmt.Errorf("gave up after %v", f.timeout)) })
		defer patience.Stop()
		d := &desk{Client: c, out: cmd.OutOrStdout(), asJSON: f.asJSON, patience: patience, timeout: f.timeout, writeID: f.writeID}
		if err := f.checkNation(ctx, d); err != nil {
			return err
		}
		return interruptibly(cmd.Context(), func() error { return d.adviseOnWrite(run(client.WithWriteID(ctx, f.writeID), d, args)) })
	}
	return cmd
}

// adviseOnWrite says how to repeat a write that got no answer, so that it can't take effect later as well.
func (d *desk) adviseOnWrite(err error) error {
	if write, ok := errors.AsType[*client.UnansweredWrite](err); ok {
		return fmt.Errorf("%w\nIt may yet take effect. To settle that, repeat the command with --write-id %s%s", err, write.ID, d.dated)
	}
	if problem, ok := errors.AsType[*client.Problem](err); ok && problem.Code == client.CodeIDReused && problem.Field == client.WriteHeader {
		// A time such as 2h moves with the clock, so the very same command can come here.
		return fmt.Errorf("the write %s has been decided, with other times or contents, and can take no further effect: look at how things stand", d.writeID)
	}
	return err
}

// checkNation fails if endpoints that were given by hand are not those of the nation that was named.
func (f deskFlags) checkNation(ctx context.Context, d *desk) error {
	nation := cmp.Or(f.nation, os.Getenv("BOREAL_NATION"))
	if nation == "" || len(f.givenEndpoints()) == 0 {
		return nil
	}
	status, err := d.accord(ctx)
	if err == nil && !isNamed(nation, status.Name, status.Nation) {
		err = fmt.Errorf("you named the nation %q, but the endpoints are %s's", nation, printable(status.Name))
	}
	return err
}

// findReplica makes a read, so that the first write goes to a replica that is in touch with its majority.
// An attempt that was left at any other would put a no in doubt, however often the command was run.
// The write goes ahead if the read fails, since it may have room where reads have none.
func (d *desk) findReplica(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, d.timeout/10)
	defer cancel()
	_, _ = d.Whoami(ctx)
}

// givenEndpoints leaves the environment's out if a flag names a profile or a charter.
func (f deskFlags) givenEndpoints() []string {
	if list := os.Getenv("BOREAL_ENDPOINT"); list != "" && len(f.endpoints) == 0 && f.profile == "" && f.charter == "" {
		return strings.Split(list, ",")
	}
	return f.endpoints
}

// offerNations completes a nation's name from the profile, if there is one.
func (f *deskFlags) offerNations(*cobra.Command, []string, string) (names []string, _ cobra.ShellCompDirective) {
	if profile, err := client.LoadProfile(profilePath(f.profile)); err == nil {
		for _, access := range profile.Nations {
			names = append(names, access.Name)
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}

// access prefers flags to the environment, and that to the charter or profile.
func (f deskFlags) access() (access client.Access, err error) {
	nation := cmp.Or(f.nation, os.Getenv("BOREAL_NATION"))
	profile := cmp.Or(f.profile, os.Getenv("BOREAL_PROFILE"))
	endpoints, path := f.givenEndpoints(), f.charter
	if f.profile == "" {
		path = cmp.Or(path, os.Getenv("BOREAL_CHARTER"))
	}
	if path != "" {
		access, err = accessByCharter(path, nation)
	} else if profile != "" || len(endpoints) == 0 {
		// The default profile's token is never sent to endpoints that it doesn't name.
		access, err = accessByProfile(profilePath(profile), nation)
	}
	if err != nil {
		return access, err
	}
	token, remedy := os.Getenv("BOREAL_TOKEN"), "set BOREAL_TOKEN, or name a --profile that has one"
	if len(endpoints) > 0 {
		access.Endpoints = endpoints
	} else if list := os.Getenv("BOREAL_ENDPOINT"); list != "" && !shareAReplica(strings.Split(list, ","), access.Endpoints) {
		// The flag may lead to another nation, which could act with this token.
		token, remedy = "", "BOREAL_TOKEN goes with BOREAL_ENDPOINT, which names none of these replicas; unset that, or give --token"
	} else if own := os.Getenv("BOREAL_NATION"); own != "" && !isNamed(own, access.Name, access.Nation) {
		token, remedy = "", "BOREAL_TOKEN goes with BOREAL_NATION, which names another nation; unset that, or give --token"
	}
	if access.Token = cmp.Or(f.token, token, access.Token); access.Token == "" {
		return access, errors.New("no token: " + remedy)
	}
	return access, nil
}

func shareAReplica(some, others []string) bool {
	bare := strings.NewReplacer("https://", "", "http://", "", "/", "").Replace
	return slices.ContainsFunc(some, func(one string) bool {
		return slices.ContainsFunc(others, func(other string) bool { return bare(one) == bare(other) })
	})
}

// profilePath prefers a flag to the environment, and that to the profile that
// `boreal up` writes.
func profilePath(flag string) string {
	dir := cmp.Or(os.Getenv("BOREAL_DIR"), filepath.Dir(client.DefaultProfilePath))
	return cmp.Or(flag, os.Getenv("BOREAL_PROFILE"), filepath.Join(dir, filepath.Base(client.DefaultProfilePath)))
}

func accessByProfile(path, nation string) (client.Access, error) {
	profile, err := client.LoadProfile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return client.Access{}, fmt.Errorf(`there is no profile at %s: run "boreal up" in this folder, or give --profile, --charter or --endpoint`, path)
	} else if err != nil {
		return client.Access{}, err
	}
	i := slices.IndexFunc(profile.Nations, func(a client.Access) bool { return nation == "" || isNamed(nation, a.Name, a.Nation) })
	if i < 0 {
		return client.Access{}, fmt.Errorf("the profile %s has no nation %q", path, nation)
	}
	return profile.Nations[i], nil
}

func accessByCharter(path, nation string) (access client.Access, err error) {
	if nation == "" {
		return access, errors.New("--charter needs --nation")
	}
	c, err := charter.Load(path)
	if err != nil {
		return access, err
	}
	if access.Nation, err = c.FindNation(nation); err != nil {
		return access, err
	}
	access.Name = c.Nations[access.Nation].Name
	rosters, err := roster.InFile(c)
	if err != nil {
		return access, err
	}
	for _, replica := range rosters.Charter().Nations[access.Nation].Replicas {
		// Addresses aren't signed, so none may choose to go without the proof of a key.
		access.Endpoints = append(access.Endpoints, "https://"+replica.API)
		access.Keys = append(access.Keys, replica.Key)
	}
	return access, nil
}

func isNamed(given, name string, number int) bool {
	return strings.EqualFold(given, name) || number >= 0 && given == strconv.Itoa(number)
}

// accord returns the status, for its mission time and its nations' names.
func (d *desk) accord(ctx context.Context) (*client.Status, error) {
	if d.status == nil {
		status, err := d.Status(ctx)
		if err != nil {
			return nil, err
		}
		d.status = &status
	}
	return d.status, nil
}

// nationNames returns the nations' names by number.
func (d *desk) nationNames(ctx context.Context) ([]string, error) {
	status, err := d.accord(ctx)
	if err != nil {
		return nil, err
	}
	names := make([]string, len(status.Partners)+1)
	names[status.Nation] = status.Name
	for _, partner := range status.Partners {
		names[partner.Nation] = partner.Name
	}
	return names, nil
}

// needNation takes a name or a number.
func (d *desk) needNation(ctx context.Context, given string) (int, error) {
	names, err := d.nationNames(ctx)
	if err != nil {
		return 0, err
	}
	for nation, name := range names {
		if isNamed(given, name, nation) {
			return nation, nil
		}
	}
	return 0, fmt.Errorf("there is no nation %q: the Accord has %s", given, strings.Join(names, ", "))
}

// findNation is needNation for a flag that may be left out.
func (d *desk) findNation(ctx context.Context, given string) (*int, error) {
	if given == "" {
		return nil, nil
	}
	nation, err := d.needNation(ctx, given)
	return &nation, err
}
