package redirect

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// proxy redirects some URLs, and describes any other request in its reply.
type proxy struct {
	status int
	moved  map[string]string
}

func (p proxy) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if to, ok := p.moved[r.URL.Scheme+"://"+r.URL.Host+r.URL.Path]; ok {
		http.Redirect(w, r, to, p.status)
		return w.Result(), nil
	}
	var body []byte
	if r.Body != nil {
		body, _ = io.ReadAll(r.Body)
	}
	_, password, _ := r.BasicAuth()
	_, err := fmt.Fprintf(w, "%s %s %s %s", r.Method, r.Header.Get("Content-Type"), body, password)
	return w.Result(), err
}

func (p proxy) send(t *testing.T, method string) (string, error) {
	req, err := http.NewRequestWithContext(t.Context(), method, "http://user:secret@a.invalid/alerts", strings.NewReader("body"))
	require.NoError(t, err)
	req.Header.Set("Content-Type", "text")
	resp, err := (&http.Client{Transport: p, CheckRedirect: Repeat}).Do(req)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	return string(text), err
}

func TestARedirectedRequestStaysWhatItWas(t *testing.T) {
	twice := map[string]string{"http://a.invalid/alerts": "https://a.invalid/alerts", "https://a.invalid/alerts": "/prefix/alerts"}
	for _, status := range []int{301, 302, 307, 308} {
		for _, method := range []string{"POST", "PUT", "DELETE"} {
			got, err := proxy{status, twice}.send(t, method)
			require.NoError(t, err)
			require.Equal(t, method+" text body secret", got)
		}
	}
}

func TestAPasswordGoesToNoOtherHost(t *testing.T) {
	got, err := proxy{301, map[string]string{"http://a.invalid/alerts": "http://b.invalid/alerts"}}.send(t, "POST")
	require.NoError(t, err)
	require.Equal(t, "POST text body ", got)
}

func TestALoginPageOrALoopIsAFailure(t *testing.T) {
	for to, why := range map[string]string{"/login": "another page", "/alerts": "10 redirects"} {
		_, err := proxy{302, map[string]string{"http://a.invalid/alerts": to}}.send(t, "POST")
		require.ErrorContains(t, err, why)
	}
}
