package spool

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const recordBytes, roomBytes = 12, files * 5 * (headerBytes + 12)

func open(t *testing.T, dir string) *Spool {
	s, err := Open(dir, roomBytes, 0)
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

const day = 24 * time.Hour

// aged returns a spool that keeps records for 40 days. It has 50 full files, each of which was last written some time ago.
func aged(t *testing.T, ago func(laterFiles int) time.Duration) *Spool {
	s, err := Open(t.TempDir(), roomBytes, 40*day)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { s.Close() })
	add(t, s, numbered(0, 250))
	expect(t, s, numbered(0, 250))
	s.Close()
	for i, number := range s.numbers {
		if err := os.Chtimes(s.path(number), time.Time{}, time.Now().Add(-ago(49-i))); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func TestOnlyOldRecordsMakeRoom(t *testing.T) {
	for name, test := range map[string]struct {
		ago     func(laterFiles int) time.Duration
		dropped int
	}{
		"a file a day":   {func(later int) time.Duration { return time.Duration(later)*day + time.Hour }, 10},
		"a file a month": {func(later int) time.Duration { return time.Duration(later)*30*day + time.Hour }, 50 - (files - 1)},
		"the clock leapt since": {func(later int) time.Duration {
			return time.Duration(later)*time.Hour + time.Duration(min(later/5, 1))*3000*day
		}, 0},
		"a leap, and a stop": {func(later int) time.Duration {
			ago := time.Duration(later)*time.Hour + time.Duration(min(later/5, 1))*3*day
			if later == 10 {
				ago -= 365 * day
			}
			return ago
		}, 0},
		"a leap, after a longer stop": {func(later int) time.Duration {
			return time.Duration(later)*time.Hour + time.Duration(min(later/5, 1))*45*day + time.Duration(min(later/49, 1))*90*day
		}, 1},
		"the clock has leapt":   {func(later int) time.Duration { return time.Duration(later)*time.Hour + 3000*day }, 0},
		"the clock is set back": {func(later int) time.Duration { return time.Duration(later)*time.Hour - 3000*day }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := aged(t, test.ago)
			add(t, s, numbered(250, 251))
			expect(t, s, numbered(5*test.dropped, 251))
		})
	}
}

func TestAFullDiskRefusesRecordsAndDropsNone(t *testing.T) {
	s := aged(t, func(int) time.Duration { return day })
	diskUsage = func(string) (vfs.DiskUsage, error) { return vfs.DiskUsage{AvailBytes: 2 * roomBytes / files}, nil }
	err := s.Append([]byte("refused"))
	diskUsage = vfs.Default.GetDiskUsage
	if !errors.Is(err, ErrFull) {
		t.Errorf("Append returned %v", err)
	}
	expect(t, s, numbered(0, 250))
	add(t, s, numbered(250, 251))
	expect(t, s, numbered(0, 251))
}

func TestAConfinedSpoolTakesOnlyItsPartOfTheDiskAndRefusesNothing(t *testing.T) {
	defer func() { diskUsage = vfs.Default.GetDiskUsage }()
	const records, inRoom = 400, 5 * files
	for name, c := range map[string]struct {
		disk      vfs.DiskUsage
		mostBytes uint64
		kept      int
	}{
		"with room for all": {vfs.DiskUsage{AvailBytes: 1 << 29}, 1 << 20, records},
		"at its most":       {vfs.DiskUsage{AvailBytes: 1 << 29}, 3 * roomBytes, 3 * inRoom},
		"on a small disk":   {vfs.DiskUsage{AvailBytes: 8 * roomBytes}, 1 << 20, 2 * inRoom},
		"on a crowded disk": {vfs.DiskUsage{AvailBytes: 1}, 1 << 20, inRoom},
	} {
		diskUsage = func(string) (vfs.DiskUsage, error) { return c.disk, nil }
		t.Run(name, func(t *testing.T) {
			s := open(t, t.TempDir())
			s.keep = day
			s.Confine(c.mostBytes)
			add(t, s, numbered(0, records))
			expect(t, s, numbered(records-c.kept, records))
		})
	}
}

func TestASpoolThatHasWaitedLongEnoughDropsWhatItHeld(t *testing.T) {
	s := aged(t, func(int) time.Duration { return 41 * day })
	s.idleSince = time.Now().Add(-41 * day)
	add(t, s, numbered(250, 251))
	expect(t, s, numbered(250-5*(files-1), 251))
}

func damage(t *testing.T, s *Spool, number uint64, offset int) {
	data, _ := os.ReadFile(s.path(number))
	data[offset]++
	if err := os.WriteFile(s.path(number), data, 0o600); err != nil {
		t.Fatal(err)
	}
}

func filled(t *testing.T, records int) *Spool {
	s := open(t, t.TempDir())
	add(t, s, numbered(0, records))
	return s
}

var gap = []string{""}

func TestDamageToAnyByteCostsOnlyItsRecordAndShows(t *testing.T) {
	for offset := range roomBytes / files {
		s, hit := filled(t, 7), offset/(headerBytes+recordBytes)
		s.Close()
		damage(t, s, 1, offset)
		expect(t, open(t, s.dir), slices.Concat(numbered(0, hit), gap, numbered(hit+1, 7)))
	}
}

func TestAWriterGoesOnFromBeforeDamageAndNothingAfterItIsErased(t *testing.T) {
	s := filled(t, 12)
	s.Close()
	damage(t, s, 3, 2)
	s = open(t, s.dir)
	if all := numbered(0, 12); string(s.Last()) != all[9] || string(s.Beyond()) != all[11] {
		t.Fatalf("it goes on from %q, and has %q beyond that", s.Last(), s.Beyond())
	}
	add(t, s, numbered(20, 21))
	s.Close()
	expect(t, open(t, s.dir), slices.Concat(numbered(0, 10), gap, numbered(11, 12), numbered(20, 21)))
}

func TestATornEndIsNoDamage(t *testing.T) {
	s := filled(t, 3)
	s.Close()
	if err := os.Truncate(s.path(1), int64(s.size-1)); err != nil {
		t.Fatal(err)
	}
	s = open(t, s.dir)
	add(t, s, numbered(2, 7))
	expect(t, s, numbered(0, 7))
}

func TestATornEndIsRememberedUntilTheNextRecord(t *testing.T) {
	for records := 1; records <= 6; records++ {
		s := filled(t, records)
		s.Close()
		damage(t, s, s.numbers[len(s.numbers)-1], s.size-1)
		open(t, s.dir).Close()
		s = open(t, s.dir)
		syncFile = func(*os.File) error { return syscall.EIO }
		_ = s.Append([]byte("unsynced"))
		syncFile = (*os.File).Sync
		if s = open(t, s.dir); !s.Torn() { // as after a kill
			t.Errorf("damage to the last of %d records is forgotten", records)
		}
		add(t, s, numbered(records-1, records))
		if s.Torn() || open(t, s.dir).Torn() {
			t.Errorf("it is torn though record %d has been added again", records)
		}
		expect(t, s, numbered(0, records))
	}
}

func TestARecordThatWasNotSyncedIsNeitherConfirmedNorKept(t *testing.T) {
	s := filled(t, 2)
	syncFile = func(*os.File) error { return syscall.EIO }
	err := s.Append([]byte("unsynced"))
	syncFile = (*os.File).Sync
	if !errors.Is(err, syscall.EIO) {
		t.Errorf("Append returned %v", err)
	}
	expect(t, s, numbered(0, 2))
	expect(t, open(t, s.dir), numbered(0, 2)) // as after a kill
	add(t, s, numbered(2, 7))
	expect(t, s, numbered(0, 7))
}

func TestAReadThatFailsIsNotTheEnd(t *testing.T) {
	s := filled(t, 4)
	for bad := range int64(s.size) {
		readFile = func(file io.ReaderAt, into []byte, offset int64) (int, error) {
			if offset <= bad && bad < offset+int64(len(into)) {
				return 0, syscall.EIO
			}
			return file.ReadAt(into, offset)
		}
		_, opening := Open(s.dir, roomBytes, 0)
		_, _, reading := s.Read(0, roomBytes)
		readFile = io.ReaderAt.ReadAt
		if !errors.Is(opening, syscall.EIO) || !errors.Is(reading, syscall.EIO) {
			t.Errorf("with byte %d unreadable, Open returned %v, and Read %v", bad, opening, reading)
		}
		expect(t, s, numbered(0, 4))
	}
}

// A kill between a new file's rename and the sync of its folder leaves a name that a loss of power would take, with every later record.
func TestTheNameOfAFileThatOpenFindsIsSyncedBeforeARecordIsConfirmed(t *testing.T) {
	s := filled(t, 2)
	if err := errors.Join(s.Close(), os.WriteFile(s.path(2), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	synced := ""
	defer func(real func(string) error) { syncFolders = real }(syncFolders)
	syncFolders = func(path string) error { synced = filepath.Dir(path); return nil }
	if add(t, open(t, s.dir), numbered(2, 3)); synced != s.dir {
		t.Error("a record was confirmed in a file whose name may not be on the disk")
	}
}
