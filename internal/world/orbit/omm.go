package orbit

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// versionKeyword opens each message in the keyword = value form.
const versionKeyword = "CCSDS_OMM_VERS"

// A message is an OMM's values by keyword, whichever form it came in.
type message map[string]string

// set refuses a second value, which would quietly take the place of the first.
func (m message) set(keyword, value string) error {
	keyword, value = plainKeyword(keyword), strings.TrimSpace(value)
	if value == "" || !slices.Contains(usedKeywords, keyword) {
		return nil
	}
	if m[keyword] != "" {
		return fmt.Errorf("one message has %s twice", keyword)
	}
	m[keyword] = value
	return nil
}

var wordBreaks = strings.NewReplacer(" ", "_", "-", "_")

// plainKeyword undoes the case and the spaces with which people head a column, as in "Mean Motion".
func plainKeyword(text string) string {
	return wordBreaks.Replace(strings.ToUpper(strings.TrimSpace(text)))
}

// Every message needs those from EPOCH on.
var usedKeywords = strings.Fields(`OBJECT_NAME NORAD_CAT_ID MEAN_ELEMENT_THEORY EPHEMERIS_TYPE REF_FRAME TIME_SYSTEM CENTER_NAME
	EPOCH INCLINATION RA_OF_ASC_NODE ECCENTRICITY ARG_OF_PERICENTER MEAN_ANOMALY MEAN_MOTION BSTAR`)

func parseMessages(messages []message, err error) ([]elementSet, error) {
	if err != nil {
		return nil, fmt.Errorf("not an OMM: %w", err)
	}
	var sets []elementSet
	for i, m := range messages {
		set := elementSet{name: m["OBJECT_NAME"], number: catalogueNumber(m.whole("NORAD_CAT_ID"))}
		set.elements, err = m.elements()
		if set.name == "" && set.number == "" {
			return nil, fmt.Errorf("OMM %d: %w", i+1, cmp.Or(err, errors.New("it needs an OBJECT_NAME or a NORAD_CAT_ID")))
		} else if err != nil {
			set.err = fmt.Errorf("OMM %d (%.64q): %w", i+1, cmp.Or(set.name, set.number), err)
		}
		sets = append(sets, set)
	}
	return sets, nil
}

// parseEpoch takes CCSDS's two forms, and the space and the offset that databases write.
func parseEpoch(text string) (time.Time, error) {
	plain := strings.TrimSuffix(strings.Replace(strings.ToUpper(text), " ", "T", 1), "Z")
	for _, layout := range []string{"2006-01-02T15:04:05", "2006-002T15:04:05", time.RFC3339} {
		if epoch, err := time.Parse(layout, plain); err == nil {
			return epoch.UTC(), nil
		}
	}
	return time.Time{}, fmt.Errorf("EPOCH must be a time such as 2027-01-31T12:00:00, and is %.40q", text)
}

// whole drops the fraction with which data frames write a whole number.
func (m message) whole(keyword string) string { return strings.TrimSuffix(m[keyword], ".0") }

func (m message) elements() (Elements, error) {
	// Elements of another theory or frame look the same, and would fly wrongly.
	for _, rule := range [][]string{
		{"MEAN_ELEMENT_THEORY", "SGP4", "SGP/SGP4"}, {"REF_FRAME", "TEME"}, {"TIME_SYSTEM", "UTC"}, {"CENTER_NAME", "EARTH"},
	} {
		if value := m[rule[0]]; value != "" && !slices.Contains(rule[1:], strings.ToUpper(value)) {
			return Elements{}, fmt.Errorf("%s is %q, and only %s is supported", rule[0], value, rule[1])
		}
	}
	epoch, err := parseEpoch(m["EPOCH"])
	if err := cmp.Or(checkEphemerisType(m.whole("EPHEMERIS_TYPE")), err); err != nil {
		return Elements{}, err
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
	return elements, numbers.err
}

// jsonMessages takes objects, or lists of them. Numbers may be quoted.
func jsonMessages(text []byte) (messages []message, _ error) {
	for in := jsontext.NewDecoder(bytes.NewReader(text)); ; {
		objects := make([]map[string]any, 1)
		var into any = &objects
		if in.PeekKind() == '{' {
			into = &objects[0]
		}
		value, err := in.ReadValue()
		if errors.Is(err, io.EOF) {
			return messages, nil
		} else if err != nil {
			return nil, err
		} else if json.Unmarshal(value, into) != nil {
			return nil, errors.New("the JSON must be objects, or a list of them")
		}
		for _, object := range objects {
			m := message{}
			for keyword, value := range object {
				if number, ok := value.(float64); ok {
					value = strconv.FormatFloat(number, 'f', -1, 64)
				}
				if value != nil {
					err = cmp.Or(err, m.set(keyword, fmt.Sprint(value)))
				}
			}
			messages = append(messages, m)
		}
		if err != nil {
			return nil, err
		}
	}
}

func xmlMessages(text []byte) ([]message, error) {
	var messages []message
	var keyword string
	decoder := xml.NewDecoder(bytes.NewReader(text))
	decoder.CharsetReader = func(_ string, decoded io.Reader) (io.Reader, error) { return decoded, nil } // Parse has done that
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
			if len(messages) == 0 {
				continue
			}
			if err := messages[len(messages)-1].set(keyword, string(token)); err != nil {
				return nil, err
			}
		}
	}
}

// findHeader returns the number of the line that heads a table of OMMs, or 0, and what separates its columns.
func findHeader(text []byte) (number int, separator rune) {
	for line := range strings.Lines(strings.ToUpper(string(text))) {
		number++
		if at := strings.IndexAny(line, ",;\t|"); at >= 0 && !strings.Contains(line, "{") && strings.Contains(plainKeyword(line), "MEAN_MOTION") && strings.Contains(line, "EPOCH") {
			return number, rune(line[at])
		}
	}
	return 0, 0
}

// csvMessages passes over what stands above the header, and empty rows.
func csvMessages(text []byte, headerLine int, separator rune) (messages []message, _ error) {
	table := bytes.SplitAfterN(text, []byte("\n"), headerLine)[headerLine-1]
	// Blank lines keep the numbers of the others.
	in := csv.NewReader(io.MultiReader(strings.NewReader(strings.Repeat("\n", headerLine-1)), bytes.NewReader(table)))
	in.Comma, in.FieldsPerRecord, in.TrimLeadingSpace = separator, -1, separator != '\t'
	header, err := in.Read()
	if err != nil {
		return nil, err
	}
	for _, needed := range usedKeywords[slices.Index(usedKeywords, "EPOCH"):] {
		if !slices.ContainsFunc(header, func(heading string) bool { return plainKeyword(heading) == needed }) {
			return nil, fmt.Errorf("the header in line %d has no column %s; head the columns with the OMM's keywords", headerLine, needed)
		}
	}
	for {
		row, err := in.Read()
		if errors.Is(err, io.EOF) {
			return messages, nil
		} else if err != nil {
			return nil, err
		}
		if strings.TrimSpace(strings.Join(row, "")) == "" || slices.Equal(row, header) {
			continue
		}
		if line, _ := in.FieldPos(0); len(row) != len(header) {
			return nil, fmt.Errorf("line %d has %d columns, and the header has %d", line, len(row), len(header))
		}
		m := message{}
		for i, keyword := range header {
			if err := m.set(keyword, row[i]); err != nil {
				return nil, err
			}
		}
		messages = append(messages, m)
	}
}

func keywordMessages(text []byte) (messages []message, _ error) {
	m := message{}
	for line := range strings.Lines(string(text)) {
		keyword, value, _ := strings.Cut(line, "=")
		if strings.TrimSpace(keyword) == versionKeyword && len(m) > 0 {
			messages, m = append(messages, m), message{}
		}
		if err := m.set(keyword, value); err != nil {
			return nil, fmt.Errorf("%w; each must begin with %s", err, versionKeyword)
		}
	}
	return append(messages, m), nil
}

// OMM writes entries as a JSON list of messages, with CelesTrak's keywords.
func OMM(entries []Entry) []byte {
	var objects []map[string]any
	for _, entry := range entries {
		e := entry.Elements
		objects = append(objects, map[string]any{
			"OBJECT_NAME": entry.Name, "EPOCH": e.Epoch.UTC().Format("2006-01-02T15:04:05.000000"),
			"INCLINATION": e.InclinationDeg, "RA_OF_ASC_NODE": e.NodeDeg, "ECCENTRICITY": e.Eccentricity, "ARG_OF_PERICENTER": e.PerigeeDeg,
			"MEAN_ANOMALY": e.AnomalyDeg, "MEAN_MOTION": e.MotionRevDay, "BSTAR": e.Drag,
		})
	}
	text, _ := json.Marshal(objects, json.Deterministic(true)) // only a NaN fails, and leaves a text that Read refuses
	return text
}
