package replica

// With one of three dead, a replica that starts can't get the answers that a roll call needs. If it stopped cleanly, it
// needs none, provided that it can show that its disk is the very one that it stopped with:
//
//   - Once it has stopped writing, it asks its siblings for a token, and saves the first that comes.
//   - The sibling keeps that token only in memory, and spends it at the next start that it hears of, matching or not.
//
// In a group of three, the holder hears of every start: one without a token needs its answer. In a larger group it need
// not, and a copy of the disk could be passed off later. So those have no tokens, and can spare one replica anyway.

import (
	"context"
	"crypto/rand"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"accord.example/boreal/internal/platform/replica/replicapb"
)

// takeToken is called when nothing writes to the log any more.
func (l *loop) takeToken() {
	if l.config.Members != 3 || !l.settled || l.disk.fuse.Err() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*l.config.ElectionTimeout)
	defer cancel()
	tokens := make(chan string, len(l.peers))
	for _, p := range l.peers {
		go func() {
			answer, _ := p.client.Leave(ctx, new(replicapb.Done)) // with no token, the next start is like any other
			tokens <- answer.GetToken()
		}()
	}
	for range l.peers {
		if token := <-tokens; token != "" {
			head := proto.CloneOf(l.disk.log.currentHead())
			head.Token = token
			if err := writeHead(l.disk.log.db, head, pebble.Sync); err != nil {
				l.disk.fuse.Blow(err)
			}
			return
		}
	}
}

// Leave has the sibling draw the token, so that a request which comes late makes one that no disk has.
func (s service) Leave(ctx context.Context, _ *replicapb.Done) (*replicapb.Token, error) {
	from, err := s.caller(ctx)
	if err != nil {
		return nil, err
	}
	return ask(ctx, s.r, func() *replicapb.Token {
		if !s.r.loop.leaving { // or else it would soon forget
			from.token, from.leftIn = rand.Text(), from.session
			return &replicapb.Token{Token: from.token}
		}
		return new(replicapb.Token)
	})
}
