package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestKnownASumOverAJoinIsRoundedTwice(t *testing.T) {
	w, r := newWorld(t, small), rand.New(rand.NewPCG(1, 2))
	w.now.Store(noon)
	for pod := range 10 {
		w.load(noon-20*minute, fmt.Sprintf(`info{pod="%d",node="n"} 1x80`, pod))
		for code := range 4 {
			var points []promql.FPoint
			for at, v := noon-20*minute, 0.0; at <= noon; at, v = at+15*second, v+r.Float64() {
				points = append(points, promql.FPoint{T: at, F: v})
			}
			w.write(labels.FromStrings("__name__", "c_total", "pod", fmt.Sprint(pod), "code", fmt.Sprint(code)), points...)
		}
	}
	g := w.gateway(engine.Config{})
	req := engine.Request{Query: `sum by (node) (rate(c_total[1m]) * on (pod) group_left (node) info)`, Start: noon - 15*minute, End: noon, Step: 15 * second}
	g.warm(req)
	sums := func(exact bool) []promql.FPoint {
		req.Exact = exact
		return g.check(req).Value.(promql.Matrix)[0].Floats
	}
	var broken error
	if summary := sums(false); !slices.Equal(summary, sums(true)) {
		broken = fmt.Errorf("the paths differ in the last digit of some of %d sums", len(summary))
	}
	knownbug.Limit(t, "joined-sum-rounded-twice", broken)
}
