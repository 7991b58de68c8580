package workload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
)

// These bounds keep a hostile file from exhausting memory or overflowing a sum.
const (
	maxNations    = 1_000
	maxSatellites = 100_000
	maxStations   = 10_000
	maxReplicas   = 9
	maxShare      = 1_000_000
	maxSeconds    = 1e9
	maxAmount     = 1e12
)

var errNoHeader = errors.New(`the first line must be the header, {"accord": {...}}`)

// decodeLine refuses fields that it doesn't know: a misspelt one would quietly change what is played.
func decodeLine(line []byte, into any) error {
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return err
	}
	if decoder.InputOffset() != int64(len(line)) {
		return errors.New("there is more on the line after its object")
	}
	return nil
}

func parseHeader(line []byte) (Header, error) {
	var first struct {
		Accord *Header `json:"accord"`
	}
	switch err := decodeLine(line, &first); {
	case first.Accord == nil && json.Valid(line):
		return Header{}, errNoHeader
	case err != nil:
		return Header{}, err
	}
	h := *first.Accord
	if err := h.check(); err != nil {
		return Header{}, err
	}
	h.fillDefaults()
	return h, nil
}

func (h Header) check() error {
	switch {
	case h.Speed <= 0:
		return errors.New("speed must be above 0")
	case h.Shares != nil && len(h.Shares) != h.Nations:
		return fmt.Errorf("shares has %d weights for %d nations", len(h.Shares), h.Nations)
	case h.Score != nil && (len(h.Score) != 2 || h.Score[0] > h.Score[1]):
		return errors.New("score must be [from, to]")
	}
	for _, share := range h.Shares {
		if err := within("a share", share, 1, maxShare); err != nil {
			return err
		}
	}
	return cmp.Or(
		within("nations", h.Nations, 1, maxNations),
		within("satellites", h.Satellites, 1, maxSatellites),
		within("stations", h.Stations, 1, maxStations),
		within("replicas", h.Replicas, 0, maxReplicas),
		within("antennas", h.Antennas, 0, maxSatellites),
		within("keepers", h.Keepers, 0, 5),
		h.checkLinks(),
		h.checkDistances(),
		h.SmallShares.Check(),
		oneOf("fleet", cmp.Or(h.Fleet, Reference), Reference, Physical),
		within("ends", h.Ends, 0, maxSeconds),
	)
}

// eventLine is an event as written. Its pointers tell a missing field from a zero.
type eventLine struct {
	At     *float64   `json:"at"`
	Order  *orderLine `json:"order"`
	Cancel *struct {
		ID     string `json:"id"`
		Nation *int   `json:"nation"`
	} `json:"cancel"`
	Fault *faultLine `json:"fault"`
}

type orderLine struct {
	ID          string    `json:"id"`
	Nation      *int      `json:"nation"`
	Satellite   *int      `json:"satellite"`
	Target      []float64 `json:"target"`
	NotBefore   *float64  `json:"not_before"`
	NotAfter    *float64  `json:"not_after"`
	DurationS   *float64  `json:"duration_s"`
	EnergyJ     *float64  `json:"energy_j"`
	StorageMB   *float64  `json:"storage_mb"`
	Acknowledge string    `json:"acknowledge"`
	IfShort     string    `json:"if_short"`
	Priority    string    `json:"priority"`
	Image
}

type faultLine struct {
	Fault
	Age *float64 `json:"age"`
	By  *float64 `json:"by"`
	For *float64 `json:"for"`
}

func parseEvent(line []byte, h Header) (Event, error) {
	var written eventLine
	if err := decodeLine(line, &written); err != nil {
		return Event{}, err
	}
	if err := required("at", written.At, -maxSeconds, maxSeconds); err != nil {
		return Event{}, err
	}
	if count(written.Order != nil, written.Cancel != nil, written.Fault != nil) != 1 {
		return Event{}, errors.New("an event has exactly one of order, cancel and fault")
	}
	event := Event{At: *written.At}
	var err error
	switch cancel := written.Cancel; {
	case written.Order != nil:
		event.Order, err = written.Order.order(h)
	case written.Fault != nil:
		event.Fault, err = written.Fault.fault(h)
	default:
		if err = checkKey(cancel.ID, cancel.Nation, h); err == nil {
			event.Cancel = &Cancel{ID: cancel.ID, Nation: *cancel.Nation}
		}
	}
	if f := event.Fault; err == nil && event.At < 0 && event.Order == nil && (f == nil || f.Do != Cut || event.At+f.For <= 0) {
		err = fmt.Errorf("at is %v: only an order, or a cut that lasts past 0, may come before the start", event.At)
	}
	return event, err
}

// order checks an order's form only. One that can't be served, for example
// because its range is past, is for the Accord to refuse.
func (o *orderLine) order(h Header) (*Order, error) {
	acknowledge, ifShort := cmp.Or(o.Acknowledge, Now), cmp.Or(o.IfShort, Refuse)
	if err := cmp.Or(
		checkKey(o.ID, o.Nation, h),
		o.checkPlace(h),
		o.checkImage(h),
		required("not_before", o.NotBefore, -maxSeconds, maxSeconds),
		required("not_after", o.NotAfter, -maxSeconds, maxSeconds),
		whole("duration_s", o.DurationS, 1, maxSeconds),
		whole("energy_j", o.EnergyJ, 0, maxAmount),
		whole("storage_mb", o.StorageMB, 0, maxAmount),
		oneOf("acknowledge", acknowledge, Now, InTurn),
		oneOf("if_short", ifShort, Refuse, Queue),
		oneOf("priority", cmp.Or(o.Priority, "routine"), "routine", Urgent),
	); err != nil {
		return nil, err
	}
	order := &Order{
		ID: o.ID, Nation: *o.Nation, Satellite: o.Satellite,
		// Only the whole seconds inside the range are of use.
		NotBefore: int64(math.Ceil(*o.NotBefore)), NotAfter: int64(math.Floor(*o.NotAfter)),
		DurationS: int64(*o.DurationS), EnergyJ: int64(*o.EnergyJ), StorageMB: int64(*o.StorageMB),
		Acknowledge: acknowledge, IfShort: ifShort, Priority: o.Priority, Image: o.Image,
	}
	if order.NotAfter < order.NotBefore {
		return nil, errors.New("not_after is before not_before")
	}
	if o.Target != nil {
		order.Target = (*[2]float64)(o.Target)
	}
	return order, nil
}

func (o *orderLine) checkPlace(h Header) error {
	switch {
	case count(o.Satellite != nil, o.Target != nil) != 1:
		return errors.New("an order has exactly one of satellite and target")
	case o.Satellite != nil:
		return within("satellite", *o.Satellite, 0, h.Satellites-1)
	case len(o.Target) != 2:
		return errors.New("target must be [lon, lat]")
	}
	return cmp.Or(within("longitude", o.Target[0], -180, 180), within("latitude", o.Target[1], -90, 90))
}

func checkKey(id string, nation *int, h Header) error {
	if id == "" {
		return errors.New("id is missing")
	}
	return required("nation", nation, 0, h.Nations-1)
}

func (f *faultLine) fault(h Header) (*Fault, error) {
	if err := cmp.Or(f.checkSubject(h), required("for", f.For, 0, maxSeconds)); err != nil {
		return nil, err
	}
	fault := f.Fault
	fault.For = *f.For
	if f.Do != Slow && (f.RTTMs != 0 || f.MbitS != 0) {
		return nil, errors.New("rtt_ms and mbit_s are only for slow")
	}
	if !f.OfFlight() && (f.Notice != 0 || f.MS != 0) {
		return nil, errors.New("notice is only for a blackout or an outage, and m_s for a burn")
	}
	switch f.Do {
	case Slow:
		return &fault, Link{f.RTTMs, f.MbitS}.checkSlow()
	case Rollback:
		if err := required("age", f.Age, 0, maxSeconds); err != nil {
			return nil, err
		}
		fault.Age = *f.Age
	case Skew:
		if err := required("by", f.By, -maxSeconds, maxSeconds); err != nil {
			return nil, err
		}
		fault.By = *f.By
	}
	return &fault, nil
}

func (f *faultLine) checkSubject(h Header) error {
	for _, nation := range f.Nations {
		if err := within("a nation", nation, 0, h.Nations-1); err != nil {
			return err
		}
	}
	switch f.Do {
	case Cut, Slow:
		if len(f.Nations) == 0 {
			return fmt.Errorf("%s needs nations", f.Do)
		}
		return nil
	case CutLink:
		if len(f.Nations) != 2 || f.Nations[0] == f.Nations[1] {
			return errors.New("cut_link needs two different nations")
		}
		return nil
	case Revoke:
		return required("nation", f.Nation, 0, h.Nations-1)
	case Kill, Pause, Wipe, Rollback, Skew:
		return f.checkProcess(h)
	case Blackout, Outage, Burn:
		return f.checkFlight(h)
	}
	return oneOf("do", f.Do, Cut, CutLink, Slow, Kill, Pause, Wipe, Rollback, Skew, Revoke, Blackout, Outage, Burn)
}

func (f *faultLine) checkProcess(h Header) error {
	switch {
	case count(f.Replica != nil, f.Station != nil, f.Satellite != nil) != 1 || (f.Nation != nil) != (f.Replica != nil):
		return fmt.Errorf("%s needs one process: a nation and replica, a station, or a satellite", f.Do)
	case f.Station != nil:
		return within("station", *f.Station, 0, h.Stations+h.Keepers*h.Nations-1)
	case f.Satellite != nil:
		return within("satellite", *f.Satellite, 0, h.Satellites-1)
	case int(*f.Replica) >= h.Replicas:
		return within("replica", int(*f.Replica), 0, h.Replicas-1)
	}
	return within("nation", *f.Nation, 0, h.Nations-1)
}

func within[N int | float64](field string, value, least, most N) error {
	if value < least || value > most {
		return fmt.Errorf("%s is %v: want %v to %v", field, value, least, most)
	}
	return nil
}

func required[N int | float64](field string, value *N, least, most N) error {
	if value == nil {
		return fmt.Errorf("%s is missing", field)
	}
	return within(field, *value, least, most)
}

func whole(field string, value *float64, least, most float64) error {
	if value != nil && *value != math.Trunc(*value) {
		return fmt.Errorf("%s is %v: want a whole number", field, *value)
	}
	return required(field, value, least, most)
}

func oneOf(field, value string, allowed ...string) error {
	if !slices.Contains(allowed, value) {
		return fmt.Errorf("%s is %q: want one of %q", field, value, slices.Clone(allowed))
	}
	return nil
}

func count(conditions ...bool) (n int) {
	for _, holds := range conditions {
		if holds {
			n++
		}
	}
	return n
}
