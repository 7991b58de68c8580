package replica

// With one of three dead, a replica that starts can't get the answers that a roll call needs. If it stopped cleanly, one
// answer will do, provided that it shows the disk to be the very one that the replica stopped with:
//
//   - Once it has stopped writing, it asks its siblings for a token, and saves it if just one of them offers one.
//   - The sibling keeps that token only in memory, and spends it at the next start that it hears of, matching or not.
//
// In a group of three, the holder hears of every start: one without a token needs its answer, and no operator's word is
// taken for a disk whose token's holder is silent. So a copy of the disk is good only until the replica has next started.
// The exception is a word for another copy, which names no holder (bug 193). So a replica whose siblings are both at work
// does without. Two holders would serve a group of five, and open the same hole there, so those have no tokens (bug 174).

import (
	"context"
	"crypto/rand"
	"fmt"

	"accord.example/boreal/internal/platform/replica/replicapb"
)

// A parting is what a replica remembers of a peer's clean stop.
type parting struct {
	token  string // not yet spent
	leftIn uint64 // the peer's last session
	spent  string // on the start that has the peer's present nonce
}

// takeToken is called when nothing writes to the log any more.
func (l *loop) takeToken() {
	if l.config.Members != 3 || !l.settled || l.disk.fuse.Err() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*l.config.ElectionTimeout)
	defer cancel()
	type offer struct {
		token  string
		holder int
	}
	offers := make(chan offer, len(l.peers))
	for _, p := range l.peers {
		go func() {
			answer, _ := p.client.Leave(ctx, &replicapb.Leaving{Session: l.session}) // with no token, the next start is like any other
			offers <- offer{answer.GetToken(), p.member}
		}()
	}
	var made []offer
	for range l.peers {
		if o := <-offers; o.token != "" {
			made = append(made, o)
		}
	}
	if len(made) != 1 {
		return
	}
	if err := l.disk.log.setToken(made[0].token, made[0].holder); err != nil {
		l.disk.fuse.Blow(err)
	}
}

// spendToken makes sure that the holder of the disk's token, if it has one, has heard of this start. One that is only
// cut off would keep the token while the others went on, and then take a copy of the stopped disk for current.
func (l *loop) spendToken(ctx context.Context) error {
	head := l.disk.log.currentHead()
	holder := l.peers[int(head.TokenHolder)]
	if head.Token == "" || holder == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 3*l.config.ElectionTimeout)
	defer cancel()
	if l.askPeer(ctx, holder, l.rollCall()) == nil {
		return fmt.Errorf("replica %d saw this one stop, and must hear that it has started: start replica %[1]d, with an empty disk if need be", holder.member)
	}
	return nil
}

// Leave has the sibling draw the token, so that a request which comes late makes one that no disk has.
func (s service) Leave(ctx context.Context, leaving *replicapb.Leaving) (*replicapb.Token, error) {
	from, err := s.caller(ctx)
	if err != nil {
		return nil, err
	}
	return ask(ctx, s.r, func() *replicapb.Token {
		if l := s.r.loop; l.leaving || !l.settled {
			return new(replicapb.Token)
		}
		from.parting = parting{token: rand.Text(), leftIn: leaving.Session}
		return &replicapb.Token{Token: from.parting.token}
	})
}
