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

func TestNewSeriesUnderASlowMatcherHoldUpNoOtherSummary(t *testing.T) {
	w := newWorld(t, 2, Config{})
	w.fleet(8, 10*minute)
	good := sumOf(false, "service")
	slow := filtered(good, nil, labels.MustNewMatcher(labels.MatchNotRegexp, "pod", "([a-z]*x?){1000}[xy]+"))
	goodID, slowID := w.add(good, anHour()), w.add(slow, anHour())
	w.settle()
	w.served(slowID, slow, w.last(hour, step))
	for i := range 20_000 { // Matching them all takes many minutes.
		w.write(named(good.Metric(), "pod", fmt.Sprint(strings.Repeat("abcde", 200), i)), w.now(), 1)
	}
	done := make(chan bool, 1)
	go func() { done <- w.read(goodID, good, w.last(minute, step)).whole() }()
	select {
	case whole := <-done:
		require.True(t, whole)
	case <-time.After(time.Minute):
		t.Fatal("a read of another summary waits for the slow matcher")
	}
	require.False(t, w.read(slowID, slow, w.last(minute, step)).whole(), "it has not seen all its series")
}

func TestOneLongMatchHoldsUpNoOtherSummary(t *testing.T) {
	w := newWorld(t, 2, Config{})
	w.fleet(8, 10*minute)
	good := sumOf(false, "service")
	slow := filtered(good, nil, labels.MustNewMatcher(labels.MatchNotRegexp, "pod", "(?:"+strings.Repeat("[a-z]*x?", 20)+"){1000}[xy]+"))
	goodID, slowID := w.add(good, anHour()), w.add(slow, anHour())
	w.settle()
	for i := range 8 { // One match takes many seconds.
		w.write(named(good.Metric(), "pod", fmt.Sprint(strings.Repeat("abcde", 3000), i)), w.now(), 1)
		w.slowTime.paidAt = time.Time{}
		require.True(t, w.read(goodID, good, w.last(minute, step)).whole())
	}
	require.False(t, w.read(slowID, slow, w.last(minute, step)).whole(), "it has finished every match")
}

func TestASummaryThatMissedNewsStartsAgain(t *testing.T) {
	w := newWorld(t, 2, Config{})
	w.fleet(8, 10*minute)
	l := filtered(sumOf(false, "service"), nil, labels.MustNewMatcher(labels.MatchRegexp, "pod", "new([a-z]*x?){1000}"))
	id := w.add(l, anHour())
	w.settle()
	for _, pod := range []string{"newa", "newb"} { // It has no part at first.
		w.slowTime.paidAt = time.Now().Add(time.Hour)
		for _, ago := range []int64{30_000, 15_000, 0} {
			w.write(named(l.Metric(), "pod", pod), w.now()-ago, float64(60_000-ago))
		}
		require.False(t, w.read(id, l, w.last(hour, step)).whole())
		w.slowTime.paidAt = time.Time{}
		w.clock.Add(2 * pollEvery)
		w.settle()
		w.served(id, l, w.last(hour, step))
	}
}
