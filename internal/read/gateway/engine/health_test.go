package engine_test

import (
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

func TestAnAnswerWarnsOnlyWhileItsShardIsInDoubt(t *testing.T) {
	var doubted []cluster.ShardID
	w, g := anHour(t, engine.Config{InDoubt: func() []cluster.ShardID { return doubted }})
	warns := func(req engine.Request) bool {
		res, err := g.Query(t.Context(), req)
		require.NoError(t, err)
		return strings.Contains(strings.Join(res.Warnings, ""), "may lack recent samples")
	}
	summarized := lastHour(`sum by (i) (g)`, noon)
	g.warm(summarized)
	for _, inDoubt := range []bool{false, true, false} { // Caches must neither hide the warning nor keep it.
		doubted = nil
		if inDoubt {
			doubted = append(doubted, w.m.ShardOf(labels.FromStrings("__name__", "g", "i", "1")))
		}
		for _, req := range []engine.Request{summarized, lastHour(`max(g)`, noon), {Query: `g[1m]`, End: noon}} {
			require.Equal(t, inDoubt, warns(req), req.Query)
		}
		require.False(t, warns(lastHour(`vector(1)`, noon)))
		require.Equal(t, inDoubt, len(g.LookupWarnings(engine.Lookup{})) > 0)
	}
}
