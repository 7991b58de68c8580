package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

// MaxPage is the largest Limit that the API allows.
const MaxPage = 50_000

// Paging picks a page of a list.
type Paging struct {
	Limit  int    // default 100
	Cursor string // the Next of the page before
}

// A Page is part of a list. It may be short, or even empty, and yet not be the
// last: only the lack of Next says so.
type Page[T any] struct {
	Items []T    `json:"items"`
	Next  string `json:"next,omitempty" doc:"The cursor of the next page, if there may be one"`
	// Incomplete is set only on lists of orders, campaigns, deeds, passes, rosters and stations.
	Incomplete string `json:"incomplete,omitempty" doc:"Why the list may lack passes, or orders, campaigns, deeds or changes of the roster that the nation had saved. Absent if it is whole"`
}

// ErrIncomplete follows the last item of a list that may lack some. An order that is absent from it may have been saved.
var ErrIncomplete = errors.New("the list may be incomplete")

// All yields the items of every page from paging on, and stops after an error. If any page
// is marked Incomplete, it ends with [ErrIncomplete] and the reason.
// Its pages are large unless paging says otherwise.
func All[T any](paging Paging, read func(Paging) (Page[T], error)) iter.Seq2[T, error] {
	if paging.Limit == 0 {
		paging.Limit = 10_000
	}
	return func(yield func(T, error) bool) {
		why := ""
		for next := paging; ; {
			page, err := read(next)
			if err != nil {
				yield(*new(T), err)
				return
			}
			for _, item := range page.Items {
				if !yield(item, nil) {
					return
				}
			}
			why = cmp.Or(why, page.Incomplete)
			if next.Cursor = page.Next; page.Next == "" {
				break
			}
		}
		if why != "" {
			yield(*new(T), fmt.Errorf("%w: %s", ErrIncomplete, why))
		}
	}
}

// EvenIfIncomplete leaves [ErrIncomplete] out of a list, for a caller who wants whatever there is.
func EvenIfIncomplete[T any](list iter.Seq2[T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		list(func(item T, err error) bool { return errors.Is(err, ErrIncomplete) || yield(item, err) })
	}
}

func get[T any](ctx context.Context, c *Client, path string, q query) (T, error) {
	return fetch[T](ctx, c, call{method: http.MethodGet, path: q.on(path)})
}

func page[T any](ctx context.Context, c *Client, path string, q query, paging Paging) (Page[T], error) {
	return fetch[Page[T]](ctx, c, pageCall(path, q, paging))
}

func pageCall(path string, q query, paging Paging) call {
	q = q.amount("limit", int64(paging.Limit)).text("cursor", paging.Cursor)
	return call{method: http.MethodGet, path: q.on(path), bulk: paging.Limit > 1000}
}

// list reads a list that is short enough to have one page.
func list[T any](ctx context.Context, c *Client, path string) ([]T, error) {
	only, err := get[Page[T]](ctx, c, path, nil)
	return only.Items, err
}

func pathOf(parts ...any) string {
	path := "/v1"
	for _, part := range parts {
		path += "/" + url.PathEscape(fmt.Sprint(part))
	}
	return path
}

// A query collects a request's parameters, leaving out those that are not set.
type query url.Values

func (q query) text(name, value string) query {
	if value != "" {
		q[name] = []string{value}
	}
	return q
}

func (q query) number(name string, value *int) query {
	if value == nil {
		return q
	}
	return q.text(name, strconv.Itoa(*value))
}

func (q query) amount(name string, value int64) query {
	if value == 0 {
		return q
	}
	return q.text(name, strconv.FormatInt(value, 10))
}

func (q query) flag(name string, set bool) query {
	if !set {
		return q
	}
	return q.text(name, "true")
}

func (q query) states(states []State) query {
	names := make([]string, len(states))
	for i, state := range states {
		names[i] = string(state)
	}
	return q.text("state", strings.Join(names, ","))
}

func (q query) span(from, to time.Time) query {
	for name, t := range map[string]time.Time{"from": from, "to": to} {
		if !t.IsZero() {
			q.text(name, t.UTC().Format(time.RFC3339))
		}
	}
	return q
}

func (q query) on(path string) string {
	if len(q) == 0 {
		return path
	}
	return path + "?" + url.Values(q).Encode()
}
