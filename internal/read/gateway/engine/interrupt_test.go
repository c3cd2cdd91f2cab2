package engine_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
)

// Each of these would take many minutes.
func TestOneLongSeriesStopsWithItsQuery(t *testing.T) {
	_, g := anHour(t, engine.Config{})
	for _, query := range []string{
		`quantile_over_time(0.5, vector(time() % 977)[200000s:1s])`,
		`1 + max_over_time(quantile_over_time(0.9, vector(time() % 977)[200000s:1s])[10s:1s])`,
	} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		stopped := make(chan error, 1)
		go func() {
			_, err := g.Query(ctx, engine.Request{Query: query, Start: noon - 11_000*second, End: noon, Step: second})
			stopped <- err
		}()
		select {
		case err := <-stopped:
			require.ErrorIs(t, err, context.DeadlineExceeded, query)
		case <-time.After(20 * time.Second):
			t.Fatal(query, "has not stopped")
		}
	}
}
