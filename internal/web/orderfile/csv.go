package orderfile

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

// headerWithin is how many rows may come before the header, such as a title.
const headerWithin = 20

func readCSV(text string, ignore []string, mostRows int) (rows []Row, _ error) {
	reader, names := findHeader(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text))
	if reader == nil {
		return nil, errors.New("it has no header: one of its first rows must name the columns, with satellite, or latitude and longitude, among them")
	}
	columns, err := readHeader(names, ignore)
	if line, _ := reader.FieldPos(0); err != nil {
		return nil, fmt.Errorf("line %d: %w", line, err)
	}
	columns.guarded = columns.exported
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) || len(rows) > mostRows {
			return rows, nil
		} else if err != nil {
			return nil, err
		}
		if strings.TrimSpace(strings.Join(cells, "")) == "" || slices.Equal(cells, names) {
			continue
		}
		line, _ := reader.FieldPos(0)
		row := Row{Where: fmt.Sprint("line ", line)}
		row.fields, row.Err = columns.read(cells, nil)
		rows = append(rows, row)
	}
}

// findHeader returns a reader that has just read the header, by whichever separator makes one.
func findHeader(text string) (_ *csv.Reader, names []string) {
	saysWhere := func(name string) bool {
		return slices.Contains([]string{"satellite", "lat", "lon", "target", "replaces"}, fieldOf(name))
	}
	for _, separator := range ",;\t|" {
		reader := csv.NewReader(strings.NewReader(text))
		reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
		for range headerWithin {
			if names, err := reader.Read(); err == nil && slices.ContainsFunc(names, saysWhere) {
				return reader, names
			}
		}
	}
	return nil, nil
}
