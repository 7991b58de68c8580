//go:build !linux || race

package socket

import "net"

// Raw changes nothing here. The race detector learns from Go's own reads and
// writes that a message was sent before it was received.
func Raw(conn net.Conn) net.Conn { return conn }
