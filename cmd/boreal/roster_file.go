package main

// These commands change the rosters in a charter's file.

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/rules/roster"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// editRosters changes the rosters in a charter's file.
func editRosters(path string, edit func(*roster.Set, *msg.Rosters) (*roster.Set, error)) error {
	c, err := charter.Load(path)
	if err != nil {
		return err
	}
	rosters, err := roster.InFile(c)
	saved := new(msg.Rosters)
	if err = errors.Join(err, saved.UnmarshalVT(c.Rosters)); err != nil {
		return err
	}
	if rosters, err = edit(rosters, saved); err != nil {
		return err
	}
	c.Rosters = msg.Encode(&msg.Rosters{Chains: rosters.All(), Grants: saved.Grants})
	return c.Save(path)
}

func rosterSaveCommand() *cobra.Command {
	return atDesk(&cobra.Command{
		Use: "save CHARTER", Short: "Write the newest rosters into a charter's file", Args: cobra.ExactArgs(1),
		Long: `Write every nation's newest roster into a charter's file, which keeps its
fingerprint and signatures. A process needs that to start with a new key or
address, and so does a client that takes its replicas from --charter.`,
	}, func(ctx context.Context, d *desk, args []string) error {
		signed, err := d.SignedRosters(ctx)
		if err != nil {
			return err
		}
		noteIncomplete(signed.Incomplete)
		return editRosters(args[0], func(rosters *roster.Set, saved *msg.Rosters) (*roster.Set, error) {
			if saved.Reset(); saved.UnmarshalVT(signed.Rosters) == nil {
				if rosters, err = rosters.Merge(saved.Chains...); err == nil {
					return rosters, nil
				}
			}
			return nil, fmt.Errorf("%s is another Accord's, or has a roster that this nation doesn't go by: %w", args[0], err)
		})
	})
}

func rosterReclaimCommand() *cobra.Command {
	var keyPath string
	var version uint32
	cmd := &cobra.Command{
		Use: "reclaim CHARTER", Short: "Take a roster back from a thief, with a new charter key", Args: cobra.ExactArgs(1),
		Long: `Undo the changes that a thief has made to a nation's roster. First have partners
grant the nation a new key, and one of them run "boreal roster save" on the file.
Afterwards start the nation's replicas with that file. They tell all others.`,
		RunE: func(cmd *cobra.Command, args []string) error {
			key, err := charter.LoadKey(keyPath)
			if err != nil {
				return err
			}
			return editRosters(args[0], func(rosters *roster.Set, saved *msg.Rosters) (*roster.Set, error) {
				return rosters.Reclaim(version, key, saved.Grants)
			})
		},
	}
	cmd.Flags().StringVar(&keyPath, "key", "", "the private key `file` of the nation's new mandate")
	cmd.Flags().Uint32Var(&version, "version", 0, "the last `version` that was the nation's own")
	needFlags(cmd, "key", "version")
	return cmd
}

func rosterRelistCommand() *cobra.Command {
	var nation string
	var replica int32
	var to client.Listing
	var keyFolders, dataFolders []string
	cmd := &cobra.Command{
		Use: "relist CHARTER", Short: "Give a replica a new key or address while the nation is down", Args: cobra.ExactArgs(1),
		Long: `Sign a change of a replica with key files, when the nation can't serve until it is
made. That takes the nation's key and most of its replicas'. Afterwards start the
replica with this file. It tells all others.

The change must follow the nation's newest. So have a partner run "boreal roster
save" on the file first, or give the --data of replicas or stations that are left.`,
		Example: `  boreal roster relist accord.yaml --nation Brennia --replica 0 --address new.example:7000 --keys keys`,
		RunE: func(cmd *cobra.Command, args []string) error {
			keys, err := loadKeysUnder(keyFolders)
			if err != nil {
				return err
			}
			return editRosters(args[0], func(rosters *roster.Set, _ *msg.Rosters) (*roster.Set, error) {
				number, err := rosters.Charter().FindNation(nation)
				if err != nil {
					return nil, err
				}
				for _, folder := range dataFolders {
					if rosters, err = wire.WithSavedRosters(rosters, folder); err != nil {
						return nil, err
					}
				}
				listing := &msg.Listing{Number: replica, Key: to.Key, Address: to.Address, Api: to.API}
				change := &msg.RosterChange{Nation: int32(number), Does: &msg.RosterChange_Replica{Replica: listing}}
				if rosters.InForce(change) {
					return rosters, nil
				}
				if rosters, err = rosters.SignWith(keys, change); err == nil {
					fmt.Fprintf(cmd.OutOrStdout(), "version %d: %s\n", change.Version, roster.Describe(change))
				}
				return rosters, err
			})
		},
	}
	addListingFlags(cmd, &to.Key, &to.Address)
	flags := cmd.Flags()
	flags.StringVar(&to.API, "api", "", "its `host:port` for clients")
	flags.StringVar(&nation, "nation", "", "the nation's `number` or name")
	flags.Int32Var(&replica, "replica", 0, "the replica's `number`")
	flags.StringArrayVar(&keyFolders, "keys", nil, "a `folder` under which to look for *.key; may be repeated")
	flags.StringArrayVar(&dataFolders, "data", nil, "a replica's or station's `folder`, whose rosters may be newer; may be repeated")
	needFlags(cmd, "nation", "replica", "keys")
	return cmd
}

func loadKeysUnder(folders []string) (keys []ed25519.PrivateKey, err error) {
	for _, folder := range folders {
		err = errors.Join(err, filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".key") {
				return err
			}
			key, err := charter.LoadKey(path)
			keys = append(keys, key)
			return err
		}))
	}
	return keys, err
}
