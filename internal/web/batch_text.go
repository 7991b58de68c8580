package web

import (
	"net/http"
	"strconv"

	"github.com/go-json-experiment/json"

	"accord.example/boreal/client"
)

// writeResults is writeOrder for the answer to a batch.
func writeResults(w http.ResponseWriter, results []client.Result) {
	b := append(make([]byte, 0, 512*len(results)), `{"results":[`...)
	for i, r := range results {
		if i > 0 {
			b = append(b, ',')
		}
		if r.Order != nil && isPlainGrant(r.Order) {
			b = appendPlainGrant(append(appendNumber(b, `{"status":`, int64(r.Status)), `,"order":`...), r.Order)
			b[len(b)-1] = '}' // in place of the line's end
			continue
		}
		text, err := json.Marshal(&results[i], leniently)
		if err != nil {
			writeProblem(w, unwritable(err))
			return
		}
		b = append(b, text...)
	}
	b = append(b, "]}\n"...)
	w.Header()["Content-Type"] = jsonHeader
	w.Header().Set("Content-Length", strconv.Itoa(len(b)))
	w.Write(b) // a client that has gone will ask again
}
