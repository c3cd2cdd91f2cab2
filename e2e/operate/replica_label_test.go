package operate

import (
	"encoding/json"
	"net/http"
	"net/url"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// upOf returns a replica's scrapes of one target, every 15 s.
func upOf(labels string, from, to int64) promql.Series {
	return rig.Series(`up{instance="web"`+labels+`}`, from, to, 15*second, func(int) float64 { return 1 })
}

// The second gateway lacks the flag. A load balancer sends each replica's requests to both.
func TestAllGatewaysFollowOnesReplicaLabel(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 1, Gateways: 2, Shards: 4})
	now := rig.Now(minute)
	gateways := []rig.Client{c.At(c.Gateways[0].HTTP), c.At(c.Gateways[1].HTTP)}
	gateways[1].Write(upOf(`,replica="a"`, now-3*hour, now-3*hour))

	c.Gateways[0].Args = append(c.Gateways[0].Args, "--replica-label", "replica")
	c.Restart(c.Gateways[0])
	sparing := url.Values{"match[]": {`absent{replica!="a"}`}}
	rig.Until(t, "the second gateway refuses to spare a replica", func() bool {
		return gateways[1].Post("/api/v1/admin/tsdb/delete_series", sparing).Code == http.StatusBadRequest
	})

	for i, from := range []int64{now - 20*minute, now - 10*minute} {
		gateways[i].Write(upOf(`,replica="a"`, from, from+10*minute-1))
		gateways[1-i].Write(upOf(`,replica="b"`, from+4*second, from+10*minute))
	}
	require.Equal(t, []float64{80}, c.Ask(rig.Query{Expr: "count_over_time(up[1h])", End: now}).Values())
	require.Equal(t, []float64{1}, c.Ask(rig.Query{Expr: `count_over_time(up{replica="a"}[4h])`, End: now}).Values(), "what was stored keeps its label")
}

func TestAnImportFollowsTheReplicaLabels(t *testing.T) {
	rig.Parallel(t)
	c := rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4", "--replica-label", "rule_replica", "--replica-label", "replica")
	now := rig.Now(minute)
	c.Write(upOf(`,cluster="eu",replica="b"`, now-30*minute+4*second, now-minute))

	bucket := t.TempDir()
	thanosBlock(t, bucket, `{"labels":{"replica":"a"}}`, upOf("", now-hour, now-10*minute))
	require.Contains(t, c.Run("import", bucket).Err, "--label cluster=eu")
	loaded, _ := load(c.Client, 0, "import", bucket, "--label", "cluster=eu")
	require.Empty(t, loaded.Streams)

	require.Equal(t, []float64{236}, c.Ask(rig.Query{Expr: "count_over_time(up[2h])", End: now}).Values())
	streams := c.Get("/api/v1/label/__replica__/values?dedup=false")
	require.JSONEq(t, `["a","b"]`, string(rig.Decode[struct{ Data json.RawMessage }](t, streams).Data))
}

func TestALabelThatTellsSeriesApartCannotNameAReplica(t *testing.T) {
	for name, why := range map[string]string{"instance": "tells series apart", "replica=a": "is not a label's name"} {
		out := rig.Run(t, "gateway", "--controllers", "127.0.0.1:1", "--replica-label", name)
		require.NotZero(t, out.Code)
		require.Contains(t, out.Err, why)
	}
}
