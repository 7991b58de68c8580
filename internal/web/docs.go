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
	"sync"

	"github.com/danielgtaylor/huma/v2"
	"github.com/go-json-experiment/json"
)

//go:embed docs.html
var docsTemplate string

// serveDocs publishes the OpenAPI document, and a page made from it that needs
// no script and nothing from the internet. Every operation must be in by now.
// Each is made when it is first asked for, so that a replica starts sooner.
func serveDocs(mux *http.ServeMux, document *huma.OpenAPI) {
	serve := func(pattern, contentType string, render func() ([]byte, error)) {
		render = sync.OnceValues(render)
		mux.HandleFunc(pattern, func(w http.ResponseWriter, _ *http.Request) {
			body, err := render()
			if err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
				return
			}
			w.Header().Set("Content-Type", contentType)
			w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'")
			w.Write(body)
		})
	}
	serve("GET /openapi.json", "application/json", func() ([]byte, error) { return json.Marshal(document) })
	serve("GET /docs", "text/html; charset=utf-8", func() ([]byte, error) { return docsPage(document) })
}

func docsPage(document *huma.OpenAPI) ([]byte, error) {
	layout, err := template.New("").Funcs(template.FuncMap{
		"base": path.Base, "lower": strings.ToLower, "has": slices.Contains[[]string],
	}).Parse(docsTemplate)
	if err != nil {
		return nil, err
	}
	var page bytes.Buffer
	err = layout.Execute(&page, map[string]any{"API": document, "Operations": operationsOf(document), "Problems": problemKinds})
	return page.Bytes(), err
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
