package route_test

import (
	"context"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

func TestNoDeletionIsLoggedThatSelectsOtherwiseThanPrometheus(t *testing.T) {
	const odd, ordinary = "a-.*|(A[Aa]|[Aa]|a).*|(AA|Api|b)-[^-]+", "(?i)(api|Web)-[^-]+"
	for _, at := range []level.Level{level.Grown, level.Repaired} {
		for _, expr := range []string{odd, ordinary} {
			bubble.Test(t, func(t *testing.T) {
				c := &slowDisks{Cluster: routetest.New(3)}
				c.Map().Reached = at
				want, logged := labels.MustNewMatcher(labels.MatchNotRegexp, "job", expr), 0
				c.Apply = func(_ cluster.ShardID, entry []byte) batch.Result {
					var b batch.Batch
					if b.Decode(entry) == nil && b.Deletion != nil {
						logged++
						require.Equal(t, at == level.Repaired, b.Deletion.AsPrometheus)
						for _, job := range []string{"a", "aa", "api", "b-1", "WEB-1", "c"} {
							require.Equal(t, want.Matches(job), b.Deletion.Selectors[0][0].Matches(job), job)
						}
					}
					return batch.Result{}
				}
				w := route.New(route.Config{Source: c, Pool: c})
				defer w.Close()
				err := w.Delete(context.Background(), batch.Deletion{Selectors: [][]*labels.Matcher{{want}}})
				if at < level.Repaired && expr == odd {
					require.ErrorContains(t, err, "finalize")
					require.Zero(t, logged)
					return
				}
				require.NoError(t, err)
				require.Positive(t, logged)
			})
		}
	}
}
