package usage

import (
	"context"
	"io"
	"net"
	"os"
	"slices"
	"time"
)

// probeFor bounds each probe, so that a slow disk or a lost machine doesn't hold up a drill's start.
const probeFor = 250 * time.Millisecond

// median times some tries. It returns nil if one fails.
func median(tries int, try func() error) *time.Duration {
	var took []time.Duration
	for began := time.Now(); len(took) == 0 || len(took) < tries && time.Since(began) < probeFor; {
		start := time.Now()
		if try() != nil {
			return nil
		}
		took = append(took, time.Since(start))
	}
	slices.Sort(took)
	return &took[len(took)/2]
}

// Flush times a small append and its fsync in a folder, and leaves nothing there.
func Flush(dir string) *time.Duration {
	file, err := os.CreateTemp(dir, "flush-")
	if err != nil {
		return nil
	}
	defer os.Remove(file.Name())
	defer file.Close()
	return median(31, func() error {
		if _, err := file.Write(make([]byte, 512)); err != nil {
			return err
		}
		return file.Sync()
	})
}

// Loopback times a round trip inside this machine.
func Loopback() *time.Duration {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil
	}
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			_, _ = io.Copy(conn, conn) // until the other end closes
		}
	}()
	conn, err := net.DialTimeout("tcp", listener.Addr().String(), time.Second)
	if err != nil {
		return nil
	}
	defer conn.Close()
	if conn.SetDeadline(time.Now().Add(time.Second)) != nil {
		return nil
	}
	message := make([]byte, 512)
	return median(101, func() error {
		if _, err := conn.Write(message); err != nil {
			return err
		}
		_, err := io.ReadFull(conn, message)
		return err
	})
}

// RoundTrip times TCP's handshake with another machine's listener.
func RoundTrip(ctx context.Context, address string) *time.Duration {
	dialer := net.Dialer{Timeout: time.Second}
	return median(7, func() error {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if err != nil {
			return err
		}
		address = conn.RemoteAddr().String() // so that only the first try looks the name up
		return conn.Close()
	})
}
