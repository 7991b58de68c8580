package garbage

import "testing"

func TestGarbageIsCappedOnlyForAHeapOfMiddlingSize(t *testing.T) {
	for liveMiB, want := range map[uint64]int{0: 100, 192: 100, 240: 80, 400: 48, 512: 50, 4096: 93} {
		if got := percentFor(liveMiB << 20); got != want {
			t.Errorf("with %d MiB live, GOGC is %d, want %d", liveMiB, got, want)
		}
	}
}
