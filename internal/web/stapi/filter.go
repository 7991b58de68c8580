package stapi

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
)

// The properties of STAC's view extension.
const (
	offNadir     = "view:off_nadir"
	sunElevation = "view:sun_elevation"
)

var (
	errFilter = &InvalidError{"filter", `must be CQL2 JSON that joins "=", "<>" and "in" on the product's queryables, ` +
		`and "<", "<=", ">", ">=" and "between" on its angles, with "and", "or" and "not"`}
	errOrderFilter = &InvalidError{"filter", `of an order may only join, with "and", the most view:off_nadir (from 1), the least view:sun_elevation ` +
		`of an optical image, a sensor and a satellite; for more, search, and order an opportunity by its link`}
)

var queryables = map[string]struct {
	read   func(client.Opportunity) any
	fits   func(value any) bool
	values string // what fits, in words
}{
	"satellite":    {func(o client.Opportunity) any { return float64(o.Satellite) }, isWhole, "whole numbers"},
	"availability": {func(o client.Opportunity) any { return o.Availability }, isOneOf("own", "borrow"), `"own" or "borrow"`},
	"sensor":       {func(o client.Opportunity) any { return string(o.Sensor) }, isOneOf("optical", "radar"), `"optical" or "radar"`},
	offNadir:       {func(o client.Opportunity) any { return o.View.OffNadirDeg }, isAngle, "numbers"},
	sunElevation:   {func(o client.Opportunity) any { return o.View.SunElevationDeg }, isAngle, "numbers"},
}

func isWhole(value any) bool {
	number, ok := value.(float64)
	return ok && number >= 0 && number == math.Trunc(number)
}

func isAngle(value any) bool {
	_, ok := value.(float64)
	return ok
}

func isOneOf(words ...any) func(any) bool {
	return func(value any) bool { return slices.Contains(words, value) }
}

type predicate func(client.Opportunity) bool

// An expression is one node of a filter.
type expression struct {
	op   string
	args []any
}

func expressionOf(value any) (e expression) {
	members, _ := value.(map[string]any)
	e.op, _ = members["op"].(string)
	e.args, _ = members["args"].([]any)
	return e
}

// property is the name of what a comparison is about.
func (e expression) property() (name string) {
	if len(e.args) > 0 {
		members, _ := e.args[0].(map[string]any)
		name, _ = members["property"].(string)
	}
	return name
}

// namesAngle reports whether a filter could pass some seconds of a sighting, and not others.
func namesAngle(filter any) bool {
	e := expressionOf(filter)
	return e.property() == offNadir || e.property() == sunElevation || slices.ContainsFunc(e.args, namesAngle)
}

// bounds returns the values that a comparison of an angle lets through, ends included.
func (e expression) bounds() (low, high float64, ok bool) {
	if name := e.property(); name != offNadir && name != sunElevation || len(e.args) < 2 {
		return 0, 0, false
	}
	first, isNumber := e.args[1].(float64)
	last, lastIsNumber := e.args[len(e.args)-1].(float64)
	const step = 0.01 // of the angles that are shown
	switch ok = isNumber && len(e.args) == 2; e.op {
	case "<":
		return math.Inf(-1), first - step, ok
	case "<=":
		return math.Inf(-1), first, ok
	case ">":
		return first + step, math.Inf(1), ok
	case ">=":
		return first, math.Inf(1), ok
	}
	return first, last, e.op == "between" && isNumber && lastIsNumber && len(e.args) == 3
}

// compile refuses what it doesn't understand. To ignore it would offer the
// client what it had ruled out.
func compile(value any) (predicate, error) {
	e := expressionOf(value)
	queryable, known := queryables[e.property()]
	read := queryable.read
	switch low, high, bounded := e.bounds(); {
	case bounded:
		return func(o client.Opportunity) bool { return low <= read(o).(float64) && read(o).(float64) <= high }, nil
	case (e.op == "=" || e.op == "<>" || e.op == "in") && len(e.args) == 2:
		values, isList := e.args[1].([]any)
		if !isList {
			values = e.args[1:]
		}
		if !known || isList != (e.op == "in") {
			return nil, errFilter
		}
		for _, value := range values {
			if !queryable.fits(value) {
				return nil, &InvalidError{"filter", fmt.Sprintf("must compare %s with %s", e.property(), queryable.values)}
			}
		}
		return func(o client.Opportunity) bool { return slices.Contains(values, read(o)) != (e.op == "<>") }, nil
	case (e.op == "and" || e.op == "or") && len(e.args) > 0, e.op == "not" && len(e.args) == 1:
		tests := make([]predicate, len(e.args))
		for i, arg := range e.args {
			var err error
			if tests[i], err = compile(arg); err != nil {
				return nil, err
			}
		}
		return func(o client.Opportunity) bool {
			switch e.op {
			case "and":
				return !slices.ContainsFunc(tests, func(t predicate) bool { return !t(o) })
			case "or":
				return slices.ContainsFunc(tests, func(t predicate) bool { return t(o) })
			}
			return !tests[0](o)
		}, nil
	}
	return nil, errFilter
}

// applyFilter copies into a request those of a filter's conditions that a request can express, and
// reports whether that is all of the filter. A search then offers only the seconds that meet those
// limits.
func applyFilter(r *client.Request, filter any) (whole bool) {
	e := expressionOf(filter)
	switch low, high, bounded := e.bounds(); {
	case e.op == "and":
		whole = len(e.args) > 0
		for _, arg := range e.args {
			whole = applyFilter(r, arg) && whole
		}
		return whole
	case bounded && e.property() == offNadir:
		if high < *cmp.Or(r.MaxOffNadirDeg, new(45.0)) {
			r.MaxOffNadirDeg = new(max(high, 1))
		}
		return low <= 0 && high >= 1
	case bounded:
		if !math.IsInf(low, -1) {
			r.MinSunDeg = new(max(low, *cmp.Or(r.MinSunDeg, new(0.0))))
		}
		return high >= 90
	case e.op == "=" && len(e.args) == 2 && e.property() == "sensor":
		word, _ := e.args[1].(string)
		r.Sensor = cmp.Or(r.Sensor, client.Sensor(word))
		return word != "" && r.Sensor == client.Sensor(word)
	case e.op == "=" && len(e.args) == 2 && e.property() == "satellite":
		number, isNumber := e.args[1].(float64)
		if isNumber = isNumber && number == float64(int32(number)); isNumber {
			r.Satellite = cmp.Or(r.Satellite, new(int(number)))
		}
		return isNumber && *r.Satellite == int(number)
	}
	return false
}

// applyOrderFilter is applyFilter for an order, and fails unless the request can express all of the
// filter. Only an optical imager heeds the sun, so a filter on the sun asks for one.
func applyOrderFilter(r *client.Request, filter any) error {
	sun := r.MinSunDeg
	whole := applyFilter(r, filter)
	if r.MinSunDeg != sun {
		r.Sensor = cmp.Or(r.Sensor, client.Optical)
		whole = whole && r.Sensor == client.Optical
	}
	if !whole {
		return errOrderFilter
	}
	return nil
}

// withView adds the geometry to an opportunity's or an order's properties.
func withView(properties Document, view *client.View) Document {
	if view != nil {
		properties[offNadir], properties[sunElevation] = view.OffNadirDeg, view.SunElevationDeg
	}
	return properties
}

// withLimits adds to an order's parameters those limits that it has.
func withLimits(image client.Image, parameters Document) Document {
	text, _ := json.Marshal(image)
	_ = json.Unmarshal(text, &parameters) // which merges
	return parameters
}
