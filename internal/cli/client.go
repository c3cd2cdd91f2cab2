package cli

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/redirect"
	"harborline.example/tidemark/internal/write/route"
)

// remote is the flags of every command that talks to a gateway.
type remote struct {
	URL    string               `default:"http://127.0.0.1:9290" help:"A gateway."`
	Token  string               `help:"The read token; or the admin token, to back up or to change something."`
	TLSCA  kong.FileContentFlag `name:"tls-ca" placeholder:"FILE" help:"Trust the PEM certificates in this file, and not the system's."`
	Tenant string               `placeholder:"NAME" help:"The tenant, or a|b to read several. By default lists and backups have all that the token opens, and the rest is for the token's tenant or the default one."`
	JSON   bool                 `help:"Print JSON instead of text."`

	onHeader func(http.Header) // if set, fetch shows it the reply's
	timeout  time.Duration     // requestTimeout by default
}

const requestTimeout = 3 * time.Minute

// base returns the gateway's URL, ready for a path.
func (r remote) base() string {
	if !strings.Contains(r.URL, "://") {
		r.URL = "http://" + r.URL
	}
	return strings.TrimSuffix(r.URL, "/")
}

func (r remote) client() (*http.Client, error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: 256, DialContext: (&net.Dialer{Timeout: 30 * time.Second}).DialContext}
	if r.TLSCA != nil {
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(r.TLSCA) {
			return nil, fault.Invalid("--tls-ca holds no PEM certificate")
		}
	}
	return &http.Client{Timeout: cmp.Or(r.timeout, requestTimeout), Transport: tenantTransport{transport, r.Tenant}, CheckRedirect: redirect.Repeat}, nil
}

// tenantTransport names a tenant in every request that names none, unless its own is empty.
type tenantTransport struct {
	*http.Transport
	name string
}

func (t tenantTransport) RoundTrip(req *http.Request) (*http.Response, error) {
	if t.name != "" && req.Header.Get(api.TenantHeader) == "" {
		req = req.Clone(req.Context())
		req.Header.Set(api.TenantHeader, t.name)
	}
	return t.Transport.RoundTrip(req)
}

// do sends a form and returns a 2xx reply for the caller to close. Any other becomes an error of a fitting kind.
func (r remote) do(c console, method, path string, form url.Values) (*http.Response, error) {
	const formType = "application/x-www-form-urlencoded"
	if method == http.MethodGet { // These are the lists.
		return r.send(c, method, path+"?"+api.AllTenants+"&"+form.Encode(), formType, "")
	}
	return r.send(c, method, path, formType, form.Encode())
}

// send is do for any body.
//
// A gateway that has stood still for a second, as on a busy machine, refuses commands because their senders may have given up.
// So send repeats such a command, but only while it is too young for that.
func (r remote) send(c console, method, path, contentType, body string) (*http.Response, error) {
	const youngFor = 10 * time.Second
	began := time.Now()
	for {
		resp, err := r.sendOnce(c, method, path, contentType, body)
		wasPaused := err != nil && strings.Contains(err.Error(), route.ErrPaused.Error())
		if !wasPaused || !pulse.Sleep(c, time.Second) || time.Since(began) > youngFor {
			return resp, err
		}
	}
}

func (r remote) sendOnce(c console, method, path, contentType, body string) (*http.Response, error) {
	req, err := http.NewRequestWithContext(c, method, r.base()+path, strings.NewReader(body))
	if err != nil {
		return nil, fault.Invalid("--url: %w", err)
	}
	req.Header.Set("Content-Type", contentType)
	if r.Token != "" {
		req.Header.Set("Authorization", "Bearer "+r.Token)
	}
	client, err := r.client()
	if err != nil {
		return nil, err
	}
	defer client.CloseIdleConnections()
	resp, err := client.Do(req)
	if errors.As(err, new(x509.UnknownAuthorityError)) {
		return nil, fault.Invalid("%w; to trust that authority, give its certificate as --tls-ca", err)
	} else if err != nil {
		return nil, fault.Refused("cannot reach a gateway (is --url right?): %w", err)
	}
	if r.onHeader != nil {
		r.onHeader(resp.Header)
	}
	if resp.StatusCode/100 == 2 {
		return resp, nil
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 64<<10))
	var failure struct{ Error, ErrorType string }
	_ = json.Unmarshal(text, &failure) // a proxy's reply is not JSON, and is shown as it is
	kind := fault.KindOther
	switch resp.StatusCode {
	case http.StatusNotFound:
		if failure.ErrorType == "not_found" {
			return nil, fault.Invalid("%s", failure.Error)
		}
		return nil, fault.Invalid("%s was not found (is --url a Tidemark gateway, without /api/v1?)", req.URL.Path)
	case http.StatusUnauthorized:
		if r.Token != "" {
			return nil, fault.Invalid("the gateway does not know this token")
		}
		return nil, fault.Invalid("the gateway needs a token; give it as --token or TIDEMARK_TOKEN")
	case http.StatusBadRequest, http.StatusForbidden:
		kind = fault.KindInvalid
	case http.StatusServiceUnavailable, http.StatusBadGateway, http.StatusGatewayTimeout, http.StatusTooManyRequests: // the last three are a proxy's
		kind = fault.KindRefused
	}
	return nil, fault.New(kind, "%s", cmp.Or(failure.Error, fmt.Sprintf("%s: %.200s", resp.Status, strings.TrimSpace(string(text)))))
}

// fetch decodes a reply into v, and also returns it as it came.
func (r remote) fetch(c console, method, path string, form url.Values, v any) ([]byte, error) {
	resp, err := r.do(c, method, path, form)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err == nil {
		err = json.Unmarshal(body, v)
	}
	if err != nil {
		return nil, fmt.Errorf("the reply of %s: %w", r.URL, err)
	}
	return body, nil
}

// show fetches into v, then prints the JSON or calls table.
func (r remote) show(c console, method, path string, form url.Values, v any, table func(*sheet)) error {
	body, err := r.fetch(c, method, path, form, v)
	if err != nil {
		return err
	}
	if r.JSON {
		_, err = fmt.Fprintf(c.out, "%s\n", strings.TrimSpace(string(body)))
		return err
	}
	s := newSheet(c.out)
	table(s)
	return s.Flush()
}
