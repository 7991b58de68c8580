package links

import (
	"net"
	"syscall"
)

// deferAccepts has the kernel keep each connection until its request has come, so that a paused caller holds no place in a queue.
func deferAccepts(listener net.Listener) error {
	const atMostS = 60
	raw, err := listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	if closed := raw.Control(func(fd uintptr) {
		err = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_DEFER_ACCEPT, atMostS)
	}); closed != nil {
		return closed
	}
	return err
}
