package orbit

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// versionKeyword opens each message in the keyword = value form.
const versionKeyword = "CCSDS_OMM_VERS"

// A message is an OMM's values by keyword, whichever form it came in.
type message map[string]string

func parseMessages(messages []message, err error) ([]Entry, error) {
	if err != nil {
		return nil, fmt.Errorf("not an OMM: %w", err)
	}
	var entries []Entry
	for i, m := range messages {
		entry, err := m.entry()
		if err != nil {
			return nil, fmt.Errorf("OMM %d (%s): %w", i+1, m["OBJECT_NAME"], err)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (m message) entry() (Entry, error) {
	// Elements of another theory or frame look the same, and would fly wrongly.
	for _, rule := range [][]string{
		{"MEAN_ELEMENT_THEORY", "SGP4", "SGP/SGP4"}, {"REF_FRAME", "TEME"}, {"TIME_SYSTEM", "UTC"}, {"CENTER_NAME", "EARTH"},
	} {
		if value := m[rule[0]]; value != "" && !slices.Contains(rule[1:], strings.ToUpper(value)) {
			return Entry{}, fmt.Errorf("%s is %q, and only %s is supported", rule[0], value, rule[1])
		}
	}
	text := strings.TrimSuffix(m["EPOCH"], "Z")
	epoch, err := time.Parse("2006-01-02T15:04:05", text)
	if err != nil {
		if epoch, err = time.Parse("2006-002T15:04:05", text); err != nil {
			return Entry{}, fmt.Errorf("EPOCH must be a time such as 2027-01-31T12:00:00, and is %.40q", text)
		}
	}
	var numbers numberReader
	read := func(keyword string) float64 {
		value, _, _ := strings.Cut(m[keyword], "[") // units may follow in brackets
		return numbers.read(keyword, value)
	}
	elements := Elements{
		Epoch: epoch, InclinationDeg: read("INCLINATION"), NodeDeg: read("RA_OF_ASC_NODE"),
		Eccentricity: read("ECCENTRICITY"), PerigeeDeg: read("ARG_OF_PERICENTER"), AnomalyDeg: read("MEAN_ANOMALY"),
		MotionRevDay: read("MEAN_MOTION"), Drag: read("BSTAR"),
	}
	return Entry{cmp.Or(m["OBJECT_NAME"], catalogueName(m["NORAD_CAT_ID"])), elements}, numbers.err
}

// jsonMessages takes one object or a list. Numbers may be quoted.
func jsonMessages(text []byte) ([]message, error) {
	if bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
		text = slices.Concat([]byte("["), text, []byte("]"))
	}
	var objects []map[string]any
	if err := json.Unmarshal(text, &objects); err != nil {
		return nil, err
	}
	messages := make([]message, len(objects))
	for i, object := range objects {
		messages[i] = message{}
		for keyword, value := range object {
			if value != nil {
				messages[i][keyword] = fmt.Sprint(value)
			}
		}
	}
	return messages, nil
}

func xmlMessages(text []byte) ([]message, error) {
	var messages []message
	var keyword string
	decoder := xml.NewDecoder(bytes.NewReader(text))
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return messages, nil
		} else if err != nil {
			return nil, err
		}
		switch token := token.(type) {
		case xml.StartElement:
			if keyword = token.Name.Local; keyword == "omm" {
				messages = append(messages, message{})
			}
		case xml.CharData:
			if value := bytes.TrimSpace(token); len(messages) > 0 && len(value) > 0 {
				messages[len(messages)-1][keyword] = string(value)
			}
		}
	}
}

func csvMessages(text []byte) ([]message, error) {
	rows, err := csv.NewReader(bytes.NewReader(bytes.TrimSpace(text))).ReadAll()
	if err != nil {
		return nil, err
	}
	var messages []message
	for _, row := range rows[1:] {
		m := message{}
		for i, keyword := range rows[0] {
			m[keyword] = row[i]
		}
		messages = append(messages, m)
	}
	return messages, nil
}

func keywordMessages(text []byte) []message {
	var messages []message
	for line := range strings.Lines(string(text)) {
		keyword, value, _ := strings.Cut(line, "=")
		if keyword = strings.TrimSpace(keyword); keyword == versionKeyword {
			messages = append(messages, message{})
		}
		if len(messages) > 0 {
			messages[len(messages)-1][keyword] = strings.TrimSpace(value)
		}
	}
	return messages
}
