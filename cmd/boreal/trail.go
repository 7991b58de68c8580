package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func init() { root.AddCommand(trailCommand(), backupCommand()) }

func trailCommand() *cobra.Command {
	var limit rowLimit
	cmd := &cobra.Command{Use: "audit", Short: "Show who ordered, cancelled, lent and voted, newest first"}
	limit.addTo(cmd)
	return atDesk(cmd, func(ctx context.Context, d *desk, _ []string) error {
		return showList(d, "WHEN|BY|ACTION|DETAIL", func(a client.Act) []any {
			return []any{showTime(a.At), a.By, a.Action, a.Detail}
		}, limit, client.All(limit.paging(), func(paging client.Paging) (client.Page[client.Act], error) { return d.Audit(ctx, paging) }))
	})
}

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "backup FILE", Short: "Save a consistent copy of the nation's ledger, targets included", Args: cobra.ExactArgs(1)}
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		if _, err := d.Whoami(ctx); err != nil {
			return err
		}
		d.patience.Stop()
		// A download that breaks off must not replace the last good backup.
		part, err := os.CreateTemp(filepath.Dir(args[0]), filepath.Base(args[0])+".part")
		if err != nil {
			return err
		}
		defer os.Remove(part.Name())
		size, err := d.Backup(ctx, part)
		if err := errors.Join(err, part.Sync(), part.Close()); err != nil {
			return err
		}
		if err := os.Rename(part.Name(), args[0]); err != nil {
			return err
		}
		if d.asJSON {
			return d.printJSON(map[string]any{"file": args[0], "bytes": size})
		}
		_, err = fmt.Fprintf(d.out, "Saved %d bytes to %s.\n", size, args[0])
		return err
	})
}
