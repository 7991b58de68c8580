package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"accord.example/boreal/client/backup"
	"accord.example/boreal/internal/node"
)

func init() { root.AddCommand(backupCommand(), restoreCommand()) }

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "backup FILE", Short: "Save a consistent copy of the nation's ledger, targets included", Args: cobra.ExactArgs(1)}
	cmd.Long = cmd.Short + ".\n\nA file is replaced only by a whole backup. FILE may also be a pipe or a device, or - for standard output."
	check := cmd.Flags().Bool("check", false, "only read FILE, and fail unless it is a whole backup")
	save := atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		if _, err := d.Rosters(ctx); err != nil { // a wrong token fails here, before a pipe waits for its reader
			return err
		}
		return d.save(cmd, args[0], func(to io.Writer) (int64, error) { return d.Backup(ctx, to) })
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !*check {
			return save(cmd, args)
		}
		err := readBackup(cmd.Context(), args[0], backup.Check)
		if err == nil {
			cmd.Println("It is a whole backup.")
		}
		return err
	}
	return cmd
}

// save downloads to a path, and says so.
func (d *desk) save(cmd *cobra.Command, path string, from func(io.Writer) (int64, error)) error {
	var size int64
	err := d.download(path, func(to io.Writer) (err error) {
		size, err = from(to)
		return err
	})
	if err != nil {
		return err
	}
	if isStream(path) {
		d.out = cmd.ErrOrStderr() // the stream may be standard output
	}
	if d.asJSON {
		return d.printJSON(map[string]any{"file": path, "bytes": size})
	}
	_, err = fmt.Fprintf(d.out, "Saved %d bytes to %s.\n", size, path)
	return err
}

// readBackup opens a file, or standard input, and ends its reading with ctx.
func readBackup(ctx context.Context, path string, read func(io.Reader) error) error {
	return interruptibly(ctx, func() (err error) {
		file := os.Stdin
		if path != "-" {
			if file, err = os.Open(path); err != nil {
				return err
			}
		}
		defer file.Close()
		// Closing a pipe doesn't always end a read of it, so a copy goes between.
		from, to := io.Pipe()
		go func() { _, err := io.Copy(to, file); to.CloseWithError(err) }()
		defer context.AfterFunc(ctx, func() { to.CloseWithError(context.Cause(ctx)) })()
		return read(from)
	})
}

// restoreFrom takes a backup, or the data folder of a stopped replica.
func restoreFrom(ctx context.Context, path, dir, charterFile, kept string, withoutLog bool) (secret string, err error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return node.Salvage(ctx, dir, path, charterFile, kept, withoutLog)
	}
	err = readBackup(ctx, path, func(from io.Reader) (err error) {
		secret, err = node.Restore(dir, from, kept)
		return err
	})
	return secret, err
}

func restoreCommand() *cobra.Command {
	var dir, charterFile, keptFile string
	var withoutLog bool
	cmd := &cobra.Command{
		Use:   "restore BACKUP --data DIR",
		Short: "Make a replica's disk from a backup",
		Long: `Make a replica's disk from a file that "boreal backup" wrote, or from the data
folder of a stopped replica, with all that its log holds. It never replaces one.

This is for a nation that has lost most replicas. While any two are left, start
the third with an empty folder instead: it catches up by itself.

The nation can't know what it did after the backup. So it starts halted, reads
its copy back, and grants and sends nothing until "boreal recover".
Its tokens are revoked, and so is the secret in --admin-token-file: put the one
that is printed in its place. "A new life" in docs/runbook.md has the steps.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			var kept []byte
			if keptFile != "" {
				if kept, err = os.ReadFile(keptFile); err != nil {
					return err
				}
			}
			secret, err := restoreFrom(cmd.Context(), args[0], dir, charterFile, strings.TrimSpace(string(kept)), withoutLog)
			if err != nil {
				return err
			}
			cmd.Printf("Restored into %s. Put this secret in --admin-token-file, and start every replica of the nation:\n\n    %s\n\n", dir, secret)
			cmd.Println("It will be halted, and its earlier tokens are revoked: see \"A new life\" in docs/runbook.md.")
			return nil
		},
	}
	cmd.Flags().StringVar(&dir, "data", "", "the replica's `folder`")
	cmd.Flags().StringVar(&charterFile, "charter", "", "the signed charter `file`, if BACKUP is a folder with no copy of it, as those of ledger 42 and earlier are")
	// This gets a ledger out of a folder that would otherwise be refused. It is off because the log's end may hold confirmed writes that no
	// keeper has. Turn it on when a restore says that the log is damaged. See journal/bugs/bug-1000-keys-and-damaged-folders.md.
	cmd.Flags().BoolVar(&withoutLog, "without-log", false, "if BACKUP is a folder whose log is damaged, take only its saved state")
	// Keeping the secret saves handing a new one to every replica; the time that saves was not measured.
	// It is off because a backup can't show that the secret was revoked later. Turn it on only if
	// you know that it never was. See journal/bugs/bug-58-tokens-leak-or-never-end.md.
	cmd.Flags().StringVar(&keptFile, "keep-token-file", "", "let the bootstrap secret in this `file` go on working, on your word that it was never revoked")
	needFlags(cmd, "data")
	return cmd
}
