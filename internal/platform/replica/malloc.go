//go:build cgo && linux

package replica

// With cgo, Pebble takes its memtables and cache from malloc. Left alone, glibc gives each thread an arena and keeps
// what is freed there, which more than tripled a process's memory. Two arenas do, and memtables go back to the system.

/*
#include <malloc.h>

static void limit_malloc(void) {
#ifdef __GLIBC__
	mallopt(M_ARENA_MAX, 2);
	mallopt(M_MMAP_THRESHOLD, 1 << 20);
#endif
}
*/
import "C"

func init() { C.limit_malloc() }
