package main

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"os"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/world/charter"
)

func init() {
	var acceptLoss bool
	command := atDesk(&cobra.Command{
		Use: "recover KEY_FILE", Short: "Ask for a new life for a halted or revoked nation", Args: cobra.ExactArgs(1),
		Long: `A nation halts when its ledger may be an old copy: after a restore, or when it is
shown its own signature on something that it lacks. It goes on only as a new
life, with a new key, once its partners have voted for that. A nation that
is revoked on every satellite may ask too, as after a theft, and halts until then.

This makes the key, unless the file is there, and prints the motion for a partner
to propose. It is safe to run again, and while the old site still runs.
See "A new life" in docs/runbook.md.`,
	}, func(ctx context.Context, d *desk, args []string) error {
		key, err := charter.LoadKey(args[0])
		if errors.Is(err, fs.ErrNotExist) {
			_, key = charter.NewKey()
			err = charter.SaveKey(args[0], key)
		}
		if err != nil {
			return err
		}
		ask := d.Recover
		if acceptLoss {
			ask = d.RecoverAcceptingLoss
		}
		status, err := ask(ctx) // only now, since asking halts a revoked nation
		if err != nil {
			return err
		}
		proposal := client.Proposal{Kind: client.Grant, Nation: status.Nation, Key: key.Public().(ed25519.PublicKey), NewLife: status.Life.Asked}
		if d.asJSON {
			return d.printJSON(proposal)
		}
		_, err = fmt.Fprintf(d.out, "Put %s in the --mandate-keys folder of every replica. Then read this out to the partners.\n"+
			"One of them runs it, and the others vote for its motion:\n\n    boreal motion grant %d --key %s --new-life %s\n\n"+
			"The nation's open votes end with its old key, so cast them again in the new life.\n",
			args[0], status.Nation, base64.StdEncoding.EncodeToString(proposal.Key), proposal.NewLife)
		return err
	})
	command.Flags().BoolVar(&acceptLoss, "accept-loss", false, "begin the life though most keepers can't be read, without the orders that only they have; needs --keys FOLDER, with the nation's keys")
	root.AddCommand(command)
}

// notingIncomplete is client.All, and says at the end if the list may be incomplete.
func notingIncomplete[T any](paging client.Paging, read func(client.Paging) (client.Page[T], error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		var why string
		client.EvenIfIncomplete(client.All(paging, func(paging client.Paging) (client.Page[T], error) {
			page, err := read(paging)
			why = cmp.Or(why, page.Incomplete)
			return page, err
		}))(yield)
		noteIncomplete(why)
	}
}

func noteIncomplete(why string) {
	if why != "" {
		fmt.Fprintf(os.Stderr, "The list may be incomplete: %s.\n", printable(why))
	}
}

// recoveryRows are the status's lines about the copy and a new life.
func recoveryRows(status *client.Status) (rows [][2]string) {
	kept, life := status.Copy, status.Life
	add := func(name, format string, args ...any) {
		rows = append(rows, [2]string{name, fmt.Sprintf(format, args...)})
	}
	switch {
	case kept.ArrivingBytes > 0 && (life.ReadingCopy || life.AwaitsStations):
		add("copy", "is being read back: %.1f MB have come so far", float64(kept.ArrivingBytes)/1e6)
	case life.ReadingCopy:
		add("copy", `is being read back by the leader, whose status shows any progress. That takes a majority of the keepers and every key that the nation has had; if those are gone for good, run "boreal recover --accept-loss --keys FOLDER"`)
	case status.Halted != "":
		add("copy", "read back from %d of %d holders", life.ReadFrom, kept.Keepers)
	case kept.Unsent > 0:
		add("copy", "at %d of %d holders; lags by %d s; commits unsent: %d", kept.Reached, kept.Keepers, kept.LagS, kept.Unsent)
	default:
		add("copy", "at %d of %d holders; up to date", kept.Reached, kept.Keepers)
	}
	if status.Keepers.Stations != nil {
		add("keepers", "%s", printable(describeKeepers(status.Keepers)))
	}
	if kept.Unread > 0 {
		add("former life", "%d holders are unread, and may hold more of its orders; if they are up, see the leader's log for a missing key", kept.Unread)
	}
	switch {
	case life.AwaitsStations && kept.ArrivingBytes > 0:
		add("new life", "%s is voted, and waits for the reading", life.Asked)
	case life.AwaitsStations:
		add("new life", `%s is voted, and waits to read a majority of the keepers: start them, and give the replicas every key that the nation has had; if those are gone for good, run "boreal recover --accept-loss --keys FOLDER"`, life.Asked)
	case life.Asked != "":
		add("new life", "%s waits for the partners' vote", life.Asked)
	case status.Halted != "":
		add("new life", `ask for one with "boreal recover", unless the newer disks can be put back`)
	case life.UnawareSatellites > 0:
		add("new life", "since %s; %d satellites have yet to report it, and take no orders", showTime(life.Began), life.UnawareSatellites)
	case !life.WitnessFrom.IsZero():
		add("new life", "since %s; a witness only for hours from %s", showTime(life.Began), showTime(life.WitnessFrom))
	}
	return rows
}
