package orbit

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

const tleColumns = 69

func parseTLEs(text []byte) ([]elementSet, error) {
	var sets []elementSet
	var name, first string
	number := 0
	for line := range strings.Lines(string(text)) {
		number++
		line = strings.TrimSpace(line)
		switch {
		case line == "" || line[0] == '#':
		case first != "":
			elements, err := parseTLE(first, line)
			if err != nil {
				err = fmt.Errorf("the TLE that ends on line %d: %w", number, err)
				if checkPair(first, line) != nil { // then nothing shows whose it is
					return nil, err
				}
			}
			sets = append(sets, elementSet{name: name, number: catalogueNumber(first[2:7]), elements: elements, err: err})
			name, first = "", ""
		case strings.HasPrefix(line, "1 ") && len(line) > 24: // a name has at most 24 characters
			first = line
		case strings.HasPrefix(line, "2 ") && len(line) >= tleColumns:
			return nil, fmt.Errorf("line %d is the second line of a TLE whose first is missing", number)
		case name == "":
			name = strings.TrimSpace(strings.TrimPrefix(line, "0 "))
		default:
			return nil, fmt.Errorf("line %d: expected the first line of a TLE, which starts with 1 and follows at most one line with a name; a table of OMMs needs a header with EPOCH and MEAN_MOTION", number)
		}
	}
	if name != "" || first != "" {
		return nil, errors.New("the file ends in the middle of a TLE")
	}
	return sets, nil
}

// catalogueNumber writes a number in plain digits. In the Alpha-5 form, a letter other than I and O stands for 10 to 33.
func catalogueNumber(text string) string {
	if len(text) == 5 {
		if letter := strings.IndexByte("ABCDEFGHJKLMNPQRSTUVWXYZ", text[0]); letter >= 0 {
			return strconv.Itoa(10+letter) + text[1:]
		}
	}
	return strings.TrimLeft(text, " 0")
}

// checkPair fails unless two lines are whole, and belong together.
func checkPair(first, second string) error {
	if err := errors.Join(checkLine('1', first), checkLine('2', second)); err != nil {
		return err
	}
	if first[2:7] != second[2:7] {
		return fmt.Errorf("its lines are for different satellites, %q and %q", first[2:7], second[2:7])
	}
	return nil
}

func parseTLE(first, second string) (Elements, error) {
	if err := checkPair(first, second); err != nil {
		return Elements{}, err
	}
	if err := checkEphemerisType(first[62:63]); err != nil {
		return Elements{}, err
	}
	var numbers numberReader
	year, day := numbers.read("the epoch's year", first[18:20]), numbers.read("the epoch's day", first[20:32])
	elements := Elements{
		InclinationDeg: numbers.read("the inclination", second[8:16]),
		NodeDeg:        numbers.read("the ascending node", second[17:25]),
		Eccentricity:   numbers.read("the eccentricity", "."+strings.ReplaceAll(second[26:33], " ", "0")),
		PerigeeDeg:     numbers.read("the argument of perigee", second[34:42]),
		AnomalyDeg:     numbers.read("the mean anomaly", second[43:51]),
		MotionRevDay:   numbers.read("the mean motion", second[52:63]),
		// A sign, five digits after an implied point, and a power of ten.
		Drag: numbers.read("the drag term", first[53:54]+"."+first[54:59]+"e"+strings.TrimSpace(first[59:61])),
	}
	if numbers.err != nil {
		return Elements{}, numbers.err
	}
	if !(year >= 0 && day >= 1 && day < 367) {
		return Elements{}, fmt.Errorf("the epoch %q is not a year and a day of that year", first[18:32])
	}
	if year < 57 { // two digits stand for 1957 to 2056
		year += 100
	}
	sinceNewYear := time.Duration(math.Round((day-1)*86400e6)) * time.Microsecond
	elements.Epoch = time.Date(1900+int(year), 1, 1, 0, 0, 0, 0, time.UTC).Add(sinceNewYear)
	return elements, nil
}

func checkLine(number byte, line string) error {
	for _, r := range line {
		if r < ' ' || r > '~' {
			return fmt.Errorf("its line %c has the character %+q, which no TLE has; copy it as plain text", number, r)
		}
	}
	if len(line) < tleColumns || line[0] != number {
		return fmt.Errorf("its line %c must start with %[1]c and have %d columns", number, tleColumns)
	}
	sum := 0
	for _, c := range []byte(line[:tleColumns-1]) {
		if c >= '0' && c <= '9' {
			sum += int(c - '0')
		} else if c == '-' {
			sum++
		}
	}
	if line[tleColumns-1] != byte('0'+sum%10) {
		return fmt.Errorf("its line %c fails its checksum; copy it again", number)
	}
	return nil
}

// A numberReader reads many fields and keeps the first error.
type numberReader struct{ err error }

func (r *numberReader) read(name, text string) float64 {
	value, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	if err != nil && r.err == nil {
		r.err = fmt.Errorf("%s must be a number, and is %.40q", name, text)
	}
	return value
}
