package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"accord.example/boreal/internal/platform/durable"
)

func init() { root.AddCommand(backupCommand(), restoreCommand()) }

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "backup FILE", Short: "Save a consistent copy of the nation's ledger, targets included", Args: cobra.ExactArgs(1)}
	return clientCommand(cmd, func(ctx context.Context, d *desk, args []string) error {
		if _, err := d.Whoami(ctx); err != nil {
			return err
		}
		d.timeout.Stop()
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
		if err := durable.Rename(part.Name(), args[0]); err != nil {
			return err
		}
		if d.asJSON {
			return d.printJSON(map[string]any{"file": args[0], "bytes": size})
		}
		_, err = fmt.Fprintf(d.out, "Saved %d bytes to %s.\n", size, args[0])
		return err
	})
}
