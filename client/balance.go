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
	Debts           []Debt    `json:"debts" doc:"One for each pair of nations that has loans out in the span"`
	Incomplete      string    `json:"incomplete,omitempty" doc:"Why the sums may lack orders or deeds that the nation had saved. Absent if they are whole"`
}

// An Account is one nation's part of a Balance.
type Account struct {
	Nation    int       `json:"nation"`
	Share     Amounts   `json:"share" doc:"What the charter deals it in these hours"`
	Used      Amounts   `json:"used" doc:"By orders that are granted, have run or may have. Seconds include slews"`
	Borrowed  Amounts   `json:"borrowed" doc:"What it holds on loan. What it has given back or lent on is left out"`
	Lent      Amounts   `json:"lent" doc:"What is out on loan of its own"`
	Net       Amounts   `json:"net" doc:"Borrowed less lent"`
	Gifts     Amounts   `json:"gifts" doc:"What administrators have given it, less what its own have given away. A gift is no debt"`
	Unheard   bool      `json:"unheard,omitzero" doc:"It is out of reach, so its newest orders and deeds may be missing"`
	WholeFrom time.Time `json:"whole_from,omitzero" doc:"Set if some of its records before this time may be missing, after a long absence or a new life"`
}

// A Debt is what one nation owes another in loans, less what it is owed. Nothing collects it.
type Debt struct {
	Debtor   int `json:"debtor" doc:"The one that owes more seconds, or else more energy, or else more storage. The later amounts may be negative"`
	Creditor int `json:"creditor"`
	Amounts
	Deeds int `json:"deeds" doc:"All between the two, both ways, with gifts and loans that went back"`
}

// Balance returns who owes whom. A DeedFilter with its From and To lists the deeds that it sums.
func (c *Client) Balance(ctx context.Context, of BalanceQuery) (Balance, error) {
	q := query{}.span(of.From, of.To).number("satellite", of.Satellite)
	return fetch[Balance](ctx, c, call{method: http.MethodGet, path: q.on("/v1/balance"), bulk: true})
}
