package sim

import (
	"errors"

	"accord.example/boreal/internal/rules/control"
	"accord.example/boreal/internal/rules/ledger"
	"accord.example/boreal/internal/rules/pilot"
	"accord.example/boreal/internal/world/msg"
)

// pollFlights fetches the flight notices that partners have taken in since the last poll. They come with the bulletin.
func (n *nation) pollFlights() {
	n.pollBulletin()
	o := n.leading
	for _, partner := range n.nations {
		if partner == n || partner.down || !n.connected(n.index, partner.index) {
			continue
		}
		if news, through := partner.ledger.NewsAfter(o.polled[partner.index]); len(news) > 0 {
			n.send(partner.index, n.index, n.alive(func() { n.takeFlights(news, func() { o.polled[partner.index] = through }) }), nil)
		}
	}
}

// takeFlights gives the nation an answer to a poll, and calls done once all of it has been taken in.
func (n *nation) takeFlights(news []*msg.FlightNews, done func()) {
	command, err := control.FilterNews(n.ledger.Charter(), func(read func(*ledger.Ledger)) { read(n.ledger) }, news)
	if err != nil && !errors.Is(err, pilot.ErrNotAppointed) {
		n.Tally["flight notices refused"]++
	}
	if err != nil {
		done = func() {}
	}
	if command == nil {
		done()
		return
	}
	n.propose(command, func(r ledger.Result) {
		must(r.Err)
		done()
	})
}
