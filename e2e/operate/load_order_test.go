package operate

import (
	"maps"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/suite"
)

// Each replica's scrapes come by three ways that overlap: the oldest by import, the middle ones by restore, and the newest by
// remote write. A summary and the caches are in use from the first of those on.
func TestAnyOrderOfImportsRestoresAndWritesGivesEqualAnswers(t *testing.T) {
	suite.Large(t)
	eachWorld(t, func(t *testing.T, w world) {
		targets := make([]target, modelSeries)
		for i := range targets {
			targets[i] = drawTarget(w.Rand)
		}
		start := func() *rig.Cluster { return rig.Up(t, t.TempDir(), "--nodes", "1", "--shards", "4") }
		write := func(replica int, from, to int64) func(rig.Client) {
			label := `,__replica__="` + "ab"[replica:replica+1] + `"`
			series := w.series("m", label, targets, replica, func(s reading) bool { return from <= s.at && s.at < to })
			return func(c rig.Client) { require.Equal(t, http.StatusNoContent, c.TryWrite(series...).Code) }
		}
		backUp := func(from rig.Client) func(rig.Client) {
			saved := filepath.Join(t.TempDir(), "backup")
			require.Zero(t, from.Run("backup", saved).Code)
			return func(to rig.Client) { load(to, 0, "restore", saved) }
		}

		var loads []func(rig.Client)
		for replica, label := range []string{"__replica__=a", "__replica__=b"} {
			for _, block := range w.blocks(t, t.TempDir(), "m", targets, replica, 25*minute) {
				loads = append(loads, func(c rig.Client) { load(c, 0, "import", block, "--label", label) })
			}
			write(replica, 22*minute, 42*minute)(w.Client)
			loads = append(loads, backUp(w.Client), write(replica, 39*minute, 50*minute), write(replica, 50*minute, math.MaxInt64))
		}
		for replica := range 2 {
			write(replica, 0, math.MaxInt64)(w.Client)
		}

		end := w.start + modelBlocks*modelBlock
		samples := rig.Query{Expr: "m[2h]", End: end}
		streams := rig.Query{Expr: "m[2h]", End: end, EveryReplica: true}
		panel := rig.Query{Expr: "sum(count_over_time(m[2m]))", Start: w.start, End: rig.Now(minute), Step: minute}
		requireEqual := func(c rig.Client) {
			requireSameSeries(t, w.Ask(samples), c.Ask(samples))
			require.Equal(t, w.Ask(panel.Exactly()).Matrix, c.Ask(panel).Matrix)
			requireSameSeries(t, w.Ask(streams), c.Ask(streams))
		}
		require.Greater(t, len(w.Ask(streams).Values()), len(w.Ask(samples).Values())*3/2)
		for range 3 {
			c := start()
			c.Pin(panel)
			order := append(slices.Clone(loads), loads[w.IntN(len(loads))])
			w.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
			for _, load := range order {
				load(c.Client)
				require.Equal(t, c.Ask(panel.Exactly()).Matrix, c.Ask(panel).Matrix)
			}
			requireEqual(c.Client)
		}
		copied := start()
		backUp(w.Client)(copied.Client)
		requireEqual(copied.Client)
	})
}

func requireSameSeries(t *testing.T, want, got rig.Answer) {
	byLabels := func(a rig.Answer) map[string][]promql.FPoint {
		require.Equal(t, http.StatusOK, a.Code, a.Body)
		all := map[string][]promql.FPoint{}
		for _, s := range a.Matrix {
			all[s.Metric.String()] = append(all[s.Metric.String()], s.Floats...)
		}
		return all
	}
	wanted, found := byLabels(want), byLabels(got)
	require.ElementsMatch(t, slices.Collect(maps.Keys(wanted)), slices.Collect(maps.Keys(found)))
	for series, points := range wanted {
		require.Equal(t, points, found[series], series)
	}
}
