package engine_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestKnownASumOverAJoinIsRoundedTwice(t *testing.T) {
	w := newWorld(t, small)
	w.now.Store(noon)
	for _, series := range []string{`x{pod="a",c="1"} 9007199254740992`, `x{pod="a",c="2"} 1`, `x{pod="b"} 1`, `info{pod="a",node="n"} 1`, `info{pod="b",node="n"} 1`} {
		w.load(noon, series)
	}
	g := w.gateway(engine.Config{})
	sum := func(query string) float64 {
		return g.check(engine.Request{Query: query, Start: noon, End: noon}).Value.(promql.Vector)[0].F
	}
	want := sum(`sum(x)`)
	require.EqualValues(t, 1<<53+2, want)
	var broken error
	if got := sum(`sum by (node) (x * on (pod) group_left (node) info)`); got != want {
		broken = fmt.Errorf("it is %.0f, and should be %.0f", got, want)
	}
	knownbug.Open(t, "joined-sum-rounded-twice", broken)
}
