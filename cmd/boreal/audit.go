package main

import (
	"context"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func init() { root.AddCommand(auditCommand()) }

func auditCommand() *cobra.Command {
	var limit rowLimit
	cmd := &cobra.Command{Use: "audit", Short: "Show who ordered, cancelled, lent and voted, newest first"}
	limit.addTo(cmd)
	return clientCommand(cmd, func(ctx context.Context, d *desk, _ []string) error {
		return showList(d, "WHEN|BY|ACTION|DETAIL", func(a client.Act) []any {
			return []any{showTime(a.At), a.By, a.Action, a.Detail}
		}, limit, client.All(limit.paging(), func(paging client.Paging) (client.Page[client.Act], error) { return d.Audit(ctx, paging) }))
	})
}
