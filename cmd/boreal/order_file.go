package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/web/orderfile"
)

const (
	maxOrderFileBytes = 256 << 20
	maxFileOrders     = 1_000_000
	// badRowsShown keeps a mistake that is in every row from filling the screen.
	badRowsShown = 20
	// checksAtOnce keeps both ends busy, and is less than a replica takes.
	checksAtOnce = 3
)

// submitFile sends a file's orders, with the flags as their defaults, only if none is wrong. It leaves out those that the nation has already.
func (d *desk) submitFile(ctx context.Context, f submitFlags, given func(flag string) bool) error {
	text, err := d.readText(f.file, maxOrderFileBytes)
	if err != nil {
		return err
	}
	defaults, err := f.build(ctx, d, given)
	if err != nil {
		return err
	}
	var saved map[int]client.SavedRow
	rows, err := orderfile.Read(client.OrderFile{Text: string(text), Defaults: &defaults, Ignore: f.ignore}, maxFileOrders)
	if err == nil {
		saved, err = d.checkRows(ctx, rows)
	}
	if err != nil {
		return fmt.Errorf("nothing was ordered. %s: %w", f.file, err)
	}
	if len(saved) > 0 {
		fmt.Fprintf(os.Stderr, "%d of the %d rows were ordered before, and are not ordered again.\n", len(saved), len(rows))
	}
	requests, known := make([]client.Request, len(rows)), map[int]client.Result{}
	for i, row := range rows {
		requests[i] = row.Order
		if earlier, is := saved[i]; earlier.Same && !f.allOrNothing {
			known[i] = earlier.Result
		} else if is {
			keepMovingTime(&requests[i].NotBefore, f.notBefore, defaults.NotBefore, earlier.Order.NotBefore)
			keepMovingTime(&requests[i].NotAfter, f.notAfter, defaults.NotAfter, earlier.Order.NotAfter)
		}
	}
	return d.submitAll(ctx, requests, known, f.sending)
}

// keepMovingTime gives a row the time that it was saved with, if it has taken a flag such as 2h, which moves with the clock.
func keepMovingTime(t *time.Time, flag string, flagsTime, saved time.Time) {
	if later, err := parseWhen(flag, flagsTime.AddDate(1, 0, 0)); err == nil && !later.Equal(flagsTime) && t.Equal(flagsTime) && !saved.IsZero() {
		*t = saved
	}
}

// checkRows names the bad rows. If all could be read, the node checks them against the fleet and the time, and says which it has.
func (d *desk) checkRows(ctx context.Context, rows []orderfile.Row) (map[int]client.SavedRow, error) {
	if err := badRows(rows); err != nil {
		return nil, err
	}
	saved := map[int]client.SavedRow{}
	bar := d.newProgress("checking", len(rows))
	defer bar.end()
	var mu sync.Mutex // guards those two
	checking, ctx := errgroup.WithContext(ctx)
	checking.SetLimit(checksAtOnce)
	for first := 0; first < len(rows) && ctx.Err() == nil; first += client.MaxBatch {
		checking.Go(func() error {
			some := rows[first:min(first+client.MaxBatch, len(rows))]
			found, err := d.checkSome(ctx, some)
			mu.Lock()
			defer mu.Unlock()
			for _, row := range found {
				saved[first+row.Row] = row
			}
			bar.advance(len(some))
			return err
		})
	}
	late := context.Cause(ctx) // since Wait ends that context too
	if err := cmp.Or(checking.Wait(), late); err != nil {
		return nil, err
	}
	return saved, badRows(rows)
}

// checkSome marks the rows that are wrong, and returns those that the nation has.
func (d *desk) checkSome(ctx context.Context, rows []orderfile.Row) ([]client.SavedRow, error) {
	var text strings.Builder
	for _, row := range rows {
		line, err := row.Order.MarshalJSON()
		if err != nil {
			return nil, err
		}
		text.Write(line)
	}
	checked, err := d.CheckFile(ctx, client.OrderFile{Text: text.String()})
	for i, order := range checked.Orders {
		rows[i].Order.ID = order.ID // a scene of an export gets another
	}
	for _, problem := range checked.Problems {
		rows[problem.Row].Err = errors.New(problem.Detail)
	}
	return checked.Saved, err
}

func badRows(rows []orderfile.Row) error {
	var lines []string
	for _, row := range rows {
		if row.Err != nil {
			lines = append(lines, printable(fmt.Sprint(row.Where, ": ", row.Err)))
		}
	}
	if more := len(lines) - badRowsShown; more > 0 {
		lines = append(lines[:badRowsShown], fmt.Sprintf("and %d more", more))
	}
	if lines == nil {
		return nil
	}
	return errors.New(strings.Join(lines, "\n"))
}

// submitAll sends the requests whose results are not known, by their places, and shows them all.
func (d *desk) submitAll(ctx context.Context, requests []client.Request, known map[int]client.Result, how sending) error {
	d.findReplica(ctx)
	var unsent []client.Request
	for i, r := range requests {
		if _, is := known[i]; !is {
			unsent = append(unsent, r)
		}
	}
	fresh, err := inBatches(d, "ordering", unsent, how.atOnce(requests), func(r client.Request) string { return r.ID },
		func(batch []client.Request, reached func(int)) ([]client.Result, error) {
			return how.send(ctx, d, batch, reached)
		})
	var answers []answered
	for i := range requests {
		if result, is := known[i]; is {
			answers = append(answers, answered{result.Order.ID, result})
		} else if len(fresh) > 0 {
			answers, fresh = append(answers, fresh[0]), fresh[1:]
		}
	}
	if how.failsWhole(err) {
		return err
	} else if err != nil {
		err = fmt.Errorf("after %d orders: %w; it is safe to send the whole file again", len(answers), err)
	}
	return d.showAnswers(answers, err, "were not granted or queued", func(r client.Result) bool { return r.Status >= 300 })
}

// An answered is what came of one item of a batch.
type answered struct {
	ID string `json:"id"`
	client.Result
}

// inBatches returns the answers that it got before any error too. send may say how far it has got.
func inBatches[T any](d *desk, doing string, items []T, atOnce int, idOf func(T) string, send func(batch []T, reached func(int)) ([]client.Result, error)) (answers []answered, _ error) {
	bar := d.newProgress(doing, len(items))
	defer bar.end()
	reached := func(inBatch int) { bar.advance(len(answers) + inBatch - bar.done) }
	for batch := range slices.Chunk(items, atOnce) {
		results, err := send(batch, reached)
		if err != nil {
			return answers, err
		}
		reached(len(batch))
		for i, result := range results {
			answers = append(answers, answered{idOf(batch[i]), result})
		}
	}
	return answers, nil
}

// showAnswers returns the error that cut the answers short, or else one that counts those that failed.
func (d *desk) showAnswers(answers []answered, cutShort error, failure string, failed func(client.Result) bool) error {
	if answers == nil {
		return cutShort
	}
	err := showRows(d, "ID|STATE|START|WHY", func(a answered) []any {
		if a.Order == nil {
			return []any{a.ID, a.Problem.Code, "", a.Problem.Detail}
		}
		return []any{a.ID, describeState(*a.Order), showStart(*a.Order), a.Order.Advice}
	}, answers...)
	failures := 0
	for _, a := range answers {
		if failed(a.Result) {
			failures++
		}
	}
	if err = cmp.Or(cutShort, err); err == nil && failures > 0 {
		return fmt.Errorf("%d of %d orders %s", failures, len(answers), failure)
	}
	return err
}
