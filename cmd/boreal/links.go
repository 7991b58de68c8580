package main

import (
	"os"

	"github.com/spf13/cobra"

	"accord.example/boreal/internal/lab/links"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use: "links", Short: "Carry the links of a drill that started this", Hidden: true, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return links.Serve(os.Stdin, os.Stdout) },
	})
}
