package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"syscall"

	"github.com/spf13/cobra"

	"accord.example/boreal/client"
)

// echoServerCommand is the least that a Go HTTP server can do with an order:
// decode it and encode it again.
func echoServerCommand() *cobra.Command {
	return &cobra.Command{
		Use: "echo-server", Hidden: true,
		RunE: func(cmd *cobra.Command, _ []string) error {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return err
			}
			context.AfterFunc(cmd.Context(), func() { listener.Close() })
			fmt.Fprintln(cmd.OutOrStdout(), listener.Addr())
			return http.Serve(listener, http.HandlerFunc(echo))
		},
	}
}

func echo(w http.ResponseWriter, r *http.Request) {
	var request client.Request
	if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(http.StatusCreated)
	json.NewEncoder(w).Encode(&request)
}

func startEcho(context.Context) (*target, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	server := exec.Command("taskset", "-c", cores(0, replicaCores), self, "echo-server")
	server.Stderr, server.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := server.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := server.Start(); err != nil {
		return nil, err
	}
	stop := func() {
		server.Process.Kill()
		server.Wait()
	}
	var address string
	if _, err := fmt.Fscanln(output, &address); err != nil {
		stop()
		return nil, fmt.Errorf("starting the echo: %w", err)
	}
	return &target{
		connections: 256, stop: stop,
		connect: func(ctx context.Context) (sender, error) { return httpSender(ctx, address, "none") },
	}, nil
}
