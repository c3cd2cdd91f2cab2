package api

import (
	"net"
	"net/http"
	"net/url"
	"strings"
)

// OnlyLocalNames guards a server that has no tokens and relies on listening on loopback. A page of another site can point its own
// name at this machine, and then passes for same-origin. Only Host gives such a request away.
func OnlyLocalNames(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hasForeignHost(r) {
			sendFailure(w, *forbidden("without tokens, address Tidemark by IP address or as localhost. To serve other names, set tokens or --no-auth"))
			return
		}
		next.ServeHTTP(w, r)
	})
}

// hasForeignHost reports whether a request was sent to a name that anybody's DNS server may decide.
func hasForeignHost(r *http.Request) bool {
	host := strings.ToLower(strings.TrimSuffix((&url.URL{Host: r.Host}).Hostname(), "."))
	isLocalhost := host == "localhost" || strings.HasSuffix(host, ".localhost")
	return host != "" && !isLocalhost && net.ParseIP(host) == nil
}
