package operate

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func TestADeletionThatHasWaitedInAProxySparesLaterSamples(t *testing.T) {
	rig.Parallel(t)
	const path = "/api/v1/admin/tsdb/delete_series"
	c := rig.Start(t, rig.Options{Nodes: 1})
	gateway, err := url.Parse(c.URL)
	require.NoError(t, err)
	var last atomic.Pointer[[]byte]
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(gateway)
		if r.In.URL.Path == path {
			body, _ := io.ReadAll(r.In.Body)
			last.Store(&body)
			r.Out.Body = io.NopCloser(bytes.NewReader(body))
		}
	}})
	defer proxy.Close()
	rig.Until(t, "it is deleted", func() bool { return rig.NewClient(t, proxy.URL).Run("delete", "temperature", "--yes").Code == 0 })

	time.Sleep(3100 * time.Millisecond) // as long as a deletion may be on its way
	now := rig.Now(1)
	c.Write(rig.Series("temperature", now, now, 1, func(int) float64 { return 20 }))
	form, err := url.ParseQuery(string(*last.Load()))
	require.NoError(t, err)
	require.NotEqual(t, http.StatusNoContent, c.Post(path, form).Code)
	require.Equal(t, []float64{20}, c.Ask(rig.Query{Expr: "temperature", End: now}).Values())
}
