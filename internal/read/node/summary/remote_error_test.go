package summary

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/store/objects"
)

func TestAnErrorFromTheBucketLeavesASummaryItsRecentSteps(t *testing.T) {
	w, bucket := remoteWorld(t)
	requests := bucket.Requests()
	bucket.OnOpen(func(context.Context) error { return errors.New("it is down") })
	l := overTime("sum_over_time(_[2h])", 2*hour, leaf.Sum)
	id := w.add(l, days(3))
	coversLocalSteps := func() bool { return w.read(id, l, w.last(10*hour, 10*minute)).whole() }

	w.tick(t.Context())
	hadCovered := false
	for bucket.Requests() == requests { // It warms from the newest step back.
		hadCovered = coversLocalSteps()
		require.True(t, w.warmOnce(t.Context()))
	}
	require.True(t, hadCovered)
	require.False(t, w.warmOnce(t.Context()), "it does not try again at once")
	w.pass(2*minute, step, func() { w.served(id, l, w.last(10*hour, 10*minute)) })
	require.False(t, w.read(id, l, w.last(70*hour, 10*minute)).whole())

	bucket.OnOpen(func(context.Context) error { return nil })
	w.pass(minute, step, nil)
	w.served(id, l, w.last(70*hour, 10*minute))
}

func TestASeriesThatArrivesDuringAFailedBackfillCountsOnce(t *testing.T) {
	w, l := newWorld(t, 1, Config{}), sumOf(false)
	w.fleet(2, hour)
	id := w.add(l, anHour())
	w.tick(t.Context())
	require.True(t, w.warmOnce(t.Context())) // It only starts the part.
	p := w.parts()[0]
	require.NotNil(t, p.beginRun(p.summary.start(), newScratch(p.feed)))
	w.fill(pod(7), w.now()-30*minute, counter)
	w.clock.Add(idleEvery)
	w.tick(t.Context())
	w.checkRun(p, objects.ErrBucket)
	w.pass(minute, step, nil)
	require.Same(t, p, w.parts()[0])
	w.served(id, l, w.last(hour, step))
}
