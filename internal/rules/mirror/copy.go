package mirror

import (
	"bytes"
	"errors"
	"iter"
	"slices"

	"accord.example/boreal/internal/platform/store"
)

var errBadCopy = errors.New("the copy is not a whole one of this nation's claims")

// Records are some of a mirror's keys, and their values.
type Records struct{ Keys, Values [][]byte }

// Replace puts another mirror's copy of a nation's claims in the place of this one's. The copy is
// all the records under Prefixes, some at a time. After an error or a crash, the mirror has nothing
// of that nation. While the copy is being made, the nation's log is empty, and the caller must not
// show its claims, which are incomplete.
func (m *Mirror) Replace(of int, copied iter.Seq2[Records, error]) error {
	sh := m.shelves[of]
	sh.writing.Lock()
	defer sh.writing.Unlock()
	unfinished, endKey, prefixes := sh.nation.key(partUnfinished), sh.nation.log().EndKey(), m.Prefixes(of)
	stray := func(key []byte) bool {
		return !slices.ContainsFunc(prefixes, func(prefix []byte) bool { return bytes.HasPrefix(key, prefix) })
	}
	m.rewrite(sh, func(s store.Store) {
		m.eraser(sh.nation)(s)
		s.Set(unfinished, nil)
	})
	var end []byte
	for records, err := range copied {
		if err == nil && (len(records.Keys) != len(records.Values) || slices.ContainsFunc(records.Keys, stray)) {
			err = errBadCopy
		}
		if err != nil {
			m.rewrite(sh, m.eraser(sh.nation))
			return err
		}
		m.save(func(s store.Store) {
			for i, key := range records.Keys {
				if bytes.Equal(key, endKey) {
					end = records.Values[i]
				} else {
					s.Set(key, records.Values[i])
				}
			}
		})
	}
	if end == nil {
		m.rewrite(sh, m.eraser(sh.nation))
		return errBadCopy
	}
	m.rewrite(sh, func(s store.Store) {
		s.Set(endKey, end)
		s.Delete(unfinished)
	})
	return nil
}

// Erase leaves the mirror with nothing of a nation.
func (m *Mirror) Erase(of int) {
	sh := m.shelves[of]
	sh.writing.Lock()
	defer sh.writing.Unlock()
	m.rewrite(sh, m.eraser(sh.nation))
}

func (m *Mirror) eraser(of nation) func(store.Store) {
	return func(s store.Store) {
		for _, prefix := range m.Prefixes(int(of)) {
			s.DeleteRange(prefix, store.PrefixEnd(prefix))
		}
	}
}

// rewrite saves a change after which nothing cached can be trusted, and so empties the caches.
func (m *Mirror) rewrite(sh *shelf, change func(store.Store)) {
	m.save(change)
	sh.pages, sh.laneEnds = pageCache{}, nil
	sum := sh.nation.summary(m.saved)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.summary = sum
	clear(sh.hours)
}
