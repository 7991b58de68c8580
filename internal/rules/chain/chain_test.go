package chain_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"pgregory.net/rapid"

	"accord.example/boreal/internal/lab/seeds"
	"accord.example/boreal/internal/platform/store"
	"accord.example/boreal/internal/rules/chain"
	"accord.example/boreal/internal/world/charter"
	"accord.example/boreal/internal/world/msg"
)

var log = chain.Log{Nation: 1, Kind: msg.Log_AUTHORITY}

var accord = sync.OnceValues(func() (*charter.Charter, *charter.Keyring) {
	c, keys, err := charter.Reference(charter.Size{Nations: 3, Stations: 3, Satellites: 6})
	if err != nil {
		panic(err)
	}
	return c, keys
})

func written(entries ...string) *store.Memory {
	s := store.NewMemory()
	for _, entry := range entries {
		log.Append(s, []byte(entry))
	}
	return s
}

func publish(owner store.Reader, after uint64) *msg.Chunk {
	c, keys := accord()
	return log.Publish(owner, c, keys.Nations[log.Nation], after, 1)
}

func relay(copy store.Reader, after uint64) (*msg.Chunk, error) {
	c, _ := accord()
	return log.Relay(copy, c, after)
}

func accept(s store.Store, chunk *msg.Chunk) ([][]byte, error) {
	c, _ := accord()
	return log.Accept(s, c, chunk)
}

func dump(r store.Reader) (all string) {
	for key, value := range r.Scan(nil, nil) {
		all += fmt.Sprintf("%x=%x\n", key, value)
	}
	return all
}

func TestEachEntryArrivesOnceInOrderHoweverChunksTravel(t *testing.T) {
	seeds.Check(t, func(t *rapid.T) {
		owner, copies := store.NewMemory(), []*store.Memory{store.NewMemory(), store.NewMemory()}
		var entries [][]byte
		got := make([][][]byte, len(copies))
		inFlight := []*msg.Chunk{publish(owner, 0)}
		deliver := func(to int, chunk *msg.Chunk) {
			fresh, err := accept(copies[to], chunk)
			if gap := chunk.After > uint64(len(got[to])); gap != errors.Is(err, chain.ErrGap) || !gap && err != nil {
				t.Fatalf("a chunk after %d, for a copy of %d: %v", chunk.After, len(got[to]), err)
			}
			got[to] = append(got[to], fresh...)
		}
		position := func(t *rapid.T) uint64 { return rapid.Uint64Range(0, uint64(len(entries)+1)).Draw(t, "after") }
		someCopy := rapid.IntRange(0, len(copies)-1)
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				for range rapid.IntRange(1, 360).Draw(t, "entries") {
					entries = append(entries, fmt.Append(nil, len(entries)))
					log.Append(owner, entries[len(entries)-1])
				}
			},
			"publish": func(t *rapid.T) { inFlight = append(inFlight, publish(owner, position(t))) },
			"relay": func(t *rapid.T) {
				if chunk, _ := relay(copies[someCopy.Draw(t, "from")], position(t)); chunk != nil {
					inFlight = append(inFlight, chunk)
				}
			},
			"deliver": func(t *rapid.T) { deliver(someCopy.Draw(t, "to"), rapid.SampledFrom(inFlight).Draw(t, "chunk")) },
		})
		for len(got[0]) < len(entries) {
			deliver(0, publish(owner, uint64(len(got[0]))))
		}
		for len(got[1]) < len(entries) {
			chunk, _ := relay(copies[0], uint64(len(got[1])))
			deliver(1, chunk)
		}
		for _, copied := range got {
			if !slices.EqualFunc(copied, entries, bytes.Equal) {
				t.Fatalf("got %q, want %q", copied, entries)
			}
		}
	})
}

func TestBadChunksAreNamedAndChangeNothing(t *testing.T) {
	c, keys := accord()
	honest := func(change func(*msg.Chunk)) *msg.Chunk {
		chunk := publish(written("a", "b", "c", "d"), 1)
		change(chunk)
		return chunk
	}
	claims := chain.Log{Nation: 1, Kind: msg.Log_CLAIMS}
	long := written(slices.Repeat([]string{"x"}, 257)...)
	tooMany := publish(long, 256)
	first := publish(long, 0)
	tooMany.After, tooMany.Previous, tooMany.Entries = 0, first.Previous, append(first.Entries, tooMany.Entries...)

	for name, test := range map[string]struct {
		chunk *msg.Chunk
		want  error
	}{
		"an altered new entry":    {honest(func(c *msg.Chunk) { c.Entries[2] = []byte("x") }), msg.ErrForged},
		"an altered known entry":  {honest(func(c *msg.Chunk) { c.Entries[0] = []byte("x") }), msg.ErrForged},
		"an altered previous":     {honest(func(c *msg.Chunk) { c.Previous[0]++ }), msg.ErrForged},
		"another nation's key":    {log.Publish(written("a", "b", "c"), c, keys.Nations[2], 2, 1), msg.ErrForged},
		"no head":                 {honest(func(c *msg.Chunk) { c.Head = nil }), msg.ErrForged},
		"a dropped entry":         {honest(func(c *msg.Chunk) { c.Entries = c.Entries[1:] }), chain.ErrMalformed},
		"the owner's other log":   {claims.Publish(store.NewMemory(), c, keys.Nations[1], 0, 1), chain.ErrMalformed},
		"too many entries":        {tooMany, chain.ErrMalformed},
		"a gap":                   {publish(written("a", "b", "c", "d"), 3), chain.ErrGap},
		"a longer other history":  {publish(written("a", "x", "c"), 2), chain.ErrForked},
		"a shorter other history": {publish(written("x"), 2), chain.ErrForked},
	} {
		t.Run(name, func(t *testing.T) {
			s := store.NewMemory()
			if _, err := accept(s, publish(written("a", "b"), 0)); err != nil {
				t.Fatal(err)
			}
			was := dump(s)
			if _, err := accept(s, test.chunk); !errors.Is(err, test.want) || dump(s) != was {
				t.Fatalf("got %v, want %v; changed: %v", err, test.want, dump(s) != was)
			}
		})
	}
}

// Between a chunk's check and its commit, the copy may have grown by another way.
func TestACheckedChunkMustStillFitTheCopy(t *testing.T) {
	c, _ := accord()
	owner, copy := written("a", "b", "c"), store.NewMemory()
	if _, err := log.AcceptChecked(copy, c, publish(owner, 1)); !errors.Is(err, chain.ErrGap) {
		t.Errorf("a chunk beyond the copy: %v", err)
	}
	if _, err := accept(copy, publish(written("a", "b"), 0)); err != nil {
		t.Fatal(err)
	}
	if _, err := log.AcceptChecked(copy, c, publish(written("a", "x", "c"), 0)); !errors.Is(err, chain.ErrForked) {
		t.Errorf("another history: %v", err)
	}
	if _, err := (chain.Log{Nation: 2, Kind: log.Kind}).AcceptChecked(copy, c, publish(owner, 0)); !errors.Is(err, chain.ErrMalformed) {
		t.Errorf("another nation's log: %v", err)
	}
	if fresh, err := log.AcceptChecked(copy, c, publish(owner, 0)); err != nil || len(fresh) != 1 || string(fresh[0]) != "c" {
		t.Errorf("a chunk that overlaps the copy adds %q: %v", fresh, err)
	}
}

func TestLostNeedsOurOwnWordForWhatWeLack(t *testing.T) {
	c, keys := accord()
	ours := written("a", "b")
	for name, test := range map[string]struct {
		head *msg.Signed
		want bool
	}{
		"the end":         {publish(ours, 0).Head, false},
		"an earlier head": {publish(written("a"), 0).Head, false},
		"ahead":           {publish(written("a", "b", "c"), 0).Head, true},
		"different":       {publish(written("x"), 0).Head, true},
		"not ours":        {log.Publish(written("a", "b", "c"), c, keys.Nations[0], 0, 1).Head, false},
		"none":            {nil, false},
	} {
		if got := log.Lost(ours, c, test.head); got != test.want {
			t.Errorf("%s: lost is %v", name, got)
		}
	}
}

func TestAReaderBehindTheLogStartsAtACheckpoint(t *testing.T) {
	const hourS, keepS = 3600, 10 * 3600
	owner, prompt, late := store.NewMemory(), store.NewMemory(), store.NewMemory()
	var sizes []int
	for hour := range int64(100) {
		log.Append(owner, fmt.Appendf(nil, "%03d", hour))
		if _, err := accept(prompt, publish(owner, uint64(hour))); err != nil {
			t.Fatal(err)
		}
		log.Retain(owner, hour*hourS, keepS)
		log.Retain(prompt, hour*hourS, keepS)
		sizes = append(sizes, len(dump(owner))+len(dump(prompt)))
	}
	if sizes[99] > sizes[20]+100 {
		t.Errorf("the stores grew from %d to %d", sizes[20], sizes[99])
	}
	if _, err := relay(prompt, 0); !errors.Is(err, chain.ErrTrimmed) {
		t.Errorf("a trimmed relay gives %v", err)
	}

	// A reader who has used a checkpoint can pass it on.
	later := store.NewMemory()
	for _, reader := range []struct {
		s    *store.Memory
		next func(after uint64) *msg.Chunk
	}{
		{late, func(after uint64) *msg.Chunk { return publish(owner, after) }},
		{later, func(after uint64) *msg.Chunk { chunk, _ := relay(late, after); return chunk }},
	} {
		if fresh, err := accept(reader.s, reader.next(0)); err != nil || len(fresh) > 0 {
			t.Fatalf("the checkpoint gives %q, %v", fresh, err)
		}
		at, _ := log.End(reader.s)
		if fresh, err := accept(reader.s, reader.next(at)); err != nil || len(fresh) != 10 || string(fresh[0]) != "090" {
			t.Fatalf("after the checkpoint come %q, %v", fresh, err)
		}
	}
	was := dump(prompt)
	if _, err := accept(prompt, publish(owner, 0)); err != nil || dump(prompt) != was {
		t.Errorf("an old checkpoint disturbed a reader who is ahead of it: %v", err)
	}
}

func FuzzAccept(f *testing.F) {
	entries := []string{"a", "b", "c", "d"}
	owner, base := written(entries...), store.NewMemory()
	if _, err := accept(base, publish(written("a", "b"), 0)); err != nil {
		f.Fatal(err)
	}
	for after := range uint64(5) {
		f.Add(msg.Encode(publish(owner, after)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		chunk := new(msg.Chunk)
		if chunk.UnmarshalVT(data) != nil {
			return
		}
		s := base.Clone()
		fresh, err := accept(s, chunk)
		if err != nil && dump(s) != dump(base) {
			t.Fatalf("refused with %v, but changed the store", err)
		}
		for i, entry := range fresh {
			if string(entry) != entries[2+i] {
				t.Fatalf("took in %q, which the owner never wrote", entry)
			}
		}
	})
}

func TestJoinedChunksAreTakenAsOne(t *testing.T) {
	chunk := publish(written("a"), 0)
	for _, next := range []*msg.Chunk{publish(written("a"), 1), publish(written("a", "b", "c"), 1)} {
		if !log.Join(chunk, next) {
			t.Fatalf("the chunk after %d was not joined", next.After)
		}
	}
	if log.Join(chunk, publish(written(append([]string{"a", "b", "c"}, make([]string, 254)...)...), 3)) {
		t.Error("257 entries were joined")
	}
	if fresh, err := accept(store.NewMemory(), chunk); err != nil || len(fresh) != 3 {
		t.Errorf("got %q, %v", fresh, err)
	}
}

// Joined, they would look like a forgery by whoever passed them on.
func TestChunksOfTwoHistoriesStillProveTheFork(t *testing.T) {
	s := store.NewMemory()
	chunk, other := publish(written("a"), 0), publish(written("x", "y"), 1)
	joined := log.Join(chunk, other)
	_, err := accept(s, chunk)
	if !joined && err == nil {
		_, err = accept(s, other)
	}
	if !errors.Is(err, chain.ErrForked) {
		t.Errorf("got %v, want %v", err, chain.ErrForked)
	}
}
