package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

func init() { root.AddCommand(pprofCommand()) }

func pprofCommand() *cobra.Command {
	var replica, seconds int
	cmd := &cobra.Command{Use: "pprof KIND FILE", Short: "Save a profile of a running replica: cpu, heap, goroutine, mutex or trace", Args: cobra.ExactArgs(2)}
	cmd.Long = cmd.Short + `.

Read it with "go tool pprof FILE", or a trace with "go tool trace FILE". It needs
neither a majority of the replicas nor the stations.`
	cmd.Flags().IntVar(&replica, "replica", 0, "which of the nation's endpoints, from 0")
	cmd.Flags().IntVar(&seconds, "seconds", 0, fmt.Sprintf("how long a cpu, mutex or trace profile lasts (default %d)", client.DefaultProfileS))
	return atDesk(cmd, func(ctx context.Context, d *desk, args []string) error {
		d.timeout += time.Duration(max(seconds, client.DefaultProfileS)) * time.Second
		return d.save(cmd, args[1], func(w io.Writer) (int64, error) { return d.TakeProfile(ctx, replica, args[0], seconds, w) })
	})
}
