package engine_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/engine"
)

func TestASharedRoundFindsEveryMetricOfItsSummary(t *testing.T) {
	w := newWorld(t, placement.Layout{Shards: 16, Spread: 2})
	w.now.Store(noon)
	for i := range 40 {
		w.load(noon-5*minute, fmt.Sprintf(`m%d{job="j",i="%d"} 1x20`, i%8, i))
	}
	hot := w.gateway(engine.Config{HotReads: 1})
	for _, query := range []string{`count({job="j"})`, `sum({__name__=~"m1|m2|m3"})`} {
		req := lastHour(query, noon)
		hot.warm(req)
		require.Equal(t, engine.PathSummary, hot.checkAgainst(req, w.expect(req)).Trace.Path)
	}
}
