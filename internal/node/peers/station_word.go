package peers

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"accord.example/boreal/internal/rules/health"
	"accord.example/boreal/internal/wire"
)

// Each leader watches its own nation's stations, and its echoes say which of them it hears on time. So its partners
// need neither exchange as many heartbeats with those that it hears, nor keep dialling those that it doesn't.
// The word decides only how often they look for themselves, and a nation can always silence its own stations anyway.

// A StationSet has a bit for each station's number.
type StationSet []byte

// Has reports whether a station is in the set.
func (s StationSet) Has(station int) bool {
	return station/8 < len(s) && s[station/8]>>(station%8)&1 != 0
}

// With adds a station, as append does.
func (s StationSet) With(station int) StationSet {
	s = append(s, make([]byte, max(station/8+1-len(s), 0))...)
	s[station/8] |= 1 << (station % 8)
	return s
}

// A StationWord is what a nation's leader says of its stations.
type StationWord struct {
	OnTime StationSet // nil if it says nothing that can be taken
	At     time.Time  // when that was heard
}

// Vouch has this replica's echoes say which of its nation's stations it hears on time. They do so only while the calls keep coming.
func (p *Peers) Vouch(onTime StationSet) { p.ownWord.say(onTime) }

// StationWords returns each partner's word.
func (p *Peers) StationWords() []StationWord {
	p.mu.Lock()
	defer p.mu.Unlock()
	words := make([]StationWord, len(p.nations))
	for nation, r := range p.nations {
		words[nation] = r.stationWord()
	}
	return words
}

// stationWord needs mu. A word counts only while it comes on time by a direct link, since a path to a nation's stations is likely to fail with
// the path to its leader. And the link must be short enough for a station to answer for itself between the word's end and any doubt.
func (r *partner) stationWord() StationWord {
	l := r.route
	if l == nil || l == r.detour.link || time.Since(l.echoedAt) >= health.StationBeat || l.detector.RoundTrip(0) >= health.StationBeat {
		return StationWord{}
	}
	return StationWord{l.echo.GetStationsOnTime(), l.echoedAt}
}

// noteStationWord wakes the dials that wait for the partner's word to change, if it has. It needs mu.
func (r *partner) noteStationWord() {
	if word := r.stationWord().OnTime; !bytes.Equal(word, r.lastWord) || (word == nil) != (r.lastWord == nil) {
		close(r.wordChanged)
		r.lastWord, r.wordChanged = word, make(chan struct{})
	}
}

// sparing returns a path to a station that is tried only once in LongestRest, while it has failed for some time
// and the station's own nation doesn't hear the station either.
func (p *Peers) sparing(station int, path wire.Path) wire.Path {
	var mu sync.Mutex
	var failingSince time.Time // guarded by mu; zero if the last try worked
	return func(ctx context.Context) (net.Conn, error) {
		mu.Lock()
		hopeless := !failingSince.IsZero() && time.Since(failingSince) > health.DownAfter
		mu.Unlock()
		if hopeless {
			p.awaitHope(ctx, station)
		}
		conn, err := path(ctx)
		mu.Lock()
		defer mu.Unlock()
		if err == nil {
			failingSince = time.Time{}
		} else if failingSince.IsZero() {
			failingSince = time.Now()
		}
		return conn, err
	}
}

// awaitHope returns once a station's nation no longer says that it misses the station, or after LongestRest.
func (p *Peers) awaitHope(ctx context.Context, station int) {
	nation := p.config.Endpoint.Charter().Station(station).Nation
	if nation < 0 || nation == p.self.Nation {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, health.LongestRest)
	defer cancel()
	for ctx.Err() == nil {
		p.mu.Lock()
		word, changed := p.nations[nation].lastWord, p.nations[nation].wordChanged
		p.mu.Unlock()
		if word == nil || word.Has(station) {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}
