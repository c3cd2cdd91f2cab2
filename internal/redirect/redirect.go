// Package redirect follows HTTP redirects without changing what a request does.
//
// After a 301 or 302, Go's client turns any request into a GET with no body. The 200 of that GET would pass for the success of
// an edit, or for the delivery of an alert.
package redirect

import (
	"fmt"
	"net/http"
	"path"
)

const maxRedirects = 10

// Repeat is an http.Client's CheckRedirect. It repeats the method and the body at the new address. It fails if a request that
// changes something is sent to another kind of page, such as a login form, whose answer would mean nothing.
func Repeat(req *http.Request, via []*http.Request) error {
	first := via[0]
	if len(via) >= maxRedirects {
		return fmt.Errorf("stopped after %d redirects", maxRedirects)
	}
	losesTLS := first.URL.Scheme == "https" && req.URL.Scheme != "https"
	if req.URL.User == nil && req.URL.Hostname() == first.URL.Hostname() && !losesTLS {
		req.URL.User = first.URL.User
	}
	if first.Method == http.MethodGet || first.Method == http.MethodHead {
		return nil
	}
	if req.Response.StatusCode == http.StatusSeeOther || path.Base(req.URL.Path) != path.Base(first.URL.Path) {
		return fmt.Errorf("it was redirected to another page, %s", req.URL.Redacted())
	}
	req.Method = first.Method
	if first.Body == nil || req.Body != nil {
		return nil
	}
	if first.GetBody == nil {
		return fmt.Errorf("it was redirected to %s, and cannot be sent twice", req.URL.Redacted())
	}
	for _, name := range []string{"Content-Type", "Content-Encoding"} {
		req.Header[name] = first.Header[name]
	}
	req.ContentLength = first.ContentLength
	req.GetBody = first.GetBody
	var err error
	req.Body, err = first.GetBody()
	return err
}
