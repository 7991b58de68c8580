package trials

import (
	"context"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/lab/launch/launchtest"
)

func (tr trial) awaitData(id string, state client.DataState) (order client.Order) {
	tr.Helper()
	launchtest.Await(tr, passPatience, func(ctx context.Context) (err error) {
		order, err = tr.desks[0].Order(ctx, id)
		return unless(order.Data != nil && order.Data.State == state, err, "order %s is %s, with data %+v", id, order.State, order.Data)
	})
	return order
}

func TestAnOrderSaysWhereItsDataIs(t *testing.T) {
	long(t)
	tr := start(t, launch.Config{Speed: passSpeed})
	tr.step("it comes down in a contact", func(tr trial) {
		tr.granted(0, client.Request{ID: "small", Satellite: new(0), DurationS: 5, EnergyJ: 20, StorageMB: 500})
		order := tr.awaitData("small", client.DataDown)
		if data := order.Data; data.Came.At.Before(order.Window.End.Add(5*time.Second)) || data.Came.At.After(tr.now()) {
			tr.Errorf("data from %+v came down as %+v", order.Window, data)
		}
	})
}
