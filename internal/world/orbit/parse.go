package orbit

import (
	"bytes"
	"errors"
	"fmt"
)

// MaxFileBytes is the largest file of elements that Parse reads.
const MaxFileBytes = 16 << 20

// An Entry is one satellite of a file of elements.
type Entry struct {
	Name     string
	Elements Elements
}

// Parse reads two-line element sets, with or without name lines, or CCSDS orbit
// mean-elements messages (OMM) as JSON, XML, CSV or keyword = value text. It
// tells which from the text, and refuses the file if it can't fly every orbit.
func Parse(text []byte) ([]Entry, error) {
	if len(text) > MaxFileBytes {
		return nil, fmt.Errorf("the file is too large: the limit is %d bytes", MaxFileBytes)
	}
	text = bytes.TrimPrefix(text, []byte("\uFEFF"))
	first, _, _ := bytes.Cut(bytes.TrimSpace(text), []byte("\n"))
	var entries []Entry
	var err error
	switch {
	case bytes.HasPrefix(first, []byte("[")) || bytes.HasPrefix(first, []byte("{")):
		entries, err = parseMessages(jsonMessages(text))
	case bytes.HasPrefix(first, []byte("<")):
		entries, err = parseMessages(xmlMessages(text))
	case bytes.Contains(first, []byte(",")) && bytes.Contains(first, []byte("MEAN_MOTION")):
		entries, err = parseMessages(csvMessages(text))
	case bytes.HasPrefix(first, []byte(versionKeyword)):
		entries, err = parseMessages(keywordMessages(text), nil)
	default:
		entries, err = parseTLEs(text)
	}
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 {
		return nil, errors.New("the file holds no TLE or OMM")
	}
	for _, entry := range entries {
		if err := entry.Elements.Validate(); err != nil {
			return nil, fmt.Errorf("%s: %w", entry.Name, err)
		}
	}
	return entries, nil
}
