//go:build !race

package socket

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// Quiet returns a TCP connection whose reads and writes wake no other thread.
// Any other kind is returned as it is.
func Quiet(conn net.Conn) net.Conn {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			return &quiet{conn, raw}
		}
	}
	return conn
}

// Waiting, deadlines and closing are still Go's.
type quiet struct {
	net.Conn
	raw syscall.RawConn
}

func (q *quiet) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = q.raw.Read(func(fd uintptr) (done bool) {
		n, errno = transfer(syscall.SYS_READ, fd, p)
		return errno != syscall.EAGAIN
	})
	if err == nil && errno == 0 && n == 0 {
		return 0, io.EOF
	}
	return n, q.explain("read", err, errno)
}

func (q *quiet) Write(p []byte) (n int, err error) {
	var errno syscall.Errno
	err = q.raw.Write(func(fd uintptr) (done bool) {
		for errno = 0; n < len(p) && errno == 0; {
			var more int
			more, errno = transfer(syscall.SYS_WRITE, fd, p[n:])
			n += more
		}
		return errno != syscall.EAGAIN
	})
	return n, q.explain("write", err, errno)
}

func transfer(call, fd uintptr, p []byte) (int, syscall.Errno) {
	for {
		switch n, _, errno := syscall.RawSyscall(call, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p))); errno {
		case 0:
			return int(n), 0
		case syscall.EINTR:
		default:
			return 0, errno
		}
	}
}

func (q *quiet) explain(op string, waiting error, errno syscall.Errno) error {
	if waiting != nil || errno == 0 {
		return waiting
	}
	return &net.OpError{Op: op, Net: "tcp", Source: q.LocalAddr(), Addr: q.RemoteAddr(), Err: os.NewSyscallError(op, errno)}
}
