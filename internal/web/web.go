// Package web embeds the status page. The page is plain modules that a browser runs as they are; their types are JSDoc,
// which .ci/run checks with TypeScript. It loads nothing from elsewhere, and puts text on the page only as text nodes.
package web

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed page
var files embed.FS

// Handler serves the page at / and its parts under /assets/.
func Handler() http.Handler {
	page, _ := fs.Sub(files, "page") // it fails only for a malformed path
	server := http.FileServerFS(page)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'; base-uri 'none'")
		w.Header().Set("Cache-Control", "no-cache")
		server.ServeHTTP(w, r)
	})
}
