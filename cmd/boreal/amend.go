package main

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func init() {
	list := clientCommand(&cobra.Command{Use: "list", Short: "List the amendments, with who has signed and who has heard"}, func(ctx context.Context, d *desk, _ []string) error {
		amendments, err := d.Amendments(ctx)
		if err != nil {
			return err
		}
		return d.showAmendments(ctx, amendments...)
	})
	show := clientCommand(&cobra.Command{Use: "show AMENDMENT", Short: "Print all of an amendment, to check before signing it", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, d *desk, args []string) error {
			amendment, err := d.Amendment(ctx, args[0])
			if err != nil {
				return err
			}
			encoder := json.NewEncoder(d.out)
			encoder.SetIndent("", wordIf(!d.asJSON, "  "))
			return encoder.Encode(amendment)
		})
	sign := clientCommand(&cobra.Command{Use: "sign AMENDMENT", Short: "Sign an amendment; this can't be taken back", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, d *desk, args []string) error {
			amendment, err := d.Sign(ctx, args[0])
			if err != nil {
				return err
			}
			return d.showAmendments(ctx, amendment)
		})
	root.AddCommand(commandGroup("amend", "Change the charter, with the signatures of more than two thirds of the nations",
		list, show, sign, addSatelliteCommand(), retireSatelliteCommand(), admitCommand(), replaceKeyCommand(), recoverCommand(), giveShareCommand(), upholdCommand()))
}

// amendmentCommand makes a command that proposes and signs the change that write fills in.
func amendmentCommand(cmd *cobra.Command, write func(ctx context.Context, d *desk, arg string, change *client.Change) error) *cobra.Command {
	var change client.Change
	cmd.Args = cobra.ExactArgs(strings.Count(cmd.Use, " "))
	cmd.Flags().StringVar(&change.Reason, "reason", "", "why, for the partners to read")
	return clientCommand(cmd, func(ctx context.Context, d *desk, args []string) error {
		if err := write(ctx, d, strings.Join(args, ""), &change); err != nil {
			return err
		}
		amendment, err := d.Amend(ctx, change)
		if err != nil {
			return err
		}
		return d.showAmendments(ctx, amendment)
	})
}

func addSatelliteCommand() *cobra.Command {
	var s client.NewSatellite
	cmd := &cobra.Command{Use: "add-satellite NAME", Short: "Propose, and sign, to add a satellite",
		Example: "  boreal amend add-satellite Tern --like 0 --orbit tern.tle --address 192.0.2.7:7400 --key KEY --seal-key KEY"}
	flags := cmd.Flags()
	elements := flags.String("orbit", "", "a `file` with its elements, as a TLE or an OMM")
	like := flags.String("like", "", "a `satellite` whose budgets and hardware it has")
	model := flags.String("model", "", "a JSON `file` with its budgets and hardware, named as under a charter's models")
	pilot := flags.String("pilot", "", "the `nation` that flies it (default this one)")
	shares := flags.StringToInt64("shares", nil, "its owners' weights, such as Aldmark=2,Brennia=1 (default the founders' shares)")
	flags.StringVar(&s.Address, "address", "", "its `host:port`")
	flags.BytesBase64Var(&s.Key, "key", nil, `its public key, as "boreal keys show" prints it`)
	flags.BytesBase64Var(&s.SealKey, "seal-key", nil, "its seal_key, likewise")
	requireFlags(cmd, "orbit", "address", "key", "seal-key")
	cmd.MarkFlagsOneRequired("like", "model")
	cmd.MarkFlagsMutuallyExclusive("like", "model")
	return amendmentCommand(cmd, func(ctx context.Context, d *desk, name string, change *client.Change) error {
		text, err := os.ReadFile(*elements)
		s.Name, s.Elements, change.AddSatellite = name, string(text), &s
		if err == nil {
			s.Pilot, err = d.optionalNation(ctx, *pilot)
		}
		if err == nil {
			s.Shares, err = d.sharesByNumber(ctx, *shares)
		}
		if err != nil {
			return err
		}
		if *like != "" {
			s.Like = new(int)
			*s.Like, err = d.lookUpSatellite(ctx, *like)
			return err
		}
		if text, err = os.ReadFile(*model); err != nil {
			return err
		}
		decoder := json.NewDecoder(strings.NewReader(string(text)))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&s.Model); err != nil {
			return fmt.Errorf("%s: %w", *model, err)
		}
		return nil
	})
}

func (d *desk) sharesByNumber(ctx context.Context, byName map[string]int64) (shares []int64, _ error) {
	for name, share := range byName {
		nation, err := d.lookUpNation(ctx, name)
		if err != nil {
			return nil, err
		}
		shares = append(shares, make([]int64, max(0, nation+1-len(shares)))...)
		shares[nation] = share
	}
	return shares, nil
}

func retireSatelliteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "retire-satellite SATELLITE", Short: "Propose, and sign, to retire a satellite for good"}
	return amendmentCommand(cmd, func(ctx context.Context, d *desk, name string, change *client.Change) (err error) {
		change.RetireSatellite = new(client.Retirement)
		change.RetireSatellite.Satellite, err = d.lookUpSatellite(ctx, name)
		return err
	})
}

func admitCommand() *cobra.Command {
	var nation client.NewNation
	cmd := &cobra.Command{Use: "admit NAME", Short: "Propose, and sign, to admit a nation",
		Example: "  boreal amend admit Havnor --key KEY --replica 192.0.2.8:7100,192.0.2.8:7200,KEY"}
	cmd.Flags().BytesBase64Var(&nation.Key, "key", nil, `its charter key, as "boreal keys show" prints it`)
	replicas := cmd.Flags().StringArray("replica", nil, "a replica's `address,api,key`; give 1, 3 or 5")
	requireFlags(cmd, "key", "replica")
	return amendmentCommand(cmd, func(_ context.Context, _ *desk, name string, change *client.Change) (err error) {
		nation.Name, change.AdmitNation = name, &nation
		nation.Replicas, err = parseReplicas(*replicas)
		return err
	})
}

func parseReplicas(flags []string) (replicas []client.NewReplica, _ error) {
	for _, given := range flags {
		parts := strings.Split(given, ",")
		key, err := base64.StdEncoding.DecodeString(parts[len(parts)-1])
		if len(parts) != 3 || err != nil {
			return nil, errors.New("--replica takes an address for other processes, one for clients, and a public key in base64, with commas between")
		}
		replicas = append(replicas, client.NewReplica{Address: parts[0], API: parts[1], Key: key})
	}
	return replicas, nil
}

func replaceKeyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "replace-key NATION", Short: "Propose, and sign, to replace a nation's charter key",
		Long: `Propose, and sign, to replace a nation's charter key.

First put the new private key into the --mandate-keys folder of each of that nation's replicas.
Once the amendment has carried, the nations grant it the next mandate under the new key. Its
orders that have not run by then end as revoked.`}
	return newKeyCommand(cmd, client.NewKey{}, `the new public key, as "boreal keys show" prints it`)
}

// newKeyCommand makes a command that proposes to give a nation the charter key in --key.
func newKeyCommand(cmd *cobra.Command, key client.NewKey, keyUsage string) *cobra.Command {
	cmd.Flags().BytesBase64Var(&key.Key, "key", nil, keyUsage)
	requireFlags(cmd, "key")
	return amendmentCommand(cmd, func(ctx context.Context, d *desk, name string, change *client.Change) (err error) {
		change.ReplaceKey = &key
		key.Nation, err = d.lookUpNation(ctx, name)
		return err
	})
}

func upholdCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "uphold", Short: "Propose, and sign, to uphold carried motions that are too many for another amendment, or to end a pledge"}
	return amendmentCommand(cmd, func(_ context.Context, _ *desk, _ string, change *client.Change) error {
		change.Uphold = new(client.Upholding)
		return nil
	})
}

func (d *desk) showAmendments(ctx context.Context, amendments ...client.Amendment) error {
	names, err := d.nationNames(ctx)
	if err != nil {
		return err
	}
	return showRows(d, "AMENDMENT|TO|STATE|SIGNED|HEARD|SATELLITES HEARD|REASON", func(a client.Amendment) []any {
		state, satellites := a.State, ""
		switch a.State {
		case client.AmendmentOpen:
			state = fmt.Sprintf("%d of %d needed", len(a.Signers), a.Needed)
		case client.AmendmentSigned:
			state += wordIf(a.WaitsFor != "", "; waits for "+a.WaitsFor)
		case client.AmendmentCarried:
			state, satellites = fmt.Sprintf("carried as edition %d", a.Edition), strconv.Itoa(a.SatellitesHeard)
		}
		return []any{a.ID, a.Summary, state, showNations(a.Signers, names), showNations(a.Heard, names), satellites, a.Change.Reason}
	}, amendments...)
}
