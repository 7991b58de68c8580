package store

import "iter"

// ReadUntil lends a reader to read, which must use it in its own goroutine only. As soon as check fails, it unwinds read and
// returns that error. So no loop over the store needs a check of its own, and none takes a part of the records for all of them.
func ReadUntil(r Reader, check func() error, read func(Reader) error) (err error) {
	c := &checked{Reader: r, check: check}
	defer func() {
		if c.err != nil {
			if cause := recover(); cause != nil && cause != any(c) {
				panic(cause)
			}
			err = c.err
		}
	}()
	return read(c)
}

type checked struct {
	Reader
	check func() error
	err   error
}

func (c *checked) step() {
	if c.err = c.check(); c.err != nil {
		panic(c)
	}
}

func (c *checked) Get(key []byte) ([]byte, bool) {
	c.step()
	return c.Reader.Get(key)
}

func (c *checked) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return c.each(c.Reader.Scan(from, to))
}

func (c *checked) ScanBack(from, to []byte) iter.Seq2[[]byte, []byte] {
	return c.each(c.Reader.ScanBack(from, to))
}

func (c *checked) each(records iter.Seq2[[]byte, []byte]) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range records {
			if c.step(); !yield(key, value) {
				return
			}
		}
	}
}
