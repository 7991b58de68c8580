//go:build !linux || race

package socket

import "net"

// Quiet changes nothing here. The race detector learns from Go's own reads and
// writes that a message was sent before it was received.
func Quiet(conn net.Conn) net.Conn { return conn }
