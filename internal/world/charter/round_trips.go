package charter

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	maxRoundTripsBytes = 4 << 20
	// Unmeasured is the round trip of two nations that a file doesn't list together.
	Unmeasured = time.Duration(math.MaxInt64)
)

// RoundTrips has the round trip between each two nations.
type RoundTrips [][]time.Duration

// Between is the same both ways.
func (r RoundTrips) Between(a, b int) time.Duration { return r[a][b] }

// LoadRoundTrips reads a CSV file in which each line has two nations and their round trip in milliseconds.
// The first line may be a header. Of a pair that is listed more than once, the longest counts.
func (c *Charter) LoadRoundTrips(path string) (RoundTrips, error) {
	file, err := readAtMost(path, maxRoundTripsBytes)
	if err != nil {
		return nil, err
	}
	trips, err := c.parseRoundTrips(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return trips, nil
}

func (c *Charter) parseRoundTrips(file []byte) (trips RoundTrips, _ error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(encoding.UTF8Validator), file)
	if err != nil {
		return nil, fmt.Errorf("save it as UTF-8 text: %w", err)
	}
	for range c.Nations {
		trips = append(trips, slices.Repeat([]time.Duration{Unmeasured}, len(c.Nations)))
	}
	lines, partners := csv.NewReader(bytes.NewReader(text)), make([]int, len(c.Nations))
	lines.FieldsPerRecord, lines.Comment, lines.TrimLeadingSpace = -1, '#', true
	for begun := false; ; {
		fields, err := lines.Read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		for i := range fields {
			fields[i] = strings.TrimSpace(fields[i])
		}
		if fields = slices.DeleteFunc(fields, func(field string) bool { return field == "" }); len(fields) == 0 {
			continue
		}
		header := !begun && c.isHeader(fields)
		if begun = true; header {
			continue
		}
		a, b, trip, err := c.parseRoundTrip(fields)
		switch line, _ := lines.FieldPos(0); {
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", line, err)
		case a == b:
			continue
		case trips[a][b] == Unmeasured:
			partners[a], partners[b] = partners[a]+1, partners[b]+1
		default:
			trip = max(trip, trips[a][b])
		}
		trips[a][b], trips[b][a] = trip, trip
	}
	for nation, count := range partners {
		if count < c.witnessesEach() {
			return nil, fmt.Errorf("%s has round trips to %d partners, and needs %d witnesses", c.Nations[nation].Name, count, c.witnessesEach())
		}
	}
	return trips, nil
}

// isHeader reports whether a line names no nation and has no number.
func (c *Charter) isHeader(fields []string) bool {
	return len(fields) == 3 && !slices.ContainsFunc(fields, func(field string) bool {
		_, err := c.FindNation(field)
		return err == nil || strings.ContainsAny(field, "0123456789")
	})
}

func (c *Charter) parseRoundTrip(fields []string) (a, b int, trip time.Duration, err error) {
	if len(fields) != 3 {
		return 0, 0, 0, fmt.Errorf("give two nations and their round trip in milliseconds, with commas between the three, not %.60q", strings.Join(fields, ","))
	}
	a, errA := c.FindNation(fields[0])
	b, errB := c.FindNation(fields[1])
	ms, err := strconv.ParseFloat(strings.TrimSpace(strings.TrimSuffix(fields[2], "ms")), 64)
	if err != nil || !(ms >= 0 && ms <= 60_000) {
		err = fmt.Errorf("the round trip must be a number of milliseconds from 0 to 60000, such as 23.5, not %.40q", fields[2])
	}
	return a, b, time.Duration(ms * float64(time.Millisecond)), errors.Join(errA, errB, err)
}
