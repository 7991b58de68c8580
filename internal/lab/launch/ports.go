package launch

import (
	"errors"
	"fmt"
	"syscall"

	"accord.example/boreal/internal/lab/ports"
	"accord.example/boreal/internal/world/charter"
)

// assignPorts gives everything in the charter an address on loopback. The
// charter's signatures don't cover addresses, so each run may use new ones.
func assignPorts(c *charter.Charter, base int) (*ports.Claim, error) {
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
	addresses := append(apis, others...)

	p := new(ports.Claim)
	var numbers []int
	var err error
	if base == 0 {
		numbers, err = p.Find(len(addresses))
	} else {
		numbers, err = runFrom(base, len(addresses))
	}
	if err != nil {
		return p, err
	}
	for i, address := range addresses {
		*address = ports.Loopback(numbers[i])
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
		if err := ports.Try(port); errors.Is(err, syscall.EADDRINUSE) {
			return nil, fmt.Errorf("port %d is taken, and the Accord needs %d to %d; free it, or choose others with --port (0 finds free ones)", port, base, last)
		} else if err != nil {
			return nil, err
		}
		numbers = append(numbers, port)
	}
	return numbers, nil
}
