package orbit

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

// One invented orbit, in every form.
const (
	tleFirst  = "1 90001U 27001A   27032.50000000  .00000100  00000-0 -12345-4 0  9990"
	tleSecond = "2 90001  98.2000 120.5000 0012000  90.0000 270.2500 14.57000000   105"
	keywords  = `CCSDS_OMM_VERS = 2.0
COMMENT made up = for a test
OBJECT_NAME = TERN 1
MEAN_ELEMENT_THEORY = SGP/SGP4
EPOCH = 2027-032T12:00:00.000
MEAN_MOTION = 14.57 [rev/day]
ECCENTRICITY = .0012
INCLINATION = 98.2 [deg]
RA_OF_ASC_NODE = 120.5
ARG_OF_PERICENTER = 90
MEAN_ANOMALY = 270.25
BSTAR = -.12345E-4
`
	jsonObject = `{"OBJECT_NAME": "TERN 1", "EPOCH": "2027-02-01T12:00:00Z", "MEAN_MOTION": "14.57", "ECCENTRICITY": 0.0012,
 "INCLINATION": 98.2, "RA_OF_ASC_NODE": 120.5, "ARG_OF_PERICENTER": 90, "MEAN_ANOMALY": 270.25, "BSTAR": -1.2345e-5, "REF_FRAME": null}`
	xmlMessage = `<omm><body><OBJECT_NAME>TERN 1</OBJECT_NAME><EPOCH>2027-02-01T12:00:00</EPOCH>
<MEAN_MOTION units="rev/day">14.57</MEAN_MOTION><ECCENTRICITY>.0012</ECCENTRICITY><INCLINATION>98.2</INCLINATION>
<RA_OF_ASC_NODE>120.5</RA_OF_ASC_NODE><ARG_OF_PERICENTER>90</ARG_OF_PERICENTER><MEAN_ANOMALY>270.25</MEAN_ANOMALY>
<BSTAR>-1.2345E-5</BSTAR></body></omm>`
	csvHeader = "OBJECT_NAME,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,ARG_OF_PERICENTER,MEAN_ANOMALY,BSTAR\n"
	csvRow    = "TERN 1,2027-02-01T12:00:00.000000,14.57,.0012,98.2,120.5,90,270.25,-.12345E-4\n"
)

var tern = Elements{time.Date(2027, 2, 1, 12, 0, 0, 0, time.UTC), 98.2, 120.5, 0.0012, 90, 270.25, 14.57, -1.2345e-5}

var forms = []struct {
	text, name string
	count      int
}{
	{tleFirst + "\n" + tleSecond, "norad-90001", 1},
	{strings.Repeat("0 TERN 1  \r\n"+tleFirst+"\r\n"+tleSecond+"\r\n", 2), "TERN 1", 2},
	{keywords + keywords, "TERN 1", 2},
	{jsonObject, "TERN 1", 1},
	{"[" + jsonObject + "," + jsonObject + "]", "TERN 1", 2},
	{`<?xml version="1.0"?><ndm>` + xmlMessage + xmlMessage + "</ndm>", "TERN 1", 2},
	{"\uFEFF" + csvHeader + csvRow + csvRow, "TERN 1", 2},
	{"Our fleet, 2027\n\n" + strings.ToLower(csvHeader) + csvRow + ",,,,,,,,\n", "TERN 1", 1},
	{strings.ReplaceAll(csvHeader+csvRow, ",", "\t"), "TERN 1", 1},
	{jsonObject + "\n" + jsonObject, "TERN 1", 2},
	{"TERN 1\r" + tleFirst + "\r" + tleSecond, "TERN 1", 1},
	{"NORAD_CAT_ID,EPHEMERIS_TYPE,UNUSED_" + csvHeader + "90001.0,0.0," + csvRow, "norad-90001", 1},
	{"COMMENT first\n" + keywords, "TERN 1", 1},
	{inUTF16(`<?xml version="1.0" encoding="UTF-16"?>` + xmlMessage), "TERN 1", 1},
}

func inUTF16(text string) string {
	encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	return encoded
}

func TestEveryFormGivesTheSameElements(t *testing.T) {
	for _, form := range forms {
		entries, err := Parse([]byte(form.text))
		if err != nil || len(entries) != form.count {
			t.Fatalf("%d entries and error %v from\n%s", len(entries), err, form.text)
		}
		for _, entry := range entries {
			if entry.Name != form.name || entry.Elements != tern {
				t.Errorf("got %v from\n%s", entry, form.text)
			}
		}
	}
}

func TestFilesThatWereJoinedWithTheirByteOrderMarksLoseNoEntry(t *testing.T) {
	for _, end := range []string{"", "\n", "\r\n"} {
		file := "\uFEFFTERN-1\n" + tleFirst + "\n" + tleSecond + end
		if entries, err := Parse([]byte(file + file)); err != nil || len(entries) != 2 || entries[1].Name != "TERN-1" {
			t.Errorf("with the ending %q: %+v, %v", end, entries, err)
		}
	}
}

func TestAnEmptyOMMSpoilsOnlyItsOwnEntry(t *testing.T) {
	entries, err := Read([]byte(keywords + "\nCCSDS_OMM_VERS = 2.0\nOBJECT_NAME = DEBRIS\n"))
	if err != nil || len(entries) != 2 || entries[0].Elements != tern || entries[0].Err != nil || entries[1].Err == nil {
		t.Errorf("got %+v, %v", entries, err)
	}
}

func TestAWholeTLEOfAnotherTheorySpoilsOnlyItsOwnEntry(t *testing.T) {
	ours, extended := tleFirst+"\n"+tleSecond+"\n", strings.Replace(tleFirst, "0  9990", "4  9994", 1)+"\n"+tleSecond+"\n"
	entries, err := Read([]byte("DEBRIS\n" + extended + ours))
	if err != nil || len(entries) != 2 || entries[0].Err == nil || entries[1].Err != nil || entries[1].Elements != tern {
		t.Errorf("got %+v, %v", entries, err)
	}
	if _, err := Parse([]byte(extended)); err == nil || !strings.Contains(err.Error(), "SGP4-XP") {
		t.Errorf("as a fleet's file it got %v", err)
	}
	if _, err := Read([]byte(strings.ReplaceAll(ours, "90001", "90002") + ours)); err == nil {
		t.Error("a TLE whose number is damaged passed for another object's")
	}
}

func TestBadFilesSayWhatIsWrong(t *testing.T) {
	for _, bad := range []struct{ text, want string }{
		{"", "no TLE or OMM"},
		{"some\nprose\n", "line 2: expected the first line"},
		{tleFirst, "ends in the middle"},
		{tleFirst + "\n" + tleSecond[:60], "69 columns"},
		{tleFirst + "\n" + strings.Replace(tleSecond, "98.2", "98.3", 1), "checksum"},
		{tleFirst + "\n" + strings.Replace(tleSecond, "90001", "90010", 1), "different satellites"},
		{tleFirst + "\n" + strings.Replace(tleSecond, "98.2000", "98.2x00", 1), "the inclination must be a number"},
		{strings.Replace(keywords, "14.57", "2.005", 1), "only near-Earth"},
		{strings.Replace(keywords, "14.57", "NaN", 1), "the mean motion is NaN"},
		{strings.Replace(keywords, "SGP/SGP4", "DSST", 1), "only SGP4"},
		{strings.Replace(keywords, "BSTAR", "BTERM", 1), "BSTAR must be a number"},
		{strings.Replace(keywords, "2027-032", "soon", 1), "EPOCH must be a time"},
		{tleSecond + "\n" + tleFirst + "\n" + tleSecond, "whose first is missing"},
		{strings.Replace(tleFirst, "-", "\u2212", 1) + "\n" + tleSecond, `the character '\u2212'`},
		{"T\xc4RN\n" + tleFirst + "\n" + tleSecond, "save it as UTF-8"},
		{keywords + strings.TrimPrefix(keywords, "CCSDS_OMM_VERS"), "OBJECT_NAME twice"},
		{strings.Replace(keywords, "OBJECT_NAME", "NAME", 1), "needs an OBJECT_NAME"},
		{strings.Replace(csvHeader, "BSTAR", "Drag", 1) + csvRow, "no column BSTAR"},
		{"[1]", "not an OMM"},
		{"<omm>", "not an OMM"},
		{csvHeader + "a,b\n", "not an OMM"},
	} {
		if _, err := Parse([]byte(bad.text)); err == nil || !strings.Contains(err.Error(), bad.want) {
			t.Errorf("want %q, got %v from\n%s", bad.want, err, bad.text)
		}
	}
}

func TestAFileMayBeTooLarge(t *testing.T) {
	if _, err := Parse(make([]byte, MaxFileBytes+1)); err == nil || !strings.Contains(err.Error(), "too large") {
		t.Errorf("got %v", err)
	}
}

func TestColumnsMayBeHeadedInPlainWords(t *testing.T) {
	want, _ := Parse([]byte(csvHeader + csvRow))
	got, err := Parse([]byte("Object Name,Epoch,Mean Motion,Eccentricity,Inclination,RA of Asc Node,arg-of-pericenter,Mean Anomaly,Bstar\n" + csvRow))
	if err != nil || got[0].Name != want[0].Name || !got[0].Elements.Equal(want[0].Elements) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestFilesAsCataloguesAndSpreadsheetsSaveThem(t *testing.T) {
	for file, want := range map[string][]string{
		"xp.tle": nil, "xp.json": nil, "alpha5.tle": {"norad-100123"}, "nine-digits.json": {"norad-799500123"},
		"same-name.tle": {"TERN-90001", "TERN-90002"}, "hard-spaces.tle": {"TERN-1"},
		"epoch-with-space.json": {"TERN-1"}, "padded-name.csv": {"TERN-1"}, "semicolons.csv": {"TERN-1"},
	} {
		text, err := os.ReadFile("testdata/" + file)
		if err != nil {
			t.Fatal(err)
		}
		entries, err := Parse(text)
		var names []string
		for _, entry := range entries {
			names = append(names, entry.Name)
			if e := entry.Elements; !e.Epoch.Equal(time.Date(2027, 1, 8, 6, 0, 0, 0, time.UTC)) || e.Drag != 0.00012345 || e.MotionRevDay != 15.05 {
				t.Errorf("%s has the elements %+v", file, e)
			}
		}
		if !slices.Equal(names, want) || want == nil && !strings.Contains(err.Error(), "SGP4-XP") {
			t.Errorf("%s gave %q and %v, want %q", file, names, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, form := range forms {
		f.Add([]byte(form.text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		entries, _ := Parse(text)
		for _, entry := range entries {
			// Whatever is accepted can be searched, even years from its epoch.
			from := entry.Elements.Epoch.Unix() + 100_000_000
			for _, pass := range NewPropagator(entry.Elements).Passes([]Site{{10, 50, 0}}, from, from+7200) {
				if pass.Start < from || pass.End < pass.Start {
					t.Errorf("a pass from %d to %d", pass.Start, pass.End)
				}
			}
		}
	})
}
