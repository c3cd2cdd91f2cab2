package operate

import (
	"net/http"
	"net/url"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// The requests stay open, as behind a load balancer that passes no hang-up on.
func TestRequestsThatWaitedInAPausedGatewayUndoNothing(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Start(t, rig.Options{Gateways: 2}), rig.Now(minute)
	paused, other := c.At(c.Gateways[1].HTTP), c.At(c.Gateways[0].HTTP)
	series := func(name string, v float64) promql.Series {
		return rig.Series(name, end, end, second, func(int) float64 { return v })
	}
	remove := func(through rig.Client, name string) int {
		return through.Post("/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {name}}).Code
	}
	paused.Write(series("corrected", 1))

	c.Gateways[1].Signal(syscall.SIGSTOP)
	time.Sleep(time.Second) // A process runs on until it has taken the signal.
	var waiting sync.WaitGroup
	var codes [3]int
	waiting.Go(func() { codes[0] = paused.TryWrite(series("deleted", 1)).Code })
	waiting.Go(func() { codes[1] = remove(paused, "corrected") })
	waiting.Go(func() {
		codes[2] = paused.Send(http.MethodPost, "/api/v1/admin/retention", `{}`, "Content-Type", "application/json").Code
	})
	time.Sleep(2 * time.Second)
	other.Write(series("deleted", 1))
	require.Equal(t, http.StatusNoContent, remove(other, "deleted"))
	require.Equal(t, http.StatusNoContent, remove(other, "corrected"))
	other.Write(series("corrected", 2))
	c.Gateways[1].Signal(syscall.SIGCONT)
	waiting.Wait()

	require.Empty(t, other.Ask(rig.Query{Expr: "deleted", End: end}.Exactly()).Values())
	require.Equal(t, []float64{2}, other.Ask(rig.Query{Expr: "corrected", End: end}.Exactly()).Values())
	require.Equal(t, [3]int{503, 503, 503}, codes)
}

func TestADeletionThatWaitedInAPausedGatewaySparesLaterSamples(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Start(t, rig.Options{Gateways: 2}), rig.Now(minute)
	paused, other := c.At(c.Gateways[1].HTTP), c.At(c.Gateways[0].HTTP)
	c.Gateways[1].Signal(syscall.SIGSTOP)
	time.Sleep(time.Second) // A process runs on until it has taken the signal.
	reply := make(chan rig.Reply)
	go func() { reply <- paused.Post("/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {"m"}}) }()
	time.Sleep(2 * time.Second)
	other.Write(rig.Series("m", end, end, second, func(int) float64 { return 1 }))
	c.Gateways[1].Signal(syscall.SIGCONT)
	require.Contains(t, (<-reply).Body, "paused")
	require.Equal(t, []float64{1}, other.Check(rig.Query{Expr: "m", End: end}).Values())
}
