package client

import "time"

// Priority says whether an order may go ahead of others of its nation. It never takes their windows or quota.
type Priority string

const (
	Routine Priority = "routine"
	Urgent  Priority = "urgent"
)

// A Delay is what an order has lost by not being urgent.
type Delay struct {
	Order      string    `json:"order" doc:"The id of the order that had closed the lane"`
	CouldStart time.Time `json:"could_start" doc:"When an urgent order would have started, on what the nation held"`
}

// Passed says how an order came to a new lane number. Its window is as it was.
type Passed struct {
	By    string `json:"by" doc:"The id of the latest urgent order to pass it"`
	Times int    `json:"times"`
}
