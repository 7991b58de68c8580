package main

import (
	"github.com/spf13/cobra"

	"accord.example/boreal/internal/lab/links"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:    "relay",
		Short:  "Carry some of a large trial's links; the lab starts this by itself",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(*cobra.Command, []string) error { return links.ServeRelay() },
	})
}
