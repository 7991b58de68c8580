// Package ports finds ports on loopback that stay free until they are listened on, and while their
// process restarts. One that the kernel picks does not: once it is closed, the kernel may give it to anybody.
package ports

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

// Free ports are taken below the range from which Linux gives them to outgoing
// connections, a block at a time. A claim listens on the first port of each of
// its blocks, so that others stay out of the rest even while nobody listens there.
const (
	lowestFreePort = 10240
	portsPerBlock  = 32
)

func freeBlocks() int {
	outgoingFrom := 32768
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		var from int
		if _, err := fmt.Sscan(string(text), &from); err == nil && from > lowestFreePort+4096 {
			outgoingFrom = min(from, outgoingFrom)
		}
	}
	return (outgoingFrom - lowestFreePort) / portsPerBlock
}

// A Claim keeps the ports that it has found from every other, in any process. Its zero value has none.
type Claim struct{ blocks []net.Listener }

// Find claims some free ports.
func (c *Claim) Find(count int) ([]int, error) {
	var numbers []int
	for _, block := range rand.Perm(freeBlocks()) {
		first := lowestFreePort + block*portsPerBlock
		listener, err := net.Listen("tcp", Loopback(first))
		if err != nil {
			continue
		}
		c.blocks = append(c.blocks, listener)
		for port := first + 1; port < first+portsPerBlock; port++ {
			if Try(port) == nil {
				numbers = append(numbers, port)
			}
			if len(numbers) == count {
				return numbers, nil
			}
		}
	}
	return nil, fmt.Errorf("the Accord needs %d ports, and only %d are free", count, len(numbers))
}

// Release gives up all of the claim's ports.
func (c *Claim) Release() {
	for _, block := range c.blocks {
		block.Close()
	}
}

// Try returns why a port can't be listened on now, if it can't.
func Try(port int) error {
	listener, err := net.Listen("tcp", Loopback(port))
	if err != nil {
		return err
	}
	return listener.Close()
}

// Loopback is a port's address.
func Loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
