package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/internal/world/charter"
)

const (
	charterFile = "charter.yaml"

	// The records of earlier releases lack these.
	noticesFile    = "notices.jsonl"
	machinesFile   = "machines.jsonl"
	lateOrdersFile = "late-orders.jsonl"
)

var laterFiles = []string{noticesFile, machinesFile, lateOrdersFile}

// A list is one of a record's slices, with the file that keeps it.
type list struct {
	file  string
	write func(io.Writer) error
	read  func(io.Reader) error
}

func listOf[T any](file string, items *[]T) list {
	return list{
		file:  file,
		write: func(w io.Writer) error { return writeLines(w, *items) },
		read:  func(r io.Reader) error { return readLines(r, items) },
	}
}

func (r *Record) lists(runs *[]Run) []list {
	return []list{
		listOf("run.jsonl", runs),
		listOf("exchanges.jsonl", &r.Exchanges),
		listOf("faults.jsonl", &r.Faults),
		listOf("votes.jsonl", &r.Votes),
		listOf("certificates.jsonl", &r.Certificates),
		listOf("sightings.jsonl", &r.Sightings),
		listOf("pulses.jsonl", &r.Pulses),
		listOf("mishaps.jsonl", &r.Mishaps),
		listOf(noticesFile, &r.Notices),
		listOf(machinesFile, &r.Machines),
		listOf("orders.jsonl", &r.Orders),
		listOf(lateOrdersFile, &r.LateOrders),
		listOf("deeds.jsonl", &r.Deeds),
		listOf("holdings.jsonl", &r.Holdings),
		listOf("mirrors.jsonl", &r.Mirrors),
		listOf("contacts.jsonl", &r.Contacts),
		listOf("satellites.jsonl", &r.SatelliteLog),
		listOf("stations.jsonl", &r.StationLog),
	}
}

// Save writes the record into a folder: the charter, and a JSON Lines file for each list.
func (r *Record) Save(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	var files errgroup.Group
	files.Go(func() error { return r.Charter.Save(filepath.Join(dir, charterFile)) })
	for _, l := range r.lists(&[]Run{r.Run}) {
		files.Go(func() error {
			file, err := os.Create(filepath.Join(dir, l.file))
			if err != nil {
				return err
			}
			return errors.Join(l.write(file), file.Close())
		})
	}
	return files.Wait()
}

// Load reads what Save wrote.
func Load(dir string) (*Record, error) {
	c, err := charter.Load(filepath.Join(dir, charterFile))
	if err != nil {
		return nil, fmt.Errorf("%s is not a drill's record: %w", dir, err)
	}
	r := &Record{Charter: c}
	var runs []Run
	var files errgroup.Group
	for _, l := range r.lists(&runs) {
		files.Go(func() error {
			if err := readFile(filepath.Join(dir, l.file), l.read); !slices.Contains(laterFiles, l.file) || !errors.Is(err, fs.ErrNotExist) {
				return err
			}
			return nil
		})
	}
	if err := files.Wait(); err != nil {
		return nil, err
	}
	if len(runs) != 1 {
		return nil, fmt.Errorf("%s: run.jsonl must have one line, not %d", dir, len(runs))
	}
	r.Run = runs[0]
	return r, nil
}

// ReadLogs replaces the record's logs with the satellite-N.jsonl and
// station-N.jsonl files that it finds anywhere under dir.
func (r *Record) ReadLogs(dir string) error {
	r.SatelliteLog, r.StationLog = nil, nil
	logs := []list{listOf("satellite-*.jsonl", &r.SatelliteLog), listOf("station-*.jsonl", &r.StationLog)}
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		for _, l := range logs {
			if match, _ := filepath.Match(l.file, entry.Name()); match {
				return readFile(path, l.read)
			}
		}
		return nil
	})
}

func readFile(path string, read func(io.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := read(file); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func writeLines[T any](w io.Writer, items []T) error {
	buffered := bufio.NewWriterSize(w, 1<<16)
	encoder := json.NewEncoder(buffered)
	for i := range items {
		if err := encoder.Encode(&items[i]); err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// readLines appends to items. It leaves out a last line with no newline, which
// a running process is still writing.
func readLines[T any](r io.Reader, items *[]T) error {
	buffered := bufio.NewReaderSize(r, 1<<16)
	for number := 1; ; number++ {
		line, err := buffered.ReadBytes('\n')
		if err == io.EOF {
			return nil
		}
		var item T
		if err == nil {
			err = json.Unmarshal(line, &item)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", number, err)
		}
		*items = append(*items, item)
	}
}
