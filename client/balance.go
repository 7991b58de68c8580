package client

import (
	"context"
	"net/http"
	"time"
)

// A BalanceQuery says what a balance covers. Its zero value is the whole fleet, from 24 hours ago until the horizon.
type BalanceQuery struct {
	From, To  time.Time
	Satellite *int
}

// A Balance says what each nation was due, used and borrowed over some whole hours, as far as one nation knows.
type Balance struct {
	From            time.Time `json:"from" doc:"The start of the first hour. It is later than was asked if the mission began later, or the retention has passed"`
	To              time.Time `json:"to" doc:"The end of the last hour. It is earlier than was asked if that lies beyond the horizon"`
	KeptFrom        time.Time `json:"kept_from,omitzero" doc:"Set if hours before this were asked for, and are past the retention"`
	Satellite       *int      `json:"satellite,omitzero"`
	AddedSatellites int       `json:"added_satellites,omitzero" doc:"How many of the satellites were added by a ruling. Shares count them for the whole span, since no record says when they joined"`
	Nations         []Account `json:"nations"`
	Debts           []Debt    `json:"debts" doc:"One for each pair of nations that has deeds in the span"`
}

// An Account is one nation's part of a Balance.
type Account struct {
	Nation    int       `json:"nation"`
	Share     Amounts   `json:"share" doc:"Its part by the charter. The deal comes in blocks and pieces, so in a short span it may hold more or less"`
	Used      Amounts   `json:"used" doc:"By orders that are granted, have run or may have. Seconds include slews"`
	Borrowed  Amounts   `json:"borrowed" doc:"By every deed to it: loans, gifts and loans that came back"`
	Lent      Amounts   `json:"lent" doc:"By every deed from it"`
	Net       Amounts   `json:"net" doc:"Borrowed less lent"`
	Unheard   bool      `json:"unheard,omitzero" doc:"It is out of reach, so its newest orders and deeds may be missing"`
	WholeFrom time.Time `json:"whole_from,omitzero" doc:"Set if some of its records before this time may be missing, after a long absence or a new life"`
}

// A Debt is what one nation has had from another, less what went the other way. Nothing collects it.
type Debt struct {
	Debtor   int `json:"debtor" doc:"The one that has had more seconds, or else more energy, or else more storage. The later amounts may be negative"`
	Creditor int `json:"creditor"`
	Amounts
	Deeds int `json:"deeds" doc:"Both ways"`
}

// Balance returns who owes whom. A DeedFilter with its From and To lists the deeds that it sums.
func (c *Client) Balance(ctx context.Context, of BalanceQuery) (Balance, error) {
	q := query{}.span(of.From, of.To).number("satellite", of.Satellite)
	return fetch[Balance](ctx, c, call{method: http.MethodGet, path: q.on("/v1/balance"), bulk: true})
}
