package node

import (
	"sync"

	"accord.example/boreal/internal/rules/ledger/flight"
	"accord.example/boreal/internal/wire"
)

// mostPassOutcomes bounds what waits for a tick. One that is dropped is made up for by the satellite's next pass.
const mostPassOutcomes = 4096

// passOutcomes keeps what stations say of their passes, for the leader's next tick to save.
type passOutcomes struct {
	mu      sync.Mutex
	waiting []*flight.PassOutcome
}

func (p *passOutcomes) add(station int, passed *wire.Passed) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.waiting) < mostPassOutcomes {
		p.waiting = append(p.waiting, &flight.PassOutcome{
			Station: int32(station), Satellite: passed.Satellite, Start: passed.ContactStart, Answered: passed.Answered,
		})
	}
}

func (p *passOutcomes) take() (outcomes []*flight.PassOutcome) {
	p.mu.Lock()
	defer p.mu.Unlock()
	outcomes, p.waiting = p.waiting, nil
	return outcomes
}
