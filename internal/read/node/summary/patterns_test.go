package summary

import (
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	patterns "harborline.example/tidemark/internal/pattern"
)

func TestNoTickCompilesACostlyExpression(t *testing.T) {
	w := newWorld(t, 2, Config{})
	w.fleet(8, 2*hour)
	good := sumOf(false, "service")
	// No earlier run can have compiled it.
	costly := filtered(good, nil, patterns.Defer(labels.MatchNotRegexp, "pod", time.Now().Format(time.StampNano)+"(?i)"+strings.Repeat("[B-\U0001e942]", 30)))
	huge := filtered(good, nil, patterns.Defer(labels.MatchNotRegexp, "pod", "(?:"+strings.Repeat(".", 600)+"){1000}"))
	goodID, costlyID, hugeID := w.add(good, anHour()), w.addUncompiled(costly, anHour()), w.addUncompiled(huge, anHour())
	w.tick(t.Context())
	require.NotNil(t, w.state.Load().summaries[goodID])
	require.True(t, w.state.Load().refused[costlyID].isCompiling)

	require.Eventually(t, func() bool {
		w.tick(t.Context())
		return !w.state.Load().refused[costlyID].isCompiling && !w.state.Load().refused[hugeID].isCompiling
	}, time.Minute, 10*time.Millisecond)
	w.settle()
	w.served(costlyID, costly, w.last(hour, step))
	require.Nil(t, w.state.Load().summaries[hugeID])
	require.False(t, patterns.IsCompiled(huge.Matchers))
}
