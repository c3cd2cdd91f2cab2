// Package web embeds the status page. The page is plain modules that a browser runs as they are; their types are JSDoc,
// which .ci/run checks with TypeScript. Only the libraries in page/assets/lib are built, by bundle.js.
// The page loads nothing from elsewhere, and puts text on the page only as text nodes.
package web

import (
	"bytes"
	"crypto/rand"
	"embed"
	"fmt"
	"net/http"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/gzhttp"
)

//go:embed page
var files embed.FS

// policy takes a nonce for the one style element, which the editor makes.
const policy = "default-src 'self'; style-src 'self' 'nonce-%s'; img-src 'self' data:; frame-ancestors 'none'; base-uri 'none'"

// Handler serves the page at / and its parts under /assets/.
func Handler() http.Handler { return gzhttp.GzipHandler(http.HandlerFunc(serve)) }

func serve(w http.ResponseWriter, r *http.Request) {
	name := "page" + r.URL.Path
	isIndex := r.URL.Path == "/"
	if isIndex {
		name += "index.html"
	}
	content, err := files.ReadFile(name)
	if err != nil {
		http.NotFound(w, r)
		return
	}
	if isIndex {
		nonce := rand.Text()
		content = bytes.Replace(content, []byte("{{nonce}}"), []byte(nonce), 1)
		w.Header().Set("Content-Security-Policy", fmt.Sprintf(policy, nonce))
	} else {
		w.Header().Set("ETag", fmt.Sprintf(`W/"%x"`, xxhash.Sum64(content)))
	}
	w.Header().Set("Cache-Control", "no-cache")
	http.ServeContent(w, r, name, time.Time{}, bytes.NewReader(content))
}
