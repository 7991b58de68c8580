package store

import (
	"slices"
	"strings"
	"testing"
)

func TestAScanIsInOrderAndSeesNoLaterWrite(t *testing.T) {
	long := strings.Repeat("k", 16)
	want := []string{"", "\x00", "a", "a\x00", "a\x00\x00b", "b", long, long + "\x00", long + "a", long + "b", "\xff"}
	m := NewMemory()
	for _, key := range slices.Backward(want) {
		m.Set([]byte(key), []byte("old"))
	}
	clone := m.Clone()
	for _, store := range []*Memory{m, clone} {
		var got []string
		for key, value := range store.Scan(nil, nil) {
			if got = append(got, string(key)); string(value) != "old" {
				t.Errorf("%q is %q", key, value)
			}
			for range store.Scan(nil, nil) { // its end must not be taken for the outer one's
				store.Delete([]byte("b"))
			}
			store.Set([]byte("\xff"), []byte("new"))
		}
		if !slices.Equal(got, want) {
			t.Errorf("it scanned %q", got)
		}
	}
}
