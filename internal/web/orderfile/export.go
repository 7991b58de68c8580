package orderfile

// An export has what each order asked for, and what came of it. It can be read as a file of orders, and the second part is then passed over.

import (
	"cmp"
	"encoding/csv"
	"io"
	"iter"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"accord.example/boreal/client"
)

const csvHeader = "id,label,state,reason,ran,data,satellite,latitude,longitude,start,end,off_nadir_deg,sun_elevation_deg,down_station,down_at," +
	"priority,not_before,not_after,duration_s,energy_j,storage_mb,acknowledge,if_short,on_satellite,sensor,min_sun_deg,max_off_nadir_deg,prefer," +
	"max_borrowed_s,serial,borrowed,desk,campaign,note"

// WriteCSV writes an export. It leaves errors for the writer's owner to find.
func WriteCSV(w io.Writer, orders iter.Seq[client.Order], stationName func(int) string) {
	io.WriteString(w, "\ufeff"+csvHeader+"\n") // without the mark, Excel takes UTF-8 for something else
	sheet := csv.NewWriter(w)
	for o := range orders {
		var data, station, downAt, lat, lon, offNadir, sun string
		if o.Data != nil {
			data = string(o.Data.State)
		}
		if o.Data != nil && o.Data.Came != nil {
			station, downAt = textCell(stationName(o.Data.Came.Station)), timeCell(o.Data.Came.At)
		}
		if o.Target != nil {
			lat, lon = numberCell(&o.Target[1]), numberCell(&o.Target[0])
		}
		if o.View != nil {
			offNadir, sun = numberCell(&o.View.OffNadirDeg), numberCell(&o.View.SunElevationDeg)
		}
		window := cmp.Or(o.Window, &client.Window{})
		_ = sheet.Write([]string{
			o.ID, textCell(o.Label), string(o.State), o.Reason, string(o.Ran), data, numberCell(o.Satellite), lat, lon,
			timeCell(window.Start), timeCell(window.End), offNadir, sun, station, downAt,
			string(cmp.Or(o.Priority, client.Routine)), timeCell(o.NotBefore), timeCell(o.NotAfter), numberCell(&o.DurationS), numberCell(&o.EnergyJ), numberCell(&o.StorageMB),
			string(o.Acknowledge), string(o.IfShort), strconv.FormatBool(o.OnSatellite), string(o.Sensor), numberCell(o.MinSunDeg), numberCell(o.MaxOffNadirDeg), string(o.Prefer),
			numberCell(o.MaxBorrowedS), strconv.FormatUint(o.Serial, 10), strconv.FormatBool(o.Borrowed), o.Desk, o.Campaign, textCell(o.Note),
		})
	}
	sheet.Flush()
	io.WriteString(w, "\n") // an empty line shows that nothing is missing, and readers of CSV pass over it
}

func numberCell[N int | int64 | float64](n *N) string {
	if n == nil {
		return ""
	}
	return strconv.FormatFloat(float64(*n), 'f', -1, 64)
}

func timeCell(t time.Time) string {
	if t.IsZero() {
		return ""
	}
	return t.Format(time.RFC3339)
}

// needsGuard reports whether a spreadsheet would run some text as a formula, or drop its first apostrophe.
func needsGuard(text string) bool {
	return strings.IndexAny(strings.TrimSpace(text), "'=+-@＝＋－＠") == 0
}

func textCell(text string) string {
	if needsGuard(text) {
		return "'" + text
	}
	return text
}

// cellsText undoes textCell.
func cellsText(cell string) string {
	if text, guarded := strings.CutPrefix(cell, "'"); guarded && needsGuard(text) {
		return text
	}
	return cell
}

func isExport(names []string) bool {
	has := func(wanted string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return word(name) == wanted })
	}
	return has("state") && has("serial")
}

// outcomes are the columns and properties of an export that a new order takes nothing from. What an order
// replaced is gone by now, and its attempts were its own.
var outcomes = func() map[string]bool {
	outcomes := map[string]bool{"replaces": true, "attempt": true}
	for _, name := range append(strings.Split(csvHeader, ","), slices.Collect(maps.Keys(fieldTypes[client.Order]()))...) {
		outcomes[name] = outcomes[name] || types[fieldOf(name)] == nil && name != onSatellite
	}
	return outcomes
}()

// onSatellite says that an export's satellite was asked for, and not just chosen for its target.
const onSatellite = "on_satellite"

func fieldTypes[T any]() map[string]reflect.Type {
	types := map[string]reflect.Type{}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[T]()) {
		if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" && name != "-" {
			types[name] = field.Type
		}
	}
	return types
}
