// Package console is the page that an operations room keeps on the wall.
//
// It is plain files, built into the program, which use the same /v1 API and the
// same tokens as any other client. It promises that text from an order or a
// partner is never run as code, and that no other site can act with a user's
// sign-in: the token is never in a cookie, so the browser sends it nowhere by
// itself.
package console

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"path"
	"strings"
	"sync"
	"time"
)

// Path is where Handler expects to be mounted.
const Path = "/console/"

// policy allows only our own files. Trusted types with no policy make every way
// of turning text into markup an error, so a slip in the scripts fails safe.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var static embed.FS

// contentTypes doesn't depend on the host's tables, as package mime does.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8", ".js": "text/javascript; charset=utf-8", ".css": "text/css; charset=utf-8",
	".json": "application/json", ".svg": "image/svg+xml", ".txt": "text/plain; charset=utf-8",
}

type file struct {
	content []byte
	etag    string
	gzipped bool // the large ones are kept as they are sent; every browser takes gzip
}

// files waits for the first visitor, since most processes never have one.
var files = sync.OnceValue(func() map[string]file {
	files := map[string]file{}
	_ = fs.WalkDir(static, "static", func(name string, _ fs.DirEntry, _ error) error {
		if content, err := static.ReadFile(name); err == nil { // otherwise it is a folder
			name, gzipped := strings.CutSuffix(strings.TrimPrefix(name, "static/"), ".gz")
			files[name] = file{content, fmt.Sprintf(`"%.12x"`, sha256.Sum256(content)), gzipped}
		}
		return nil
	})
	return files
})

// Handler serves the console's files. They hold no secret, and need no token.
func Handler(w http.ResponseWriter, r *http.Request) {
	name := strings.TrimPrefix(r.URL.Path, Path)
	if name == "" {
		name = "index.html"
	}
	f, ok := files()[name]
	if !ok {
		http.NotFound(w, r)
		return
	}
	header := w.Header()
	header.Set("Content-Type", contentTypes[path.Ext(name)])
	if f.gzipped {
		header.Set("Content-Encoding", "gzip")
	}
	header.Set("Content-Security-Policy", policy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-cache")
	header.Set("ETag", f.etag)
	http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(f.content))
}
