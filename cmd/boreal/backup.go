package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"accord.example/boreal/internal/node"
	"accord.example/boreal/internal/platform/durable"
)

func init() { root.AddCommand(backupCommand(), restoreCommand()) }

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "backup FILE", Short: "Save a consistent copy of the nation's ledger, targets included", Args: cobra.ExactArgs(1)}
	cmd.Long = cmd.Short + ".\n\nA file is replaced only by a whole backup. FILE may also be a pipe or a device, or - for standard output."
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		if _, err := d.Rosters(ctx); err != nil { // a wrong token fails here, before a pipe waits for its reader
			return err
		}
		path, save := args[0], d.backUpToFile
		if info, err := os.Stat(path); path == "-" || err == nil && !info.Mode().IsRegular() {
			save, d.out = d.backUpToStream, cmd.ErrOrStderr() // the stream may be standard output
		}
		size, err := save(ctx, path)
		if err != nil {
			return err
		}
		if d.asJSON {
			return d.printJSON(map[string]any{"file": path, "bytes": size})
		}
		_, err = fmt.Fprintf(d.out, "Saved %d bytes to %s.\n", size, path)
		return err
	})
}

// backUpToFile doesn't let a download that breaks off replace the last good backup.
func (d *desk) backUpToFile(ctx context.Context, path string) (size int64, err error) {
	if path, err = durable.Resolve(path); err != nil {
		return 0, err
	}
	part, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".part")
	if err != nil {
		return 0, err
	}
	defer os.Remove(part.Name())
	if size, err = d.download(ctx, part); err != nil {
		return 0, err
	}
	return size, durable.Rename(part.Name(), path)
}

func (d *desk) backUpToStream(ctx context.Context, path string) (size int64, err error) {
	stream := os.Stdout
	if path != "-" {
		d.patience.Stop() // a pipe opens only once it has a reader
		if stream, err = os.OpenFile(path, os.O_WRONLY, 0); err != nil {
			return 0, err
		}
	}
	return d.download(ctx, stream)
}

// download writes a backup to a file and closes it. It syncs all but pipes and the like, which can't be.
func (d *desk) download(ctx context.Context, to *os.File) (size int64, err error) {
	d.patience.Reset(d.timeout)
	size, err = d.Backup(ctx, progress{to, d})
	if info, unknown := to.Stat(); unknown != nil || info.Mode()&(os.ModeNamedPipe|os.ModeSocket|os.ModeCharDevice) == 0 {
		err = errors.Join(err, to.Sync())
	}
	return size, errors.Join(err, to.Close())
}

// progress renews a desk's patience with each write, and doesn't count the time that our own disk takes.
type progress struct {
	io.Writer
	desk *desk
}

func (p progress) Write(data []byte) (int, error) {
	p.desk.patience.Stop()
	defer p.desk.patience.Reset(p.desk.timeout)
	return p.Writer.Write(data)
}

// restoreFrom takes a backup, or the data folder of a stopped replica.
func restoreFrom(ctx context.Context, path, dir, charterFile, kept string, withoutLog bool) (secret string, err error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return node.Salvage(ctx, dir, path, charterFile, kept, withoutLog)
	}
	backup, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer backup.Close()
	return node.Restore(dir, backup, kept)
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
