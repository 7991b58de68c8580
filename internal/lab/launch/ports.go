package launch

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"syscall"

	"accord.example/boreal/internal/world/charter"
)

// Free ports are taken below the range from which Linux gives them to outgoing
// connections, a block at a time. The launcher listens on the first port of
// each of its blocks, so that another launcher stays out of the rest even while
// their processes are down.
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

type ports struct{ claims []net.Listener }

func addressesIn(c *charter.Charter) []*string {
	var apis, others []*string
	for _, nation := range c.Nations {
		for i := range nation.Replicas {
			apis, others = append(apis, &nation.Replicas[i].API), append(others, &nation.Replicas[i].Address)
		}
	}
	for i := range c.Stations {
		others = append(others, &c.Stations[i].Address)
	}
	for i := range c.Satellites {
		others = append(others, &c.Satellites[i].Address)
	}
	return append(apis, others...)
}

// assignPorts gives everything in the charter an address on loopback. The
// charter's signatures don't cover addresses, so each run may use new ones.
func assignPorts(c *charter.Charter, base int, orAny bool) (*ports, error) {
	addresses, p := addressesIn(c), new(ports)
	var numbers []int
	var err error
	if base != 0 {
		numbers, err = runFrom(base, len(addresses))
	}
	if base == 0 || err != nil && orAny {
		numbers, err = p.findFree(len(addresses))
	}
	if err != nil {
		return p, err
	}
	for i, address := range addresses {
		*address = loopback(numbers[i])
	}
	return p, nil
}

func runFrom(base, count int) ([]int, error) {
	last := base + count - 1
	if base < 1 || last > 65535 {
		return nil, fmt.Errorf("the Accord needs %d ports, and %d to %d are not all ports", count, base, last)
	}
	var numbers []int
	for port := base; port <= last; port++ {
		if err := try(port); errors.Is(err, syscall.EADDRINUSE) {
			return nil, fmt.Errorf("port %d is taken, and the Accord needs %d to %d; free it, or choose others with --port (0 finds free ones)", port, base, last)
		} else if err != nil {
			return nil, err
		}
		numbers = append(numbers, port)
	}
	return numbers, nil
}

func (p *ports) findFree(count int) ([]int, error) {
	var numbers []int
	for _, block := range rand.Perm(freeBlocks()) {
		first := lowestFreePort + block*portsPerBlock
		claim, err := net.Listen("tcp", loopback(first))
		if err != nil {
			continue
		}
		p.claims = append(p.claims, claim)
		for port := first + 1; port < first+portsPerBlock; port++ {
			if try(port) == nil {
				numbers = append(numbers, port)
			}
			if len(numbers) == count {
				return numbers, nil
			}
		}
	}
	return nil, fmt.Errorf("the Accord needs %d ports, and only %d are free", count, len(numbers))
}

func (p *ports) release() {
	for _, claim := range p.claims {
		claim.Close()
	}
}

func try(port int) error {
	listener, err := net.Listen("tcp", loopback(port))
	if err != nil {
		return err
	}
	return listener.Close()
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }
