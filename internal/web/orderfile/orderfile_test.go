package orderfile

import (
	"encoding/csv"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"accord.example/boreal/client"
)

// read returns a file's orders as JSON, or its errors.
func read(file client.OrderFile) (said string) {
	rows, err := Read(file, 3)
	if err != nil {
		return err.Error()
	}
	for _, row := range rows {
		if row.Err != nil {
			said += fmt.Sprint(row.Where, ": ", row.Err)
		} else {
			said += string(encode(row.Order))
		}
	}
	return said
}

func TestEveryWayOfSavingAFileGivesTheSameOrdersAndIDs(t *testing.T) {
	file := client.OrderFile{Defaults: &client.Request{DurationS: 9, Label: "ports", Note: "unused"}, Ignore: []string{"owner"}}
	file.Text = `{"target": [18.9, -69.6], "not_before": "2027-01-02T03:04:00Z", "note": "a, b", "acknowledge": "in_turn"}`
	want := read(file)
	if !strings.Contains(want, `"duration_s":9`) || !strings.Contains(want, `"label":"ports"`) || !strings.Contains(want, `"note":"a, b"`) {
		t.Fatalf("the defaults made it %s", want)
	}
	for _, file.Text = range []string{
		"lon,lat,not_before,note,acknowledge\n18.9,-69.6,2027-01-02T03:04:00Z,\"a, b\",in_turn",
		"\ufeffsep=;\r\nPorts, January;;\r\n;;\r\nLatitude;Longitude;Not before;Name;Acknowledge;Owner;Duration (s);\r\n−69,6; 18,90 ;2027/1/2 3:04;a, b;In turn;me;;\r\n;;;\r\n",
		"LAT\tLNG\tsatellite\tnot-before\tnotes\tacknowledge\r-69.6\t1.89E+01\t\t2027-01-02 04:04 +01:00\ta, b\tIN_TURN\r",
		"X|Latitude (deg)|not_before|note|acknowledge\n18.9°|69,6° S|Jan 2, 2027 3:04 am|a, b|in_turn",
		`{"type": "FeatureCollection", "features": [{"type": "Feature", "geometry": {"type": "Point", "coordinates": [18.9, -69.6, 12]},
			"properties": {"name": "a, b", "owner": 1, "satellite": null, "not_before": "2027-01-02 03:04", "acknowledge": "in_turn"}}]}`,
	} {
		if got := read(file); got != want {
			t.Errorf("%q gave\n%s, want\n%s", file.Text, got, want)
		}
	}
	if file.Defaults.Label = "again"; read(file)[:20] == want[:20] {
		t.Error("another label gave the same id")
	}
}

func TestWhatIsWrongIsNamedByItsLine(t *testing.T) {
	const order = `{"id": "a", "satellite": 5.0}`
	for text, want := range map[string]string{
		"\n": "holds no order", "satellite\n": "holds no order", "1,2\n3,4": "it has no header",
		"[" + order + "]": "no list around them", order + ",\n" + order: "line 1 is not valid JSON",
		order + "\n\n" + `{"energy_j": "8"}`: "line 3: energy_j: give a whole number",
		"title\nsatellite,not_aftr\n1,":      `line 2: an order has no field "not_aftr"`,
		"lat,lon,Latitude\n1,2,3":            "two columns give the lat",
		"lat,lon\n\n69,6,18,9":               `line 3: "18" is in column 3, which has no name`,
		"lat,lon\n1":                         "line 2: give both", "lat,lon\nNaN,1": `line 2: lat: "NaN" is not a number`,
		"satellite,note,not_before\n1,\"a\nb\",\n1,,01/02/2027": `line 4: not_before: "01/02/2027" must have its year first`,
		"satellite;energy\n1;1.000":                             `line 2: energy_j: "1.000" is ambiguous`,
		"satellite\n1\n2\n3\n4":                                 "over 3 orders",
		"satellite,duration\n1,0":                               "line 2: duration_s: give at least 1",
		"lat,lon\n18 E,69 N":                                    `line 2: lat: "18 E" is not a number`,
		`{"id": "a", "satellite": 1, "duration_s": 0}`:          "line 1: duration_s: give at least 1",
		"satellite\n1.5":                                        "line 2: satellite: give a whole number",
		"id,satellite\na,1\na,2":                                `line 3: id: line 2 has "a" too`,
		"satellite,note\n1,\"open\n2,b":                         "line 2",
		`{"type": "Feature", "geometry": null}`:                 "feature 1: its geometry is not a Point",
	} {
		if got := read(client.OrderFile{Text: text}); !strings.Contains(got, want) {
			t.Errorf("%q gave %s, want %s", text, got, want)
		}
	}
}

func TestAnExportSaysHowAnImageWasTakenAndWhereItCameDown(t *testing.T) {
	var text strings.Builder
	WriteCSV(&text, slices.Values([]client.Order{{
		ID: "a", Priority: client.Urgent, View: &client.View{OffNadirDeg: 12.5, SunElevationDeg: -3},
		Data: &client.Data{State: client.DataDown, Came: &client.Downlink{Station: 7, At: time.Unix(60, 0).UTC()}},
	}}), func(station int) string { return fmt.Sprint("Cape ", station) })
	sheet, err := csv.NewReader(strings.NewReader(text.String())).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string]string{"priority": "urgent", "off_nadir_deg": "12.5", "sun_elevation_deg": "-3", "down_station": "Cape 7", "down_at": "1970-01-01T00:01:00Z"} {
		if got := sheet[1][slices.Index(sheet[0], name)]; got != want {
			t.Errorf("%s is %q, want %q", name, got, want)
		}
	}
}

func TestAWholeFilesCapOnBorrowingNeedsALabel(t *testing.T) {
	for text, refused := range map[string]bool{"satellite\n1": true, "satellite,label\n1,a": false, "satellite,max borrowed\n1,8": false} {
		if got := read(client.OrderFile{Text: text, Defaults: &client.Request{MaxBorrowedS: new(int64(60))}}); strings.Contains(got, "give the file a label") != refused {
			t.Errorf("%q gave %s", text, got)
		}
	}
}

func TestAnExportLoadsWithItsHeadingsRespelt(t *testing.T) {
	got := read(client.OrderFile{Text: "ID;State ;Satellite;Latitude;Longitude;Off Nadir Deg;On satellite;Serial;Note\na;held;5;69,6;18,9;28,6;FALSE;2;'=x"})
	if want := `{"id":"a","target":[18.9,69.6],"duration_s":4,"note":"=x"}`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

// BenchmarkRead is what the command line does to a sheet or an export, and then a replica to the lines that it is sent.
func BenchmarkRead(b *testing.B) {
	const rows = 1000
	start := time.Date(2027, 1, 2, 3, 0, 0, 0, time.UTC)
	order := client.Order{Satellite: new(17), NotBefore: start, DurationS: 1, Label: "sheet", Note: "row 7.", State: client.Held, Window: &client.Window{Start: start, End: start}}
	var export, lines strings.Builder
	WriteCSV(&export, func(yield func(client.Order) bool) {
		for i := range rows {
			order.ID = fmt.Sprint(i)
			yield(order)
			lines.Write(encode(order.NextAttempt()))
		}
	}, nil)
	defaults := &client.Request{Label: "sheet", Acknowledge: client.InTurn}
	for name, file := range map[string]client.OrderFile{
		"sheet":  {Text: "satellite,not_before,duration_s,note\n" + strings.Repeat("17,2027-01-02T03:00:00Z,1,row 7.\n", rows), Defaults: defaults},
		"export": {Text: export.String(), Defaults: defaults}, "lines": {Text: lines.String()},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if read, err := Read(file, rows); err != nil || read[0].Err != nil {
					b.Fatal(err, read[0].Err)
				}
			}
		})
	}
}
