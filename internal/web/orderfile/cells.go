package orderfile

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/go-json-experiment/json/jsontext"

	"accord.example/boreal/client"
)

// types has every field that a column can hold. A target takes two columns, since a pair could be in either order.
var types = func() map[string]reflect.Type {
	types := fieldTypes[client.Request]()
	delete(types, "target")
	types["lon"], types["lat"] = reflect.TypeFor[*float64](), reflect.TypeFor[*float64]()
	return types
}()

var aliases = map[string]string{
	"longitude": "lon", "long": "lon", "lng": "lon", "x": "lon", "latitude": "lat", "y": "lat", "notes": "note", "name": "note",
	"duration": "duration_s", "max_borrowed": "max_borrowed_s", "energy": "energy_j", "storage": "storage_mb", "min_sun": "min_sun_deg", "max_off_nadir": "max_off_nadir_deg",
}

// word turns "Not before" and "Duration (s)" into the API's spelling.
func word(text string) string {
	return strings.Join(strings.FieldsFunc(strings.ToLower(text), func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }), "_")
}

func fieldOf(heading string) string {
	name := strings.TrimSuffix(strings.TrimSuffix(word(heading), "_deg"), "_degrees")
	return cmp.Or(aliases[name], name)
}

type header struct {
	fields   []string // each column's, or nothing if the column has no name
	exported bool
	guarded  bool // its text is as textCell wrote it
}

const ignored = "-"

func readHeader(names, ignore []string) (columns header, _ error) {
	columns.exported = isExport(names)
	for _, name := range names {
		field := fieldOf(name)
		switch {
		case field == "", columns.exported && field == onSatellite:
		case columns.exported && outcomes[word(name)]:
			field = ignored
		case slices.ContainsFunc(ignore, func(other string) bool { return word(other) == word(name) }):
			field = ignored
		case field == "target":
			return columns, errors.New("give a target in two columns, latitude and longitude")
		case types[field] == nil:
			return columns, fmt.Errorf("an order has no field %.40q: rename that column, or list it among those to ignore", name)
		case slices.Contains(columns.fields, field):
			return columns, fmt.Errorf("two columns give the %s: %.40q and %.40q", field, names[slices.Index(columns.fields, field)], name)
		}
		columns.fields = append(columns.fields, field)
	}
	return columns, nil
}

// read leaves out the fields whose cells are empty. The target may be nil, if the cells give it or there is none.
func (columns header) read(cells []string, target []any) (fields, error) {
	order, named := fields{}, false
	for i, whole := range cells {
		var field string
		if i < len(columns.fields) {
			field = columns.fields[i]
		}
		switch cell := strings.TrimSpace(whole); {
		case columns.exported && (field == "note" || field == "label") && whole != "":
			if columns.guarded {
				whole = cellsText(whole)
			}
			order[field] = encode(whole)
		case cell == "", field == ignored:
		case field == "":
			return nil, fmt.Errorf("%.40q is in column %d, which has no name; a cell that holds the separator needs quotes", cell, i+1)
		case field == onSatellite:
			named = strings.EqualFold(cell, "true")
		default:
			value, err := readCell(withSign(cell, field), types[field])
			if err != nil {
				return nil, fmt.Errorf("%s: %.40q %w", field, cell, err)
			}
			order[field] = encode(value)
		}
	}
	if lon, lat := order["lon"], order["lat"]; (lon == nil) != (lat == nil) {
		return nil, errors.New("give both a latitude and a longitude, or neither")
	} else if lon != nil {
		order["target"] = encode([]jsontext.Value{lon, lat})
	}
	if target != nil {
		order["target"] = encode(target)
	}
	if columns.exported && order["target"] != nil && !named {
		delete(order, "satellite")
	}
	delete(order, "lon")
	delete(order, "lat")
	return order, nil
}

var (
	decimal = regexp.MustCompile(`^[-+]?(\d+[.,]?\d*|[.,]\d+)([eE][-+]?\d\d?)?$`)
	// 1,000 is a thousand to some and one to others. Angles are too small to be in that doubt.
	grouped = regexp.MustCompile(`^\d{1,3}([.,]\d{3})+$`)
	spaced  = regexp.MustCompile(`^\d{1,3}(\p{Zs}\d{3})+$`)
	// Each of compass has the number, and then the letter if that makes it negative.
	compass = map[string]*regexp.Regexp{
		"lat": regexp.MustCompile(`(?i)^([\d.,]+) ?°? ?(?:N|(S))$`), "lon": regexp.MustCompile(`(?i)^([\d.,]+) ?°? ?(?:E|(W))$`),
	}
)

// withSign turns a longitude of "51.7° W" into "-51.7".
func withSign(cell, field string) string {
	if pattern := compass[field]; pattern != nil {
		if parts := pattern.FindStringSubmatch(cell); parts != nil {
			return strings.Repeat("-", len(parts[2])) + parts[1]
		}
	}
	return cell
}

func readCell(cell string, t reflect.Type) (any, error) {
	switch isAngle := t == reflect.TypeFor[*float64](); {
	case t == reflect.TypeFor[string]():
		return cell, nil
	case t == reflect.TypeFor[time.Time]():
		return readTime(cell)
	case t.Kind() == reflect.String:
		return word(cell), nil
	case t == reflect.TypeFor[*bool]():
		if yes, err := strconv.ParseBool(cell); err == nil {
			return yes, nil
		}
		return nil, errors.New("is neither true nor false")
	case t.Kind() == reflect.Slice:
		return strings.FieldsFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(`,;[]"`, r) }), nil
	case isAngle:
		cell = strings.TrimSuffix(cell, "°")
	case spaced.MatchString(cell):
		cell = strings.Join(strings.Fields(cell), "")
	case grouped.MatchString(cell):
		return nil, errors.New("is ambiguous: write a whole number in plain digits")
	}
	if cell = strings.Replace(cell, "−", "-", 1); !decimal.MatchString(cell) {
		return nil, errors.New("is not a number: write plain digits, with no unit")
	}
	return strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
}

var timeSpelling = strings.NewReplacer("/", "-", "OCT", "OCT", " UTC", "Z", "T", " ", " +", "+", " -", "-")

func readTime(cell string) (time.Time, error) {
	if t, err := time.Parse("2006-01-02T15:04:05Z", cell); err == nil && t.Year() > 0 { // most are, and each failed try is slow
		return t, nil
	}
	cell = timeSpelling.Replace(strings.ToUpper(cell))
	for _, zone := range []string{"", "Z07:00", "Z0700", "Z07"} {
		for _, clock := range []string{" 15:04:05", " 15:04", "", " 3:04:05 PM", " 3:04 PM"} {
			for _, date := range []string{"2006-1-2", "2 Jan 2006", "2-Jan-2006", "Jan 2, 2006"} {
				if t, err := time.Parse(date+clock+zone, cell); err == nil && t.UTC().Year() == min(max(t.UTC().Year(), 1), 9999) {
					return t.UTC(), nil
				}
			}
		}
	}
	return time.Time{}, errors.New("must have its year first, such as 2027-01-31 14:30 for that time in UTC")
}
