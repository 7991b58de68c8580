package main

import (
	"context"
	"encoding/base64"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/platform/durable"
)

const startAnew = `Start it from a fresh "boreal charter export FILE".`

func init() {
	show := clientCommand(&cobra.Command{Use: "roster", Short: "Show or change this nation's own replicas and stations, which takes no vote"},
		func(ctx context.Context, d *desk, _ []string) error { return d.showRoster(d.Roster(ctx)) })
	heard := clientCommand(&cobra.Command{Use: "heard", Short: "Ask every replica and station whether it has the newest roster"}, showHearings)
	retire := clientCommand(&cobra.Command{Use: "retire-station STATION", Short: "Retire a station for good; close it first, to lose no contact", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, d *desk, args []string) error {
			station, err := d.lookUpOwnStation(ctx, args[0])
			if err != nil {
				return err
			}
			return d.showRoster(d.RetireStation(ctx, station))
		})
	show.AddCommand(heard, addStationCommand(), retire, changeStationCommand(), changeReplicaCommand())
	root.AddCommand(show)
}

func addKeyFlag(cmd *cobra.Command, key *[]byte) {
	cmd.Flags().BytesBase64Var(key, "key", nil, `its new public key, as "boreal keys new" prints it`)
}

func addStationCommand() *cobra.Command {
	var station client.NewStation
	cmd := &cobra.Command{
		Use: "add-station NAME", Short: "Add a station", Args: cobra.ExactArgs(1),
		Example: `  boreal roster add-station Vardo --lon 31.1 --lat 70.4 --address vardo.example:7400 --key "$PUBLIC_KEY"`,
	}
	flags := cmd.Flags()
	flags.Float64Var(&station.Position[0], "lon", 0, "its longitude, in `degrees` east")
	flags.Float64Var(&station.Position[1], "lat", 0, "its latitude, in `degrees` north")
	flags.Float64Var(&station.MaskDeg, "mask", 5, "the lowest elevation at which it can talk, in `degrees`")
	flags.IntVar(&station.Antennas, "antennas", 4, "how many satellites it can serve at once")
	flags.StringVar(&station.Address, "address", "", "the `host:port` at which every nation can reach it")
	addKeyFlag(cmd, &station.Key)
	requireFlags(cmd, "lon", "lat", "address", "key")
	return clientCommand(cmd, func(ctx context.Context, d *desk, args []string) error {
		station.Name = args[0]
		added, err := d.AddStation(ctx, station)
		if err != nil {
			return err
		}
		if d.asJSON {
			return d.printJSON(added)
		}
		_, err = fmt.Fprintf(d.out, "%s is station %d. %s\n", printable(added.Name), added.Station, startAnew)
		return err
	})
}

func changeStationCommand() *cobra.Command {
	var change client.StationChange
	cmd := &cobra.Command{Use: "change-station STATION", Short: "Replace a station's key or address", Args: cobra.ExactArgs(1)}
	cmd.Long = cmd.Short + ".\n\nThe old key is refused at once. " + startAnew
	addKeyFlag(cmd, &change.Key)
	cmd.Flags().StringVar(&change.Address, "address", "", "its new `host:port`")
	cmd.MarkFlagsOneRequired("key", "address")
	return clientCommand(cmd, func(ctx context.Context, d *desk, args []string) error {
		station, err := d.lookUpOwnStation(ctx, args[0])
		if err != nil {
			return err
		}
		return d.showRoster(d.ChangeStation(ctx, station, change))
	})
}

func changeReplicaCommand() *cobra.Command {
	var change client.ReplicaChange
	cmd := &cobra.Command{Use: "change-replica NUMBER", Short: "Replace a replica's key or addresses", Args: cobra.ExactArgs(1)}
	cmd.Long = cmd.Short + ".\n\nThe replica is shut out at once, and its siblings carry on. " + startAnew
	addKeyFlag(cmd, &change.Key)
	cmd.Flags().StringVar(&change.Address, "address", "", "its new `host:port` for other processes")
	cmd.Flags().StringVar(&change.API, "api", "", "its new `host:port` for clients")
	cmd.Flags().BoolVar(&change.Force, "force", false, "go ahead though the other replicas are no majority just now")
	cmd.MarkFlagsOneRequired("key", "address", "api")
	return clientCommand(cmd, func(ctx context.Context, d *desk, args []string) error {
		replica, err := strconv.Atoi(args[0])
		if err != nil {
			return fmt.Errorf(`%q is not a replica's number: "boreal roster" lists them`, args[0])
		}
		return d.showRoster(d.ChangeReplica(ctx, replica, change))
	})
}

// lookUpOwnStation is lookUpStation, but knows the nation's retired stations too.
func (d *desk) lookUpOwnStation(ctx context.Context, given string) (int, error) {
	roster, err := d.Roster(ctx)
	for _, s := range roster.Stations {
		if isNamed(given, s.Name, s.Station) {
			return s.Station, nil
		}
	}
	if err != nil {
		return 0, err
	}
	return d.lookUpStation(ctx, given) // the nation will say whose it is
}

func (d *desk) showRoster(roster client.Roster, err error) error {
	if err != nil {
		return err
	}
	if d.asJSON {
		return d.printJSON(roster)
	}
	fmt.Fprintf(d.out, "Version %d. The nation may add %d more stations.\n", roster.Version, roster.MayAdd)
	table := d.table()
	table.head("PROCESS|NAME|ADDRESS|API|KEY|RETIRED")
	for _, r := range roster.Replicas {
		table.row(fmt.Sprint("replica ", r.Replica), "", r.Address, r.API, base64.StdEncoding.EncodeToString(r.Key), "")
	}
	for _, s := range roster.Stations {
		table.row(fmt.Sprint("station ", s.Station), s.Name, s.Address, "", base64.StdEncoding.EncodeToString(s.Key), wordIf(s.Retired, "yes"))
	}
	return table.Flush()
}

func showHearings(ctx context.Context, d *desk, _ []string) error {
	hearings, err := d.Hearings(ctx)
	if err != nil {
		return err
	}
	names, err := d.nationNames(ctx)
	if err != nil {
		return err
	}
	show := func(h client.Hearers) string {
		text := fmt.Sprintf("%d of %d", len(h.Heard), len(h.Heard)+len(h.Behind)+len(h.Silent))
		return text + wordIf(len(h.Behind) > 0, "; behind: "+showNumbers(h.Behind, "")) + wordIf(len(h.Silent) > 0, "; silent: "+showNumbers(h.Silent, ""))
	}
	return showRows(d, "NATION|REPLICAS THAT HAVE HEARD|STATIONS", func(h client.Hearing) []any {
		return []any{names[h.Nation], show(h.Replicas), show(h.Stations)}
	}, hearings...)
}

func charterExportCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "export FILE", Short: "Save the running Accord's charter, with every change so far", Args: cobra.ExactArgs(1)}
	cmd.Long = cmd.Short + `.

A new satellite, station or nation starts from this file, and so does a process
with a new key or address. Every change in it is signed, so it may come from any
nation. Compare the fingerprint that "boreal charter check" prints.`
	return clientCommand(cmd, func(ctx context.Context, d *desk, args []string) error {
		file, err := d.Charter(ctx, "")
		if err == nil {
			err = durable.Replace(args[0], []byte(file.Text), 0o644)
		}
		if err == nil && !d.asJSON {
			_, err = fmt.Fprintf(d.out, "Saved the charter in %s, with every change so far.\n", args[0])
		}
		return err
	})
}
