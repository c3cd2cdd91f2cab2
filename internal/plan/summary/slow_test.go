package summary

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/sched"
)

func TestASlowMatcherHoldsUpNoOtherWarmUp(t *testing.T) {
	w := newWorld(t, 2, Config{Cores: sched.New(1)})
	w.fleet(8, 10*minute)
	good := sumOf(false, "service")
	for i := range 4000 { // Matching them all takes minutes.
		w.write(named(good.Metric(), "pod", fmt.Sprint(strings.Repeat("abcde", 200), i)), w.now(), 1)
	}
	w.add(filtered(good, nil, labels.MustNewMatcher(labels.MatchRegexp, "pod", "([a-z]*x?){1000}[xy]+")), anHour())
	id := w.add(good, anHour())
	t.Cleanup(w.running.Wait)
	w.startWarmers(t.Context())
	w.tick(t.Context())
	require.Eventually(t, func() bool { return w.read(id, good, w.last(hour, step)).whole() }, 40*time.Second, 10*time.Millisecond)
}

func TestASummaryWithASlowMatcherWarms(t *testing.T) {
	w := newWorld(t, 2, Config{})
	w.fleet(8, 2*hour)
	l := filtered(sumOf(false, "service"), nil, labels.MustNewMatcher(labels.MatchNotRegexp, "pod", "([a-z]*x?){1000}[xy]+"))
	require.True(t, l.Slow())
	id := w.add(l, anHour())
	w.settle()
	w.served(id, l, w.last(hour, step))
}
