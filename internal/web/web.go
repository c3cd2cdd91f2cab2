// Package web embeds the status page. The page is plain modules that a browser runs as they are; their types are JSDoc,
// which .ci/run checks with TypeScript. Only the libraries in page/assets/lib are built, by bundle.js, and they are committed.
// The page loads nothing from elsewhere, and puts text on the page only as text nodes.
package web

import (
	"bytes"
	"crypto/rand"
	"embed"
	"fmt"
	"html/template"
	"net/http"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/gzhttp"

	"harborline.example/tidemark/internal/tenant"
)

//go:embed page
var files embed.FS

// policy takes a nonce for the one style element, which the editor makes.
const policy = "default-src 'self'; style-src 'self' 'nonce-%s'; img-src 'self' data:; frame-ancestors 'none'; base-uri 'none'"

// indexFields fill index.html.
type indexFields struct {
	Nonce         string
	OwnTenants    string
	DefaultTenant string
}

// Handler serves the page at / and its parts under /assets/. defaultTenant returns that tenant's name, or "" while it is not known.
func Handler(defaultTenant func() string) http.Handler {
	index := template.Must(template.ParseFS(files, "page/index.html"))
	return gzhttp.GzipHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-cache")
		if r.URL.Path != "/" {
			serveAsset(w, r)
			return
		}
		fields := indexFields{Nonce: rand.Text(), DefaultTenant: defaultTenant()}
		fields.OwnTenants = ownTenants(r, fields.DefaultTenant)
		w.Header().Set("Content-Security-Policy", fmt.Sprintf(policy, fields.Nonce))
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		_ = index.Execute(w, fields) // It fails only if the browser has gone.
	}))
}

func serveAsset(w http.ResponseWriter, r *http.Request) {
	name := "page" + r.URL.Path
	content, err := files.ReadFile(name)
	if err != nil {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("ETag", fmt.Sprintf(`W/"%x"`, xxhash.Sum64(content)))
	http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
}

// ownTenants names whom a request is for if the page names nobody, such as "billing|shop" for a token that is bound to both.
// The page puts that into its links, so that a reader with another token does not get another tenant's answer.
func ownTenants(r *http.Request, defaultName string) string {
	scope, _ := tenant.Of(r.Context())
	var names []string
	for _, id := range scope.IDs() {
		names = append(names, id.Name(defaultName))
	}
	return strings.Join(names, "|")
}
