package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// A gateway that has just started waits for the default tenant's name, and then for the quotas.
func TestTheWaitsBeforeAWriteBeginsCountAgainstItsTimeout(t *testing.T) {
	for _, path := range []string{"/api/v1/write", otlpPath} {
		for _, forQuotas := range []time.Duration{8 * time.Second, 20 * time.Second} {
			bubble.Test(t, func(t *testing.T) {
				nodes := routetest.New(3)
				writer := route.New(route.Config{Source: mapless{nodes}, Pool: nodes})
				defer writer.Close()
				s, _ := newServer(Config{
					Writer: writer,
					DefaultTenant: func(context.Context) (string, error) {
						time.Sleep(2 * time.Second)
						return "ops", nil
					},
					MayWrite: func(ctx context.Context) error {
						pulse.Sleep(ctx, forQuotas)
						return ctx.Err()
					},
				})
				r, w := httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, strings.NewReader("\x02\x04\x0a\x00")), httptest.NewRecorder()
				r.Header.Set("Content-Type", "application/x-protobuf")
				r.Header.Set(TenantHeader, "shop")
				began := time.Now()
				s.ServeHTTP(w, r)
				require.Equal(t, http.StatusServiceUnavailable, w.Code, w.Body.String())
				require.Equal(t, 15*time.Second, time.Since(began)) // on the simulated clock
			})
		}
	}
}

// mapless is a cluster whose map never comes.
type mapless struct{ *routetest.Cluster }

func (mapless) Map() *cluster.Map { return nil }
