//go:build !linux

package links

import "net"

func deferAccepts(net.Listener) error { return nil }
