package web

import (
	"bytes"
	"cmp"
	_ "embed"
	"html/template"
	"maps"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/go-json-experiment/json"
)

//go:embed docs.html
var docsTemplate string

// serveDocs publishes the OpenAPI document, and a page made from it that needs
// no script and nothing from the internet. Every operation must be in by now.
func serveDocs(mux *listingMux, document *huma.OpenAPI) error {
	spec, err := json.Marshal(document)
	if err != nil {
		return err
	}
	layout, err := template.New("").Funcs(template.FuncMap{
		"base": path.Base, "lower": strings.ToLower, "has": slices.Contains[[]string],
	}).Parse(docsTemplate)
	if err != nil {
		return err
	}
	var page bytes.Buffer
	if err := layout.Execute(&page, map[string]any{"API": document, "Operations": operationsOf(document), "Problems": kinds}); err != nil {
		return err
	}
	mux.HandleFunc("GET /openapi.json", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.Write(spec)
	})
	mux.HandleFunc("GET /docs", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'")
		w.Write(page.Bytes())
	})
	return nil
}

// operationsOf lists operations in the order of the document's tags.
func operationsOf(document *huma.OpenAPI) (operations []*huma.Operation) {
	for _, name := range slices.Sorted(maps.Keys(document.Paths)) {
		item := document.Paths[name]
		operations = append(operations, item.Post, item.Get, item.Put, item.Delete)
	}
	operations = slices.DeleteFunc(operations, func(op *huma.Operation) bool { return op == nil })
	rank := func(op *huma.Operation) int {
		return slices.IndexFunc(document.Tags, func(tag *huma.Tag) bool { return tag.Name == op.Tags[0] })
	}
	slices.SortStableFunc(operations, func(a, b *huma.Operation) int { return cmp.Compare(rank(a), rank(b)) })
	return operations
}
