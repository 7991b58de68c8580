// Package orderfile reads a file of orders: a spreadsheet's CSV, GeoJSON points, or one JSON order after another.
//
// It promises to guess at nothing. A column that it doesn't know, or a date or number that could be read in
// two ways, is an error that says where it is. Whatever the format, an order's fields are those of the API.
package orderfile

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"accord.example/boreal/client"
	"accord.example/boreal/internal/platform/strict"
)

// A Row is one order of a file, or what is wrong with it.
type Row struct {
	Where string // such as "line 7"
	Order client.Request
	Err   error

	fields  fields // only those that the file gives
	decoded bool   // Order is complete, and there are no fields
}

// stemBytes makes it unlikely that two of a nation's rows share an id: one in 20 million, among 300 million rows.
const stemBytes = 10

// fields are an order's, by the API's names.
type fields map[string]jsontext.Value

// Read returns an error only if the file as a whole can't be read. An order without an id gets one that is
// made from its own row and the default label, so sending the file again orders only the rows that are new.
func Read(file client.OrderFile, mostRows int) (rows []Row, err error) {
	text := strings.TrimPrefix(file.Text, "\ufeff")
	switch start := strings.TrimSpace(text); {
	case strings.HasPrefix(start, "{"), strings.HasPrefix(start, "["):
		rows, err = readJSON([]byte(text), file.Ignore, mostRows, file.Defaults == nil)
	case start != "":
		rows, err = readCSV(text, file.Ignore, mostRows)
	}
	if err != nil {
		return nil, err
	} else if len(rows) == 0 {
		return nil, errors.New("it holds no order")
	} else if len(rows) > mostRows {
		return nil, fmt.Errorf("it holds over %d orders, which is the limit here; split it", mostRows)
	}
	defaults := fields{}
	if file.Defaults != nil {
		_ = json.Unmarshal(encode(file.Defaults), &defaults)                            // a request is always an object
		if delete(defaults, "id"); file.Defaults.DurationS == client.DefaultDurationS { // which was filled in, and must not hide what a row inherits
			delete(defaults, "duration_s")
		}
	}
	first, alike := map[string]*Row{}, map[[stemBytes]byte]int{}
	for i := range rows {
		row := &rows[i]
		if !row.decoded && row.Err == nil {
			row.Err = row.decode(defaults)
		}
		if !row.decoded && row.fields["id"] == nil {
			digest := sha256.Sum256(slices.Concat(defaults["label"], encode(row.fields)))
			stem := [stemBytes]byte(digest[:])
			alike[stem]++
			row.Order.ID = fmt.Sprintf("%x-%d", stem, alike[stem])
		} else if other := first[row.Order.ID]; other == nil {
			first[row.Order.ID] = row
		} else if row.Err == nil && !reflect.DeepEqual(other.Order, row.Order) {
			row.Err = fmt.Errorf("id: %s has %.128q too", other.Where, row.Order.ID)
		}
		row.fields = nil
	}
	return rows, nil
}

func (row *Row) decode(defaults fields) error {
	all := maps.Clone(defaults)
	maps.Copy(all, row.fields)
	err := strict.Unmarshal(encode(all), &row.Order)
	if field, advice, ok := strict.Explain(err); ok {
		return fmt.Errorf("%s: %s", field, advice)
	} else if err == nil && row.Order.DurationS == 0 && all["duration_s"] != nil { // once sent, it would pass for left out
		return errors.New("duration_s: give at least 1, or leave it empty")
	} else if err == nil && row.fields["max_borrowed_s"] == nil && *cmp.Or(row.Order.MaxBorrowedS, new(int64)) > 0 && row.Order.Label == "" {
		return errors.New("max_borrowed_s: give the file a label, since orders share a cap only with those that have the same")
	}
	return err
}

// encode is for values that JSON can always hold.
func encode(value any) jsontext.Value {
	text, _ := json.Marshal(value, json.Deterministic(true), jsontext.AllowInvalidUTF8(true))
	return text
}

// readJSON decodes a whole order in one step if there are no defaults to merge, which takes a quarter of the time.
func readJSON(text []byte, ignore []string, mostRows int, noDefaults bool) (rows []Row, _ error) {
	decoder, line, counted := jsontext.NewDecoder(bytes.NewBuffer(text)), 1, int64(0)
	lineAt := func(offset int64) string {
		line, counted = line+bytes.Count(text[counted:offset], []byte("\n")), offset
		return fmt.Sprint("line ", line)
	}
	for {
		value, err := decoder.ReadValue()
		if wrong, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
			return nil, fmt.Errorf("%s is not valid JSON (%v)", lineAt(wrong.ByteOffset), wrong.Err)
		} else if errors.Is(err, io.EOF) || len(rows) > mostRows {
			return rows, nil
		} else if err != nil {
			return nil, err
		}
		row := Row{Where: lineAt(decoder.InputOffset() - int64(len(value)))}
		if noDefaults && strict.Unmarshal(value, &row.Order) == nil && row.Order.ID != "" && row.Order.DurationS != 0 {
			rows = append(rows, Row{Where: row.Where, Order: row.Order, decoded: true})
			continue
		}
		if json.Unmarshal(value, &row.fields) != nil || row.fields == nil {
			return nil, fmt.Errorf("%s is not a JSON object; write one on each line, with no list around them", row.Where)
		}
		if row.fields["type"] == nil {
			rows = append(rows, row)
		} else if rows, err = appendFeatures(rows, value, ignore, mostRows); err != nil {
			return nil, err
		}
	}
}

type feature struct {
	Type       string         `json:"type"`
	Geometry   jsontext.Value `json:"geometry"`
	Properties map[string]any `json:"properties"`
	Features   []feature      `json:"features"`
}

// appendFeatures reads a feature's properties as it would a spreadsheet's cells.
func appendFeatures(rows []Row, text []byte, ignore []string, mostRows int) ([]Row, error) {
	var whole feature
	if json.Unmarshal(text, &whole) != nil || whole.Type != "Feature" && whole.Type != "FeatureCollection" {
		return nil, errors.New("GeoJSON must be a Feature or a FeatureCollection, of points")
	}
	if whole.Type == "Feature" {
		whole.Features = []feature{whole}
	}
	for _, f := range whole.Features[:min(len(whole.Features), mostRows+1)] {
		row := Row{Where: fmt.Sprint("feature ", len(rows)+1)}
		row.fields, row.Err = f.read(ignore)
		rows = append(rows, row)
	}
	return rows, nil
}

func (f feature) read(ignore []string) (fields, error) {
	var point client.Geometry
	err := json.Unmarshal(f.Geometry, &point)
	position, _ := point.Coordinates.([]any)
	names, cells := slices.Sorted(maps.Keys(f.Properties)), []string{}
	if err == nil && point.Type == "Point" && len(position) >= 2 {
		position = position[:2]
	} else if position = nil; f.Geometry.Kind() != 'n' || !isExport(names) { // an export has orders without a target too
		return nil, errors.New("its geometry is not a Point; an area is ordered as a campaign")
	}
	for _, name := range names {
		cell, isText := f.Properties[name].(string)
		if !isText && f.Properties[name] != nil {
			cell = string(encode(f.Properties[name]))
		}
		cells = append(cells, cell)
	}
	columns, err := readHeader(names, ignore)
	if err != nil {
		return nil, err
	}
	return columns.read(cells, position)
}
