package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/web/orderfile"
)

const (
	maxOrderFileBytes = 256 << 20
	maxFileOrders     = 1_000_000
	// badRowsShown keeps a mistake that is in every row from filling the screen.
	badRowsShown = 20
)

// readOrders returns a file's orders, with the flags as their defaults, only if none is wrong.
func (d *desk) readOrders(ctx context.Context, f submitFlags, given func(flag string) bool) ([]client.Request, error) {
	text, err := d.readText(f.file, maxOrderFileBytes)
	if err != nil {
		return nil, err
	}
	defaults, err := f.build(ctx, d, given)
	if err != nil {
		return nil, err
	}
	file := client.OrderFile{Text: string(text), Defaults: &defaults, Ignore: f.ignore}
	rows, err := orderfile.Read(file, maxFileOrders)
	if err == nil && d.keepFileTimes(ctx, f, &defaults, rows) {
		rows, err = orderfile.Read(file, maxFileOrders)
	}
	if err == nil {
		err = d.checkRows(ctx, rows)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was ordered. %s: %w", f.file, err)
	}
	requests := make([]client.Request, len(rows))
	for i, row := range rows {
		requests[i] = row.Order
	}
	return requests, nil
}

// keepFileTimes is keepTimes for a file, by the first orders that took each of the flags' times. It reports whether it changed them.
func (d *desk) keepFileTimes(ctx context.Context, f submitFlags, defaults *client.Request, rows []orderfile.Row) bool {
	now := *defaults
	keep := func(f submitFlags, took func(orderfile.Row) bool) client.Request {
		kept := now
		if i := slices.IndexFunc(rows, took); i >= 0 && f.notBefore+f.notAfter != "" {
			if earlier, err := d.Order(ctx, rows[i].Order.ID); err == nil && len(earlier.History) > 0 {
				f.keepTimes(&kept, earlier, d.status.Speed, d.timeout)
			}
		}
		return kept
	}
	defaults.NotBefore = keep(submitFlags{notBefore: f.notBefore}, func(r orderfile.Row) bool { return r.Order.NotBefore.Equal(now.NotBefore) }).NotBefore
	defaults.NotAfter = keep(submitFlags{notAfter: f.notAfter}, func(r orderfile.Row) bool { return r.Order.NotAfter.Equal(now.NotAfter) }).NotAfter
	return !defaults.NotBefore.Equal(now.NotBefore) || !defaults.NotAfter.Equal(now.NotAfter)
}

// checkRows names the bad rows. If all could be read, the node checks them against the fleet and the time.
func (d *desk) checkRows(ctx context.Context, rows []orderfile.Row) error {
	if err := badRows(rows); err != nil {
		return err
	}
	bar := d.newProgress("checking", len(rows))
	defer bar.end()
	for some := range slices.Chunk(rows, client.MaxBatch) {
		var text strings.Builder
		for _, row := range some {
			line, err := row.Order.MarshalJSON()
			if err != nil {
				return err
			}
			text.Write(line)
		}
		checked, err := d.CheckFile(ctx, client.OrderFile{Text: text.String()})
		if err != nil {
			return err
		}
		for _, problem := range checked.Problems {
			some[problem.Row].Err = errors.New(problem.Detail)
		}
		bar.advance(len(some))
	}
	return badRows(rows)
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

func (d *desk) submitAll(ctx context.Context, requests []client.Request, how sending) error {
	d.findReplica(ctx)
	answers, err := inBatches(d, "ordering", requests, how.atOnce(requests), func(r client.Request) string { return r.ID },
		func(batch []client.Request, reached func(int)) ([]client.Result, error) {
			return how.send(ctx, d, batch, reached)
		})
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
