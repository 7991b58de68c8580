package spool

import (
	"fmt"
	"os"
	"slices"
	"testing"
)

const recordBytes, roomBytes = 12, files * 5 * (headerBytes + 12)

func open(t *testing.T, dir string) *Spool {
	s, err := Open(dir, roomBytes)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	return s
}

func numbered(from, to int) (records []string) {
	for i := from; i < to; i++ {
		records = append(records, fmt.Sprintf("%0*d", recordBytes, i))
	}
	return records
}

func add(t *testing.T, s *Spool, records []string) {
	for _, record := range records {
		if err := s.Append([]byte(record)); err != nil {
			t.Fatal(err)
		}
	}
}

func expect(t *testing.T, s *Spool, want []string) {
	t.Helper()
	var got []string
	for cursor, more := Cursor(0), true; more; {
		records, next, err := s.Read(cursor, 2*recordBytes)
		if err != nil {
			t.Fatal(err)
		}
		for _, record := range records {
			got = append(got, string(record))
		}
		cursor, more = next, len(records) > 0
	}
	if !slices.Equal(got, want) || string(s.Last()) != want[len(want)-1] {
		t.Fatalf("it has %v, ending in %s; want %v", got, s.Last(), want)
	}
}

func TestTheOldestRecordsMakeRoom(t *testing.T) {
	dir := t.TempDir()
	for from := 0; from < 200; from += 8 { // restarts waste none of it
		s := open(t, dir)
		add(t, s, numbered(from, from+8))
		s.Close()
	}
	expect(t, open(t, dir), numbered(200-files*5, 200))
}

func TestDamageCostsOnlyTheRestOfItsFile(t *testing.T) {
	s := open(t, t.TempDir())
	add(t, s, numbered(0, 12))
	s.Close()
	for number, offset := range map[uint64]int{1: 70, 3: 2} {
		data, _ := os.ReadFile(s.path(number))
		data[offset]++
		if err := os.WriteFile(s.path(number), data, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s = open(t, s.dir)
	expect(t, s, slices.Concat(numbered(0, 3), numbered(5, 10)))
	add(t, s, numbered(20, 21))
	expect(t, s, slices.Concat(numbered(0, 3), numbered(5, 10), numbered(20, 21)))
}
