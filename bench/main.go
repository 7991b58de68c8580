// Bench measures Boreal's peers: a central PostgreSQL in a crisis, and
// PostgreSQL, a bare echo and Boreal itself flat out. See README.md.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "bench", Short: "Measure Boreal against its peers", SilenceUsage: true, SilenceErrors: true}
	root.AddCommand(crisisCommand(), flatOutCommand(), overloadCommand(), monthCommand(), reunionCommand(), echoServerCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}
