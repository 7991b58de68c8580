package client

import "time"

// Data says where the data of an order is.
type Data struct {
	State    DataState `json:"state" enum:"expected,on_board,down,lost,unknown"`
	Expected *Downlink `json:"expected,omitempty" doc:"While it is expected or on board: the end of the first contact that could bring it all down, if one is planned. A full recorder can make it later"`
	Came     *Downlink `json:"came,omitempty" doc:"Once it is down: when its last byte was sent, by the satellite's clock"`
	Partial  bool      `json:"partial,omitzero" doc:"The order was cut short, so any part of the data may be lacking"`
	Reason   string    `json:"reason,omitempty" enum:"erased,no_record,no_news,unreported" doc:"Why it is lost or unknown"`
	Why      string    `json:"why,omitempty" doc:"The reason as a sentence"`
}

// A Downlink is where and when data reaches the ground.
type Downlink struct {
	Station int       `json:"station"`
	At      time.Time `json:"at"`
}

// DataState is where an order's data stands. Only DataDown can never change.
type DataState string

const (
	DataExpected DataState = "expected" // the order is open
	DataOnBoard  DataState = "on_board" // as of the satellite's last report
	DataDown     DataState = "down"
	DataLost     DataState = "lost"
	DataUnknown  DataState = "unknown" // it may have come down, or not
)

// Awaited reports whether there is data, which may be nil, and it is still to come.
func (d *Data) Awaited() bool { return d != nil && (d.State == DataExpected || d.State == DataOnBoard) }
