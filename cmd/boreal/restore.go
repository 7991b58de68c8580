package main

import (
	"os"

	"github.com/spf13/cobra"

	"accord.example/boreal/internal/replica"
)

func init() {
	var dir string
	cmd := &cobra.Command{
		Use:   "restore BACKUP --data DIR",
		Short: "Make a replica's disk from a backup",
		Long: `Make a replica's disk from a file that "boreal backup" wrote. It never replaces one.

This is for a nation that has lost every replica. While any two are left, start
the third with an empty folder instead: it catches up by itself.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			backup, err := os.Open(args[0])
			if err != nil {
				return err
			}
			defer backup.Close()
			if err := replica.Restore(dir, backup); err != nil {
				return err
			}
			cmd.Printf("Restored into %s. Start every replica of the nation, without --found.\n", dir)
			return nil
		},
	}
	cmd.Flags().StringVar(&dir, "data", "", "the replica's `folder`")
	needFlags(cmd, "data")
	root.AddCommand(cmd)
}
