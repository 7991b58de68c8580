package controls

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"time"

	"accord.example/boreal/internal/lab/launch"
	"accord.example/boreal/internal/world/charter"
)

// A Request is the body of every POST. Each control reads the fields that
// concern it.
type Request struct {
	// Links.
	Nations []Name  `json:"nations,omitempty"`
	Link    bool    `json:"link,omitempty"`    // cut only the link between the two nations
	OneWay  bool    `json:"one_way,omitempty"` // and only what the first sends
	Reset   bool    `json:"reset,omitempty"`   // reset connections; otherwise they fall silent
	RTTMs   float64 `json:"rtt_ms,omitempty"`
	MbitS   float64 `json:"mbit_s,omitempty"`

	// A process. Nation is also the hungry one in a crisis.
	Nation    Name `json:"nation,omitempty"`
	Replica   Name `json:"replica,omitempty"` // a number, "leader" or "all"
	Station   Name `json:"station,omitempty"`
	Satellite Name `json:"satellite,omitempty"`

	MS float64 `json:"m_s,omitempty"` // of a burn
}

// A Name is a name from the charter, or a number, quoted or not.
type Name string

// UnmarshalJSON takes a string or a whole number.
func (n *Name) UnmarshalJSON(text []byte) error {
	if _, err := strconv.Atoi(string(text)); err == nil {
		*n = Name(text)
		return nil
	}
	return json.Unmarshal(text, (*string)(n))
}

// An Answer says in a sentence what was done, or why nothing was.
type Answer struct {
	Done  string `json:"done,omitempty"`
	Error string `json:"error,omitempty"`
}

// Status is the answer to GET /status.
type Status struct {
	MissionTime time.Time      `json:"mission_time"`
	Speed       float64        `json:"speed"`
	Processes   int            `json:"processes"`
	Running     int            `json:"running"`
	Nations     []NationStatus `json:"nations"`
	Faults      []string       `json:"faults"`
	Crashes     []launch.Crash `json:"crashes,omitempty"`
	Crisis      *CrisisStatus  `json:"crisis,omitempty"` // the latest
}

// NationStatus is how one nation's replicas say that they stand.
type NationStatus struct {
	Name     string             `json:"name"`
	Cut      bool               `json:"cut"` // a cut names it
	Replicas []launch.Readiness `json:"replicas"`
}

func parseRequest(body io.Reader) (r Request, err error) {
	const maxBytes = 16 << 10
	text, err := io.ReadAll(io.LimitReader(body, maxBytes+1))
	if err != nil || len(text) == 0 {
		return r, err
	}
	if len(text) > maxBytes {
		return r, fmt.Errorf("the request is over %d bytes", maxBytes)
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&r); err != nil {
		return r, fmt.Errorf("the request is malformed: %w", err)
	}
	return r, nil
}

func (r Request) nations(c *charter.Charter) ([]int, error) {
	var nations []int
	for _, name := range r.Nations {
		nation, err := c.FindNation(string(name))
		if err != nil {
			return nil, err
		}
		nations = append(nations, nation)
	}
	return nations, nil
}

func (r Request) namesProcess() bool {
	return cmp.Or(r.Nation, r.Replica, r.Station, r.Satellite) != ""
}

// target reads a nation with no replica as meaning usual.
func (r Request) target(c *charter.Charter, usual Name) (launch.Target, error) {
	switch {
	case r.Station != "" && cmp.Or(r.Nation, r.Replica, r.Satellite) == "":
		station, err := c.FindStation(string(r.Station))
		return launch.Station(station), err
	case r.Satellite != "" && cmp.Or(r.Nation, r.Replica, r.Station) == "":
		satellite, err := c.FindSatellite(string(r.Satellite))
		return launch.Satellite(satellite), err
	case r.Nation == "" || cmp.Or(r.Station, r.Satellite) != "":
		return launch.Target{}, errors.New("name one process: a nation and its replica, a station, or a satellite")
	}
	nation, err := c.FindNation(string(r.Nation))
	if err != nil {
		return launch.Target{}, err
	}
	switch replica := cmp.Or(r.Replica, usual); replica {
	case "leader":
		return launch.Leader(nation), nil
	case "all":
		return launch.AllReplicas(nation), nil
	default:
		number, err := strconv.Atoi(string(replica))
		if err != nil {
			return launch.Target{}, fmt.Errorf(`the replica is %q; it must be a number, "leader" or "all"`, replica)
		}
		return launch.Replica(nation, number), nil
	}
}
