package orbit

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"unicode"

	"golang.org/x/text/encoding"
	textunicode "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFileBytes is the largest file of elements that Parse reads. That is some 200,000 objects in a tracking service's JSON.
const MaxFileBytes = 256 << 20

// An Entry is one satellite of a file of elements.
type Entry struct {
	Name     string
	Elements Elements
	// Aliases has every name that it would get, in this file or in another, the most exact first.
	Aliases []string
	// Err says why it has no elements.
	Err error
}

// KnownAs returns the most exact of an entry's names that is among some keys, which are in lower case, or "".
func KnownAs[T any](e Entry, names map[string]T) string {
	for _, alias := range e.Aliases {
		if _, known := names[strings.ToLower(alias)]; known {
			return strings.ToLower(alias)
		}
	}
	return ""
}

// Parse is Read for a file that is refused if any of its orbits can't be flown.
func Parse(text []byte) ([]Entry, error) {
	entries, err := Read(text)
	for _, entry := range entries {
		if entry.Err != nil {
			return nil, entry.Err
		}
		if err := entry.Elements.Validate(); err != nil {
			return nil, fmt.Errorf("%s: %w", entry.Name, err)
		}
	}
	return entries, err
}

// Read reads two-line element sets, with or without name lines, or CCSDS orbit
// mean-elements messages (OMM) as JSON, XML, CSV or keyword = value text. It tells which from the text.
// An OMM that has a name, or an undamaged TLE, that can't be read spoils only its own entry, since a catalogue has many that nobody here flies.
func Read(text []byte) ([]Entry, error) {
	text, err := Decode(text)
	if err != nil {
		return nil, err
	}
	sets, err := parseSets(bytes.Map(plainSpace, []byte(lineEnds.Replace(string(text)))))
	if err != nil {
		return nil, err
	}
	if len(sets) == 0 {
		return nil, errors.New("the file holds no TLE or OMM")
	}
	return nameSets(sets), nil
}

// Decode returns a file of elements as UTF-8.
func Decode(file []byte) ([]byte, error) {
	if len(file) > MaxFileBytes {
		return nil, fmt.Errorf("the file is too large: the limit is %d MiB; leave out objects that are not of the fleet", MaxFileBytes>>20)
	}
	text, _, err := transform.Bytes(textunicode.BOMOverride(encoding.UTF8Validator), file)
	if err != nil {
		return nil, errors.New("the file is not Unicode text; save it as UTF-8")
	}
	return text, nil
}

// An elementSet is one TLE or OMM. It has a name, a catalogue number, or both.
type elementSet struct {
	name, number string
	elements     Elements
	err          error
}

var lineEnds = strings.NewReplacer("\r\n\uFEFF", "\n", "\r\n", "\n", "\n\uFEFF", "\n")

// plainSpace undoes the no-break spaces with which web pages keep a TLE's columns, and the line ends of old spreadsheets.
// A byte-order mark within the text is where a file that was joined to another begins.
func plainSpace(r rune) rune {
	switch {
	case r == '\r', r == '\uFEFF':
		return '\n'
	case unicode.Is(unicode.Zs, r):
		return ' '
	}
	return r
}

func parseSets(text []byte) ([]elementSet, error) {
	switch start := bytes.TrimSpace(text); {
	case bytes.HasPrefix(start, []byte("[")) || bytes.HasPrefix(start, []byte("{")):
		return parseMessages(jsonMessages(text))
	case bytes.HasPrefix(start, []byte("<")):
		return parseMessages(xmlMessages(text))
	}
	if line, separator := findHeader(text); line > 0 {
		return parseMessages(csvMessages(text, line, separator))
	}
	if bytes.Contains(text, []byte(versionKeyword)) {
		return parseMessages(keywordMessages(text))
	}
	return parseTLEs(text)
}

// nameSets adds the catalogue number to a name that several objects share, as those of one launch often do.
func nameSets(sets []elementSet) (entries []Entry) {
	numbers, shared := map[string]string{}, map[string]bool{}
	for _, set := range sets {
		name := strings.ToLower(set.name)
		if other, seen := numbers[name]; seen && other != set.number {
			shared[name] = true
		}
		numbers[name] = set.number
	}
	for _, set := range sets {
		aliases := []string{set.name + "-" + set.number, "norad-" + set.number}
		if set.name == "" {
			set.name = "norad-" + set.number
		} else if shared[strings.ToLower(set.name)] && set.number != "" {
			set.name += "-" + set.number
		}
		entries = append(entries, Entry{set.name, set.elements, append(aliases, set.name), set.err})
	}
	return entries
}

// checkEphemerisType refuses elements of another theory, which look the same and would fly wrongly.
func checkEphemerisType(text string) error {
	switch text = strings.TrimSpace(text); text {
	case "", "0", "2":
		return nil
	case "4":
		return errors.New("its ephemeris type is 4, SGP4-XP, and only SGP4 is supported; ask for elements of type 0")
	}
	return fmt.Errorf("its ephemeris type is %.40q, and only SGP4 is supported; ask for elements of type 0", text)
}
