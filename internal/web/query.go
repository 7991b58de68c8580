package web

import (
	"cmp"
	"fmt"
	"maps"
	"net/url"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"accord.example/boreal/internal/platform/strict"
	"accord.example/boreal/internal/world/msg"
)

// maxLooks bounds the records that one page goes through, however few match.
const maxLooks = 250_000

// A page ends early, with a cursor, at pageItems or once its records come to pageBytes as they are
// stored. Showing them takes thirty times as much.
const (
	pageItems = 10_000
	pageBytes = 512 << 10
)

// Resolve is called by huma for every list.
func (q *PageQuery) Resolve(huma.Context) []error {
	q.Limit = min(q.Limit, pageItems)
	return nil
}

// The parameters that lists share. Huma sees only exported embedded structs.
type (
	// PageQuery picks a page.
	PageQuery struct {
		Limit  int    `query:"limit" minimum:"1" maximum:"50000" default:"100" doc:"A page may have fewer, and still have a next"`
		Cursor string `query:"cursor" maxLength:"100" doc:"The next of the page before"`
	}
	// SpanQuery narrows a list to what touches a span of time.
	SpanQuery struct {
		From time.Time `query:"from"`
		To   time.Time `query:"to"`
	}
	// StateQuery narrows a list of orders.
	StateQuery struct {
		States []string `query:"state" enum:"queued,held,accepted,sealed,on_board,executed,expired,cancelled,refused" doc:"Separated by commas"`
	}
)

// checkQuery refuses a query of which some part would be dropped: one that can't be parsed, or has a
// parameter that is unknown, repeated, or would pass for left out. An empty cursor is the first page's.
func checkQuery(raw string, known ...string) *problem {
	if raw == "" {
		return nil
	}
	query, err := url.ParseQuery(raw)
	if err != nil {
		return malformed.say("the query can't be read: %.100s", err)
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		value := query.Get(name)
		at, err := strict.ParseTime(value)
		switch {
		case !slices.Contains(known, name):
			return invalid.about(fmt.Sprintf("%.40s", name), "there is no such parameter here")
		case len(query[name]) > 1:
			return invalid.about(name, "give it only once")
		case value == "" && name != "cursor" && name != "next":
			return invalid.about(name, "give it a value, or leave it out")
		case (name == "from" || name == "to") && err == nil && at.Truncate(time.Second).IsZero():
			return invalid.about(name, "give a time during the mission, or leave it out")
		}
	}
	return nil
}

// withPlainTimes spells the times of a query that has passed checkQuery as huma reads them.
func withPlainTimes(raw string) string {
	if !strings.Contains(raw, "from=") && !strings.Contains(raw, "to=") {
		return raw
	}
	query, _ := url.ParseQuery(raw)
	for _, name := range []string{"from", "to"} {
		if query.Has(name) {
			query.Set(name, strict.PlainTime(query.Get(name)))
		}
	}
	return query.Encode()
}

// place reads the cursor into the numbers that say where the page starts. Without a cursor it
// leaves them as they are. The numbers are small enough to be multiplied into times.
func (q PageQuery) place(numbers ...*uint64) *problem { return q.placeWithBits(48, numbers...) }

func (q PageQuery) placeWithBits(bits int, numbers ...*uint64) *problem {
	if q.Cursor == "" {
		return nil
	}
	parts := strings.Split(q.Cursor, ".")
	fit := len(parts) == len(numbers)
	for i := 0; fit && i < len(parts); i++ {
		var err error
		*numbers[i], err = strconv.ParseUint(parts[i], 10, bits)
		fit = err == nil
	}
	if !fit {
		return invalid.about("cursor", "give the next of this list's page before, unchanged")
	}
	return nil
}

func cursorAt(numbers ...uint64) string {
	parts := make([]string, len(numbers))
	for i, n := range numbers {
		parts[i] = strconv.FormatUint(n, 10)
	}
	return strings.Join(parts, ".")
}

// span returns the query's times in seconds. A missing from is defaultFrom, and a missing to is
// defaultLengthS after from.
func (q SpanQuery) span(defaultFrom, defaultLengthS int64) (from, to int64, wrong *problem) {
	if wrong := cmp.Or(checkTime("from", q.From.Truncate(time.Second)), checkTime("to", q.To.Truncate(time.Second))); wrong != nil {
		return 0, 0, wrong
	}
	from = cmp.Or(seconds(q.From), defaultFrom)
	to = cmp.Or(seconds(q.To), from+defaultLengthS)
	if to < from {
		return 0, 0, invalid.about("to", "give a time after %s", moment(from).Format(time.RFC3339))
	}
	return from, to, nil
}

func (q StateQuery) states() (states []msg.State) {
	for _, word := range q.States {
		states = append(states, msg.State(msg.State_value[strings.ToUpper(word)]))
	}
	return states
}

// A pick is a number for which 0 and left out differ. Most name one satellite, station or nation, or by
// their absence all of them.
type pick struct {
	index int
	given bool
}

func (pick) Schema(huma.Registry) *huma.Schema { return &huma.Schema{Type: huma.TypeInteger} }
func (p *pick) Receiver() reflect.Value        { return reflect.ValueOf(&p.index).Elem() }
func (p *pick) OnParamSet(given bool, _ any)   { p.given = given }

func (p pick) matches(index int) bool { return !p.given || p.index == index }

func (p pick) check(field string, count int) *problem {
	if !p.given {
		return nil
	}
	return checkIndex(field, p.index, count)
}

func (p pick) pointer() *int {
	if !p.given {
		return nil
	}
	return &p.index
}
