// Package web embeds the status page. The page is plain modules that a browser runs as they are; their types are JSDoc,
// which .ci/run checks with TypeScript. It loads nothing from elsewhere, and puts text on the page only as text nodes.
package web

import (
	"embed"
	"html/template"
	"io/fs"
	"net/http"
	"strings"

	"harborline.example/tidemark/internal/tenant"
)

//go:embed page
var files embed.FS

// Handler serves the page at / and its parts under /assets/. defaultTenant returns that tenant's name, or "" while it is not known.
func Handler(defaultTenant func() string) http.Handler {
	page, _ := fs.Sub(files, "page") // it fails only for a malformed path
	server := http.FileServerFS(page)
	index := template.Must(template.ParseFS(page, "index.html"))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'; base-uri 'none'")
		w.Header().Set("Cache-Control", "no-cache")
		if r.URL.Path != "/" {
			server.ServeHTTP(w, r)
			return
		}
		_ = index.Execute(w, ownTenants(r, defaultTenant())) // It fails only if the browser has gone.
	})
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
