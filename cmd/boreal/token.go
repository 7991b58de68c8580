package main

import (
	"cmp"
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func init() {
	list := atDesk(&cobra.Command{Use: "list", Short: "List the tokens"}, func(ctx context.Context, d *desk, _ []string) error {
		tokens, err := d.Tokens(ctx)
		if err != nil {
			return err
		}
		return d.showTokens(tokens...)
	})
	revoke := atDesk(&cobra.Command{Use: "revoke NAME", Short: "End a token for good", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, d *desk, args []string) error {
			d.findReplica(ctx)
			token, err := d.RevokeToken(ctx, args[0])
			if err != nil {
				return err
			}
			return d.showTokens(token)
		})
	root.AddCommand(commandGroup("token", "Make and revoke the tokens of the nation's clients", tokenCreateCommand(), list, revoke))
}

func tokenCreateCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "create NAME", Short: "Make a token, and print its secret, which can't be had again", Args: cobra.ExactArgs(1)}
	role := cmd.Flags().String("role", "read", "read, task or administer")
	cancelAny := cmd.Flags().Bool("cancel-any", false, "let a task token cancel what other tokens sent")
	urgent := cmd.Flags().Bool("urgent", false, "let a task token send urgent orders and campaigns")
	offerWords(cmd, "role", "read", "task", "administer")
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		d.findReplica(ctx)
		token, failure := d.CreateTokenWith(ctx, client.TokenRequest{Name: args[0], Role: client.Role(*role), CancelAny: *cancelAny, Urgent: *urgent})
		if failure != nil && token.Secret == "" { // a halted nation gives both
			return failure
		}
		if d.asJSON {
			return cmp.Or(d.printJSON(token), failure)
		}
		fmt.Fprintf(os.Stderr, "Made the token %s, with the role %s. Its secret is shown only now:\n", token.Name, token.Role)
		_, err := fmt.Fprintln(d.out, token.Secret)
		return cmp.Or(err, failure)
	})
}

func (d *desk) showTokens(tokens ...client.Token) error {
	return showRows(d, "NAME|ROLE|CREATED|REVOKED|CANCELS|URGENT", func(t client.Token) []any {
		return []any{t.Name, t.Role, showTime(t.Created), wordIf(t.Revoked, "revoked"), wordIf(t.CancelAny, "any") + wordIf(!t.CancelAny && t.Role == client.Task, "its own"), wordIf(t.Urgent, "may")}
	}, tokens...)
}
