package main

import (
	"context"
	"fmt"

	"accord.example/boreal/client"
)

// followData prints each change to an ended order's data, until none is awaited. It fails unless the data came down.
func (d *desk) followData(ctx context.Context, id string) error {
	shown := ""
	for order, err := range d.Watch(ctx, client.WatchFilter{ID: id, Data: true}) {
		switch {
		case ctx.Err() != nil:
			return fmt.Errorf("stopped following the data of order %s", id)
		case err != nil:
			return err
		case order.Data == nil:
			return fmt.Errorf("order %s has no data", id)
		}
		if line := describeData(order.Data); line != shown {
			if shown, err = line, d.showDataChange(order); err != nil {
				return err
			}
		}
		if order.Data.State == client.DataDown {
			break
		} else if !order.Data.Awaited() {
			return fmt.Errorf("the data of order %s is not known to have come down", id)
		}
	}
	return nil
}

func (d *desk) showDataChange(order client.Order) error {
	if d.asJSON {
		return d.printJSON(order)
	}
	_, err := fmt.Fprintln(d.out, printable(order.ID+"  data "+describeData(order.Data)))
	return err
}

func describeData(data *client.Data) string {
	through := func(d *client.Downlink) string {
		return fmt.Sprintf("%s, through station %d", showTime(d.At), d.Station)
	}
	words := string(data.State) + ". " + data.Why
	switch aboard := wordIf(data.State == client.DataOnBoard, "on board, "); {
	case data.Came != nil:
		words = "came down at " + through(data.Came)
	case data.Expected != nil:
		words = aboard + "expected by " + through(data.Expected)
	case data.Awaited():
		words = aboard + "no contact is planned for it yet"
	}
	return words + wordIf(data.Partial, " (perhaps only in part)")
}
