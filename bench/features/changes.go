package main

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"accord.example/boreal/client"
)

const sendSheet = "order submit --file - --label sheet --acknowledge in_turn"

// changes times what a desk does to the orders that it has: it alters them, sends them again, and picks some to cancel.
func (d *desk) changes(sheet []byte) []step {
	var export bytes.Buffer
	last := d.plain()
	one := func(name string, next func() client.Request) step {
		return step{"api " + name, 5, func(ctx context.Context) (string, error) {
			o, err := d.Submit(ctx, next())
			return fmt.Sprint(o.State, " ", o.Reason, len(o.WaysOut), " ways out"), err
		}}
	}
	far := d.now.Add(60 * time.Hour)
	return []step{
		named("boreal order submit, the sheet and one more row", d.command(1, sendSheet, slices.Concat(sheet, []byte("1,,1,one more\n")))),
		{"api export", 1, func(ctx context.Context) (string, error) {
			err := d.Export(ctx, client.OrderFilter{}, client.CSV, &export)
			return fmt.Sprint(export.Len(), " bytes"), err
		}},
		{"boreal order submit, that export", 1, func(ctx context.Context) (string, error) {
			return d.command(1, "order submit --file -", export.Bytes()).do(ctx)
		}},
		{"api plan to cancel the sheet", 1, func(ctx context.Context) (string, error) {
			plan, err := d.PlanCancellation(ctx, client.OrderFilter{Label: "sheet"}, false, nil)
			return fmt.Sprint(len(plan.Orders), " orders"), err
		}},
		d.command(1, "order cancel --label sheet --dry-run", nil),
		one("order to change", func() client.Request { return last }),
		one("change that inherits", func() client.Request {
			last = client.Request{ID: d.id(), Replaces: []string{last.ID}, DurationS: 2}
			return last
		}),
		{"boreal order submit --replaces", 5, func(ctx context.Context) (string, error) {
			old := last.ID
			last.ID = d.id()
			return d.command(1, "order submit --duration 1s --replaces "+old+" --id "+last.ID, nil).do(ctx)
		}},
		one("order that may not borrow", func() client.Request { r := d.plain(); r.DurationS, r.MaxBorrowedS = 40, new(int64); return r }),
		d.command(5, "order submit --max-borrowed 0 --satellite 3 --duration 40s --acknowledge in_turn", nil),
		one("order that closes a lane", func() client.Request { return client.Request{ID: "far", Satellite: new(9), NotBefore: far} }),
		one("order behind that", func() client.Request { return client.Request{ID: d.id(), Satellite: new(9), NotAfter: far} }),
		d.command(5, "order submit --id behind --satellite 9 --not-after "+far.Format(time.RFC3339), nil),
	}
}

func named(name string, s step) step {
	s.name = name
	return s
}
