package main

import (
	"encoding/json"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"accord.example/boreal/internal/world/release"
)

// A program says what this binary is. The commit is known only if it was built in a git checkout.
type program struct {
	Release  string `json:"release"`
	Version  int    `json:"version"`
	Commit   string `json:"commit,omitempty"`
	Modified bool   `json:"modified,omitempty"`
	Go       string `json:"go"`
	Platform string `json:"platform"`
}

func thisProgram() program {
	p := program{Release: release.Name, Version: release.Version, Go: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			switch setting.Key {
			case "vcs.revision":
				p.Commit = setting.Value
			case "vcs.modified":
				p.Modified = setting.Value == "true"
			}
		}
	}
	return p
}

func init() {
	var asJSON bool
	version := &cobra.Command{
		Use: "version", Short: "Show this program's release, and which versions it works with", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			p := thisProgram()
			if asJSON {
				return json.NewEncoder(cmd.OutOrStdout()).Encode(p)
			}
			cmd.Printf("boreal %s, built with %s for %s\n", p.Release, p.Go, p.Platform)
			cmd.Printf("rules and formats of version %d; works with versions %d to %d\n", p.Version, release.Oldest, release.Newest)
			if p.Commit != "" {
				cmd.Printf("commit %s%s\n", p.Commit, wordIf(p.Modified, ", with changes"))
			}
			return nil
		},
	}
	version.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	root.AddCommand(version)
	root.Version = release.Name
}
