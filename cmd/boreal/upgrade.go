package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func init() {
	upgrade := clientCommand(&cobra.Command{Use: "upgrade", Short: "Show which version each replica runs, and which the nation goes by"},
		func(ctx context.Context, d *desk, _ []string) error { return d.showUpgrade(d.Upgrade(ctx)) })
	upgrade.AddCommand(clientCommand(&cobra.Command{Use: "finish", Short: "Go by the new version's rules. After this no replica can be rolled back"},
		func(ctx context.Context, d *desk, _ []string) error { return d.showUpgrade(d.FinishUpgrade(ctx)) }))
	root.AddCommand(upgrade)
}

func (d *desk) showUpgrade(u client.Upgrade, err error) error {
	if err != nil {
		return err
	} else if d.asJSON {
		return d.printJSON(u)
	}
	s := d.table()
	s.row("rules", fmt.Sprint("version ", u.Rules))
	for replica, version := range u.Replicas {
		s.row(fmt.Sprint("replica ", replica), wordIf(version == 0, "does not answer")+wordIf(version != 0, fmt.Sprint("version ", version)))
	}
	return s.Flush()
}
