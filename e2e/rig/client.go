package rig

import (
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/plan/planner"
)

// Client talks to one HTTP port. Its copies share the record of acknowledged samples.
type Client struct {
	T          testing.TB
	URL, Token string
	Tenant     string // for X-Scope-OrgID
	HTTP       *http.Client
	Acked      *Record
}

// NewClient returns a client with an empty record.
func NewClient(t testing.TB, url string) Client {
	c := Client{T: t, URL: url, Acked: &Record{}, HTTP: &http.Client{Timeout: Timeout, Transport: &http.Transport{MaxIdleConnsPerHost: 100}}}
	t.Cleanup(c.HTTP.CloseIdleConnections)
	return c
}

// At returns a client of another HOST:PORT.
func (c Client) At(address string) Client {
	c.URL = "http://" + address
	return c
}

// Of returns a client that names a tenant.
func (c Client) Of(tenant string) Client {
	c.Tenant = tenant
	c.Acked = &Record{}
	return c
}

// Reply is an HTTP reply. If none came, Code is 0 and Body says why.
type Reply struct {
	Code   int
	Header http.Header
	Body   string
}

// Send makes one request. The header is pairs of name and value.
func (c Client) Send(method, path, body string, header ...string) Reply {
	req, err := http.NewRequest(method, c.URL+path, strings.NewReader(body))
	if err != nil {
		return Reply{Body: err.Error()}
	}
	for i := 0; i < len(header); i += 2 {
		req.Header.Set(header[i], header[i+1])
	}
	if c.Tenant != "" {
		req.Header.Set("X-Scope-OrgID", c.Tenant)
	}
	if c.Token != "" {
		req.Header.Set("Authorization", "Bearer "+c.Token)
	}
	resp, err := c.HTTP.Do(req)
	if err != nil {
		return Reply{Body: err.Error()}
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if err != nil {
		return Reply{Body: err.Error()}
	}
	return Reply{resp.StatusCode, resp.Header, string(text)}
}

// Get fetches a path.
func (c Client) Get(path string) Reply { return c.Send(http.MethodGet, path, "") }

// Post sends a form.
func (c Client) Post(path string, form url.Values) Reply {
	return c.Send(http.MethodPost, path, form.Encode(), "Content-Type", "application/x-www-form-urlencoded")
}

// Decode requires a 200, and decodes its JSON.
func Decode[V any](t testing.TB, r Reply) (v V) {
	t.Helper()
	require.Equal(t, http.StatusOK, r.Code, r.Body)
	require.NoError(t, json.Unmarshal([]byte(r.Body), &v))
	return v
}

// Plan fetches the plan.
func (c Client) Plan() planner.Report { return Decode[planner.Report](c.T, c.Get("/api/v1/plan")) }

// Summary returns a summary's line of the plan, which is zero if it has none.
func (c Client) Summary(id uint64) planner.SummaryReport {
	for _, s := range c.Plan().Summaries {
		if uint64(s.ID) == id {
			return s
		}
	}
	return planner.SummaryReport{}
}

// Status fetches the fleet.
func (c Client) Status() controlapi.ClusterStatus {
	return Decode[controlapi.ClusterStatus](c.T, c.Get("/api/v1/cluster"))
}

// Steer sends a plan command such as pin, and returns the version that carries it out.
func (c Client) Steer(op string, q Query) uint64 {
	c.T.Helper()
	return Decode[struct{ Version uint64 }](c.T, c.Post("/api/v1/admin/plan/"+op, q.Form())).Version
}

// Metric returns the sum of a counter or a gauge on /metrics.
func (c Client) Metric(name string) float64 {
	c.T.Helper()
	page, err := client.ParseMetrics([]byte(c.Get("/metrics").Body))
	require.NoError(c.T, err)
	sum, err := page.Sum(name)
	require.NoError(c.T, err)
	return sum
}
