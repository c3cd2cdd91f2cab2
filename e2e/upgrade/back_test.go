package upgrade

import (
	"cmp"
	"math"
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/tenant/limit"
	"harborline.example/tidemark/internal/tenant/usage"
)

// revise writes one sample of a repair of rules.
func revise(c rig.Client, series string, at int64, v float64) {
	body, err := (&prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels:  append(prompb.FromLabels(rig.Labels(series), nil), prompb.Label{Name: batch.StreamLabel, Value: batch.RevisionStream(1)}),
		Samples: []prompb.Sample{{Timestamp: at, Value: v}},
	}}}).Marshal()
	require.NoError(c.T, err)
	var r rig.Reply
	rig.Until(c.T, "a write is answered", func() bool {
		r = c.Send(http.MethodPost, "/api/v1/write?history=true&replica_label=keep", string(snappy.Encode(nil, body)),
			"Content-Type", "application/x-protobuf", "Content-Encoding", "snappy")
		return r.Code != 0 && r.Code < 500
	})
	require.Equal(c.T, http.StatusNoContent, r.Code, r.Body)
}

// Both releases' commands restore into the earlier one's cluster. With no -previous, that is this release too.
func TestAClusterOfAnEarlierReleaseRestoresABackupWithEverySetting(t *testing.T) {
	rig.Parallel(t)
	from := rig.Start(t, rig.Options{Nodes: 1, Shards: 4, Spread: 2})
	now, folder := rig.Now(rig.Minute), filepath.Join(t.TempDir(), "backup")
	one := func(int) float64 { return 1 }
	tenants := []string{"anonymous", "shop", "bank"}
	for _, name := range tenants {
		from.Of(name).Write(rig.Series("orders", now-5*day, now, day, one))
	}
	// A repair has found that web, and not api, was the busiest for the last five minutes.
	from.Write(rig.Series(`busiest{job="api"}`, now-9*rig.Minute, now, rig.Minute, one))
	for at := now - 4*rig.Minute; at <= now; at += rig.Minute {
		revise(from.Client, `busiest{job="api"}`, at, math.Float64frombits(value.StaleNaN))
		revise(from.Client, `busiest{job="web"}`, at, 5)
	}
	for _, command := range [][]string{
		{"tenants", "set", "--default", "--series", "900", "--series-per-metric", "80", "--retention", "60h", "--promote-resource-attributes", "zone"},
		{"tenants", "set", "shop", "--samples-per-second", "7000", "--retention", "10d", "--promote-all-resource-attributes"},
		{"drop", "add", `runaway{user!=""}`, "--yes", "--tenant", "shop"},
		{"queries", "block", "count(runaway)", "--tenant", "shop"},
		{"rules", "load", rig.File(t, "team.yml", "groups:\n- name: g\n  query_offset: 0s\n  rules:\n  - alert: NoOrders\n    expr: sum(orders) < 0\n")},
		{"backup", folder},
	} {
		out := from.Run(command...)
		require.Zero(t, out.Code, out.Err)
	}

	older := cmp.Or(*previous, rig.Program())
	for program := range map[string]bool{older: true, rig.Program(): true} {
		to := rig.Start(t, rig.Options{Program: older, Nodes: 1, Shards: 4, Spread: 2})
		out, err := exec.CommandContext(t.Context(), program, "restore", folder, "--url", to.URL).CombinedOutput()
		require.NoError(t, err, "%s", out)
		require.Contains(t, string(out), "Loaded 1 namespaces of rules")

		busiest := to.Ask(rig.Query{Expr: "sum(busiest)", Start: now - 9*rig.Minute, End: now, Step: rig.Minute}).Matrix
		require.Len(t, busiest, 1)
		var sums []float64
		for _, p := range busiest[0].Floats {
			sums = append(sums, p.F)
		}
		require.Equal(t, []float64{1, 1, 1, 1, 1, 5, 5, 5, 5, 5}, sums, program)

		isGrown := to.Status().Reached >= level.Grown
		for _, name := range tenants {
			want, samples := limit.Quota{Series: 900, Retention: 60 * rig.Hour}, 3.0
			if name == "shop" {
				want, samples = limit.Quota{Series: 900, SamplesPerSecond: 7000, Retention: 10 * day}, 6
			}
			if isGrown {
				want.SeriesPerMetric = 80
			}
			list := rig.Decode[usage.List](t, to.Of(name).Get("/api/v1/tenants"))
			got := list.Tenants[0]
			require.Equal(t, want, got.Quota, name)
			require.Equal(t, isGrown, cmp.Or(got.Promoted, list.DefaultPromoted) != nil, name)
			require.Equal(t, isGrown && name == "shop", len(got.Drops) == 1 && len(got.Blocked) == 1, name)
			require.Equal(t, []float64{samples}, to.Of(name).Ask(rig.Query{Expr: "count_over_time(orders[6d])", End: now}).Values(), name)
		}
		if program == rig.Program() && isGrown {
			require.EqualValues(t, 900, rig.Decode[usage.List](t, to.Get("/api/v1/tenants")).DefaultQuota.Series)
			require.Len(t, to.Ask(rig.Query{Expr: "count_over_time(busiest[1h])", End: now, EveryReplica: true}).Values(), 2)
		}
	}
}
