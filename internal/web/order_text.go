package web

import (
	"net/http"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"accord.example/boreal/client"
)

// writeOrder is writeJSON for the answer to a submission. Most are plain grants,
// and writing those by reflection took a twentieth of a busy replica's time.
func writeOrder(w http.ResponseWriter, status int, o client.Order) {
	if !isPlainGrant(&o) {
		writeJSON(w, status, jsonHeader, o)
		return
	}
	w.Header()["Content-Type"] = jsonHeader
	w.WriteHeader(status)
	w.Write(appendPlainGrant(make([]byte, 0, 512), &o)) // a client that has gone will ask again
}

func isPlainGrant(o *client.Order) bool {
	return o.Window != nil && o.Satellite != nil && o.Target == nil && o.Reason == "" && o.Advice == "" && o.Resend == "" && len(o.WaysOut) == 0 && o.Note == "" && o.Campaign == "" &&
		!o.Retryable && o.Missing == nil && o.Attempt == 0 && o.MaxBorrowedS == nil && !o.OnSatellite && o.NextLight.IsZero() && o.View == nil && o.Image == (client.Image{}) &&
		o.Priority == "" && o.DelayedBy == nil && o.WentAheadOf == 0 && o.Passed == nil && len(o.Replaces) == 0 && o.ReplacedBy == "" && !o.AllOrNothing && !o.DryRun &&
		len(o.Epochs) == 0 && len(o.AwaitsLoansFrom) == 0 && len(o.History) == 0 && !o.Borrowed && !o.Cancelling && o.Spoiled == "" && !o.Overdue && !o.SatelliteSilent && isPlainData(o.Data) && o.Ran == "" && o.Started == nil && o.Timing == nil
}

// appendPlainGrant gives the very bytes that writeJSON would; a test holds it to that.
func appendPlainGrant(b []byte, o *client.Order) []byte {
	b = appendText(b, `{"id":`, o.ID)
	b = appendNumber(b, `,"nation":`, int64(o.Nation))
	b = strconv.AppendUint(append(b, `,"serial":`...), o.Serial, 10)
	b = appendText(b, `,"state":`, o.State)
	b = appendNumber(b, `,"satellite":`, int64(*o.Satellite))
	if !o.NotBefore.IsZero() {
		b = appendTime(b, `,"not_before":`, o.NotBefore)
	}
	if !o.NotAfter.IsZero() {
		b = appendTime(b, `,"not_after":`, o.NotAfter)
	}
	b = appendNumber(b, `,"duration_s":`, o.DurationS)
	b = appendNumber(b, `,"energy_j":`, o.EnergyJ)
	b = appendNumber(b, `,"storage_mb":`, o.StorageMB)
	if o.Acknowledge != "" {
		b = appendText(b, `,"acknowledge":`, o.Acknowledge)
	}
	if o.IfShort != "" {
		b = appendText(b, `,"if_short":`, o.IfShort)
	}
	if o.Label != "" {
		b = appendText(b, `,"label":`, o.Label)
	}
	if o.Desk != "" {
		b = appendText(b, `,"desk":`, o.Desk)
	}
	b = appendTime(b, `,"window":{"start":`, o.Window.Start)
	b = append(appendTime(b, `,"end":`, o.Window.End), '}')
	if o.SlewS != 0 {
		b = appendNumber(b, `,"slew_s":`, o.SlewS)
	}
	if o.LaneNumber != 0 {
		b = strconv.AppendUint(append(b, `,"lane_number":`...), o.LaneNumber, 10)
	}
	if b = appendNumber(b, `,"mandate":`, int64(o.Mandate)); !o.ClosesLaneUntil.IsZero() {
		b = appendTime(b, `,"closes_lane_until":`, o.ClosesLaneUntil)
	}
	return append(appendPlainData(b, o.Data), "}\n"...)
}

func appendText[Text ~string](b []byte, lead string, text Text) []byte {
	b, _ = jsontext.AppendQuote(append(b, lead...), text) // it mends what isn't UTF-8
	return b
}

func appendNumber(b []byte, lead string, n int64) []byte {
	return strconv.AppendInt(append(b, lead...), n, 10)
}

func appendTime(b []byte, lead string, t time.Time) []byte {
	return append(t.AppendFormat(append(append(b, lead...), '"'), time.RFC3339Nano), '"')
}
