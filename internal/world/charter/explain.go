package charter

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"
)

// explainYAML adds the likely cause to an error of the YAML library's, where that is one which an editor doesn't show.
func explainYAML(text []byte, err error) error {
	if wrong, ok := errors.AsType[*time.ParseError](err); ok {
		return fmt.Errorf("%.40q must be a time such as 2027-01-31T12:00:00Z", wrong.Value)
	}
	number := 0
	for line := range strings.Lines(string(text)) {
		switch number++; {
		case strings.HasPrefix(strings.TrimLeft(line, " "), "\t"):
			return fmt.Errorf("%w; line %d is indented with a tab, and YAML needs spaces", err, number)
		case strings.ContainsRune(line, '\u00a0'):
			return fmt.Errorf("%w; line %d has a no-break space, and YAML needs a plain one", err, number)
		}
	}
	return err
}

// spacedTime finds a time with a zone and a space for its T. The YAML library reads only one of those at a time.
var spacedTime = regexp.MustCompile(`(\b(?:start|epoch): +["']?\d{4}-\d\d-\d\d) (\d\d:\d\d:[\d.]+(?:Z|[-+]\d\d:\d\d))`)
