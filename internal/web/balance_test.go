package web_test

import (
	"context"
	"fmt"
	"reflect"
	"testing"
	"time"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/lab/launch/launchtest"
)

// testBalance has two hours of one satellite to itself.
func (a accord) testBalance(t *testing.T) {
	ctx, ours, theirs := within(t, 30*time.Second), launchtest.Client(t, a.Accord, 0), launchtest.Client(t, a.Accord, 1)
	hour := a.at(40 * time.Hour).Truncate(time.Hour)
	for id, after := range map[string]time.Duration{"counted": time.Minute, "withdrawn": time.Minute, "later": 61 * time.Minute} {
		must(ours.Submit(ctx, client.Request{
			ID: id, Satellite: new(4), NotBefore: hour.Add(after), DurationS: 4, EnergyJ: 900, StorageMB: 500, Acknowledge: client.InTurn,
		}))(t)
	}
	must(ours.Cancel(ctx, "withdrawn"))(t)
	must(ours.Give(ctx, client.Gift{ID: "there", Receiver: 1, Satellite: 4, Hour: hour, Seconds: 30}))(t)
	must(ours.Give(ctx, client.Gift{ID: "next-hour", Receiver: 1, Satellite: 4, Hour: hour.Add(time.Hour), Seconds: 9}))(t)
	must(theirs.Give(ctx, client.Gift{ID: "back", Receiver: 0, Satellite: 4, Hour: hour, Seconds: 10, EnergyJ: 70}))(t)

	budget := a.Charter.Share(4, 0)
	share := client.Amounts{Seconds: 1800, EnergyJ: budget.EnergyJ, StorageMB: budget.StorageMB}
	want := client.Balance{
		From: hour, To: hour.Add(time.Hour), Satellite: new(4),
		Nations: []client.Account{{
			Share: share, Used: client.Amounts{Seconds: 4 + a.Charter.Satellites[4].SlewS, EnergyJ: 900, StorageMB: 500},
			Gifts: client.Amounts{Seconds: -20, EnergyJ: 70},
		}, {Nation: 1, Share: share, Gifts: client.Amounts{Seconds: 20, EnergyJ: -70}}},
		Debts: []client.Debt{},
	}
	launchtest.Await(t, 10*time.Second, func(ctx context.Context) error {
		var whole []client.Balance // with all that the other parts have ordered
		for _, desk := range []*client.Client{ours, theirs} {
			got, err := desk.Balance(ctx, client.BalanceQuery{From: hour.Add(time.Minute), To: hour.Add(2 * time.Minute), Satellite: new(4)})
			if !reflect.DeepEqual(got, want) {
				return fmt.Errorf("got %+v (%v), want %+v", got, err, want)
			}
			whole = append(whole, must(desk.Balance(ctx, client.BalanceQuery{To: a.at(70 * time.Hour)}))(t))
		}
		if !reflect.DeepEqual(whole[0], whole[1]) {
			return fmt.Errorf("the nations disagree: %+v", whole)
		}
		return nil
	})
	behind := client.DeedFilter{From: want.From, To: want.To, Satellite: new(4), Between: &[2]int{1, 0}}
	if deeds := must(ours.Deeds(ctx, behind))(t).Items; len(deeds) != 2 {
		t.Errorf("the deeds behind it are %+v", deeds)
	}
}
