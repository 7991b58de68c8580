package main

import (
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/platform/durable"
	"accord.example/boreal/internal/rules/chartersync"
	"accord.example/boreal/internal/world/charter"
)

func restoreCommand() *cobra.Command {
	var dir, keyFile string
	cmd := &cobra.Command{
		Use:   "restore [BACKUP] --data DIR --new-key FILE",
		Short: "Make a disk for a nation that has lost them all, from a backup or from nothing",
		Long: `Make one replica's disk, from a file that "boreal backup" wrote or from nothing, and
a new charter key that goes with it. It replaces neither a disk nor a key.

The disk grants nothing until the partners have voted the nation a new life under
that key, with "boreal amend recover". The other replicas start empty and copy it.

This is for a nation that has lost every replica. While any two are left, start
the third with an empty folder instead: it catches up by itself.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			public, private := charter.NewKey()
			if err := charter.SaveKey(keyFile, private); err != nil {
				return err
			}
			if err := node.Restore(dir, append(args, "")[0], public); err != nil {
				return errors.Join(err, os.Remove(keyFile))
			}
			cmd.Printf(`Restored into %s, which grants nothing yet. Have a partner propose this, and read the key out to the others:

  boreal amend recover NATION --key %s

Once that has carried, start every replica with a partner's fresh export as --charter and %s as --nation-key,
the others on empty folders, and none with --found.
`, dir, base64.StdEncoding.EncodeToString(public), keyFile)
			return nil
		},
	}
	cmd.Flags().StringVar(&dir, "data", "", "the replica's `folder`")
	cmd.Flags().StringVar(&keyFile, "new-key", "", "the `file` in which to save the nation's new charter key")
	requireFlags(cmd, "data", "new-key")
	return cmd
}

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "recover NATION", Short: "Propose, and sign, to grant a new life to a nation that has lost all its disks",
		Long: `Propose, and sign, to grant a new life to a nation that has lost all its disks.

Any ledger that it still has ends for good, with its orders that have not run. So
hear from that nation itself, by some other way than Boreal, that it wants this and
that the key is its own.`}
	return newKeyCommand(cmd, client.NewKey{NewLife: true}, `the public key that the nation's "boreal restore" printed`)
}

func charterReplicasCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "set-replicas EXPORT", Short: "Give a nation's replicas new keys and addresses, while none of them runs", Args: cobra.ExactArgs(1),
		Long: `Sign the nation's next roster into an exported charter. This is for a new life whose
replicas' keys or machines are lost. They start from the file, and tell everyone else.
A nation that is running uses "boreal roster change-replica".`,
	}
	keyFile := cmd.Flags().String("nation-key", "", "the `file` with the nation's charter key")
	given := cmd.Flags().StringArray("replica", nil, "a replica's `address,api,key`; give each, in order")
	requireFlags(cmd, "nation-key", "replica")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		replicas, wrong := parseReplicas(*given)
		key, unread := charter.LoadKey(*keyFile)
		c, err := loadEdition(args[0])
		if err = errors.Join(wrong, unread, err); err != nil {
			return err
		}
		nation := slices.IndexFunc(c.Nations, func(n charter.Nation) bool { return n.Key.Equal(key.Public()) })
		if nation < 0 {
			return fmt.Errorf("no nation has that key in %s: export the charter once the amendment has carried", args[0])
		}
		if has := len(c.Nations[nation].Replicas); has != len(replicas) {
			return fmt.Errorf("give --replica %d times, once for each of %s's", has, c.Nations[nation].Name)
		}
		draft := chartersync.NewDraft(c, nation)
		for i, r := range replicas {
			err = errors.Join(err, draft.ChangeReplica(i, charter.Replica{Address: r.Address, API: r.API, Key: r.Key}))
		}
		roster, unsigned := draft.Sign(key)
		if err = errors.Join(err, unsigned); err != nil || roster == nil {
			return err
		}
		if c, err = chartersync.Adopt(c, roster); err != nil {
			return err
		}
		text, err := chartersync.Export(c)
		if err == nil {
			err = durable.Replace(args[0], text, 0o644)
		}
		return err
	}
	return cmd
}

func describeLife(life *client.Life) string {
	if life.State == client.LifeAwaited {
		return fmt.Sprintf("The partners must vote for the key %s. NOT KNOWN: %s", base64.StdEncoding.EncodeToString(life.Key), life.Unknown)
	}
	if life.State != client.LifeBegun {
		return "NOT KNOWN: " + life.Unknown
	}
	return fmt.Sprintf("NEW LIFE since %s: up to %s the nation borrows wherever its share may have been lent. "+
		"%d satellites have yet to report the new life, and %d orders of the backup wait for their word. NOT KNOWN: %s",
		showTime(life.Began), showTime(life.FrozenUntil), life.Unfenced, life.OpenBackupOrders, life.Unknown)
}
