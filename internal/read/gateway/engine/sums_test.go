package engine_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
)

func TestASumOfHistogramsAboveTheLeavesIsThatOfALeaf(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	for pod, h := range []string{
		`{{schema:3 count:7 sum:9 z_bucket:1 z_bucket_w:0.001 offset:1 buckets:[2 4]}}`,
		`{{schema:0 count:24 sum:9 z_bucket:8 z_bucket_w:1.0905077326652577 offset:2 buckets:[16]}}`,
		`{{schema:1 count:96 sum:9 z_bucket:32 z_bucket_w:0.9 offset:0 buckets:[64]}}`,
	} {
		w.load(noon-5*minute, fmt.Sprintf(`h{pod="%d"} %sx20`, pod, h))
		w.load(noon-5*minute, fmt.Sprintf(`one{pod="%d"} 1x20`, pod))
	}
	g := w.gateway(engine.Config{NoCache: true})
	ask := func(query string) oracle.Answer {
		res, err := g.Query(t.Context(), engine.Request{Query: query, Start: noon - minute, End: noon, Step: 15 * second})
		require.NoError(t, err)
		return oracle.Answer{Matrix: res.Value.(promql.Matrix)}
	}
	for _, op := range []string{"sum", "avg"} {
		want := ask(op + `(h)`)
		for range 30 {
			require.NoError(t, oracle.Diff(ask(op+`(h * on (pod) one)`), want, oracle.Tolerance{Relative: 1e-12}))
		}
	}
}
