package month

import (
	"errors"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/internal/node/feed"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/rules/escrow"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/mirror"
	"accord.example/boreal/internal/wire"
	"accord.example/boreal/internal/world/antenna"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

// partners stands in for the other nations but the absentee. Each publishes its real timetables,
// and as its claims a copy of the measured nation's, under its own signature.
type partners struct {
	charter *charter.Charter
	keys    *charter.Keyring
	feed    *feed.Feed
	nations []*partner // the measured nation too, which needs timetables

	nextHour int64  // to be scheduled
	echoed   uint64 // the position in the measured nation's claims
	echoing  errgroup.Group
}

type partner struct {
	planner           *antenna.Planner
	contacts          []antenna.Contact // as far back as the planner looks
	authority, claims *store.Memory
}

func newPartners(c *charter.Charter, keys *charter.Keyring, mirrorDir string) (*partners, error) {
	endpoint, err := wire.NewEndpoint(c, wire.Identity{Role: wire.Replica, Nation: self}, keys.Replicas[self][0], "")
	if err != nil {
		return nil, err
	}
	p := &partners{charter: c, keys: keys, nextHour: c.Start.Unix() / escrow.HourS}
	for nation := range absentee {
		p.nations = append(p.nations, &partner{planner: antenna.NewPlanner(c, nation), authority: store.NewMemory(), claims: store.NewMemory()})
	}
	p.feed, err = feed.Open(feed.Config{Charter: c, Endpoint: endpoint, Key: keys.Nations[self], Dir: mirrorDir})
	return p, err
}

// timetables returns the commands that bring every nation's contacts up to an hour.
func (p *partners) timetables(throughHour int64) (commands []*ledger.Command) {
	for ; p.nextHour <= throughHour; p.nextHour++ {
		for nation, n := range p.nations {
			timetable := n.schedule(p.nextHour)
			if nation == self {
				commands = append(commands, &ledger.Command{Does: &ledger.Command_Timetable{Timetable: timetable}})
				continue
			}
			log := chain.Log{Nation: nation, Kind: msg.Log_AUTHORITY}
			after, _ := log.End(n.authority)
			log.Append(n.authority, msg.Encode(&msg.Notice{About: &msg.Notice_Timetable{Timetable: timetable}}))
			hear := &ledger.Hear{Nation: int32(nation), Chunk: log.Publish(n.authority, p.charter, p.keys.Nations[nation], after, 0)}
			commands = append(commands, &ledger.Command{Does: &ledger.Command_Hear{Hear: hear}})
		}
	}
	return commands
}

func (n *partner) schedule(hour int64) *msg.Timetable {
	for len(n.contacts) > 0 && n.contacts[0].Start/escrow.HourS < hour-n.planner.MemoryHours() {
		n.contacts = n.contacts[1:]
	}
	contacts := n.planner.Hour(hour, n.contacts)
	n.contacts = append(n.contacts, contacts...)
	return antenna.Timetable(hour, contacts)
}

// echo has the mirror take in, from each partner, the claims that are new in the
// measured nation's log. It works on until the next call.
func (p *partners) echo(own store.Reader, now, retentionS int64) error {
	var entries [][]byte
	for {
		chunk := chain.Log{Nation: self, Kind: msg.Log_CLAIMS}.Publish(own, p.charter, p.keys.Nations[self], p.echoed, 0)
		if len(chunk.Entries) == 0 {
			break
		}
		entries, p.echoed = append(entries, chunk.Entries...), p.echoed+uint64(len(chunk.Entries))
	}
	if err := p.echoing.Wait(); err != nil {
		return err
	}
	if err := p.feed.WithMirror(func(m *mirror.Mirror) { m.Retain(now, retentionS+p.charter.HorizonS) }); err != nil {
		return err
	}
	for nation := self + 1; nation < len(p.nations); nation++ {
		p.echoing.Go(func() error { return p.publish(nation, entries, now) })
	}
	return nil
}

func (p *partners) publish(nation int, entries [][]byte, now int64) error {
	log, kept := chain.Log{Nation: nation, Kind: msg.Log_CLAIMS}, p.nations[nation].claims
	after, _ := log.End(kept)
	for _, entry := range entries {
		log.Append(kept, entry)
	}
	for end, _ := log.End(kept); after < end; {
		chunk := log.Publish(kept, p.charter, p.keys.Nations[nation], after, 0)
		var refused, err error
		damaged := p.feed.WithMirror(func(m *mirror.Mirror) { _, refused, err = m.Accept(nation, chunk) })
		if err := errors.Join(damaged, refused, err); err != nil {
			return err
		}
		after += uint64(len(chunk.Entries))
	}
	log.Retain(kept, now, escrow.HourS)
	return nil
}

// claims is how many the mirror holds, once it has taken in all that was echoed.
func (p *partners) claims() (total int64) {
	_ = p.echoing.Wait() // close reports it
	for nation := range p.nations {
		_ = p.feed.WithMirror(func(m *mirror.Mirror) { total += m.Counts(nation).Total() }) // damage is logged
	}
	return total
}

func (p *partners) close() error { return errors.Join(p.echoing.Wait(), p.feed.Close()) }
