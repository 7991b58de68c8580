package offsite

import (
	"context"
	"sync"
)

// ReachesHalf reports whether enough keepers answer now for a start to have HeardEnough.
func (c *Copy) ReachesHalf(ctx context.Context) bool {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	counted := c.keepers().counted
	p, answers := &poll{unheard: map[*keeper]bool{}, counted: len(counted)}, make(chan answer, 2*len(counted))
	for _, k := range counted {
		asking.Go(func() { c.askHeads(ctx, k, true, answers) })
	}
	for 2*p.heard < p.counted {
		a := <-answers
		if ctx.Err() != nil { // each then gives an empty answer
			return false
		}
		p.take(a, true)
	}
	return true
}
