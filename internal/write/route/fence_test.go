package route

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

func barredBy(fence uint64) *batch.Outcome {
	return &batch.Outcome{Barred: true, Result: batch.Result{Fenced: true, Fence: fence, FenceAge: time.Hour}}
}

func TestSamplesOfARequestThatIsOverPassNoFence(t *testing.T) {
	now, layout := time.Now(), &cluster.Map{Shards: make([]cluster.Shard, 2)}
	request := func(shard cluster.ShardID, timeout time.Duration) part {
		r := &Request{layout: layout, began: now, deadline: now.Add(timeout), parts: 1, done: make(chan error, 1), floats: make([]floatSample, 1)}
		r.runs = []run{{shard, extent{0, 1}}}
		return r.whole()
	}
	brief, patient, apart := request(0, time.Second), request(0, time.Hour), request(1, time.Hour)
	var r writeBatch
	r.build([]part{brief, patient, apart}, nil)

	r.refence(0, barredBy(7), now)
	require.Equal(t, uint64(7), r.parcel(0).fence)
	require.Empty(t, brief.done)

	r.refence(0, barredBy(9), now.Add(time.Minute))
	require.False(t, r.pending.has(0))
	require.Error(t, <-brief.done)
	require.Error(t, <-patient.done)
	require.Empty(t, apart.done)

	late := request(0, time.Second)
	require.Equal(t, []part{apart}, withoutExpired([]part{late, apart}, now.Add(time.Minute)))
	require.Error(t, <-late.done)
}

// The gateway may have been paused while it seemed to wait for the body, and the sender long gone.
func TestARequestWithASlowBodyPassesOnlyTheFencesOfItsStart(t *testing.T) {
	now, w := time.Now(), new(Writer)
	slow := func() part {
		r := &Request{w: w, began: now, layout: &cluster.Map{Shards: make([]cluster.Shard, 1)}, parts: 1, done: make(chan error, 1), floats: make([]floatSample, 1)}
		r.runs = []run{{0, extent{0, 1}}}
		r.deadline, r.arriving, r.fences = now.Add(time.Second), time.Minute, w.fences.current()
		return r.whole()
	}
	first, second := slow(), slow()
	var r writeBatch
	r.build(withoutExpired([]part{first}, now), nil)
	w.fences.learn(0, 7)
	r.refence(0, barredBy(7), now)
	require.Error(t, <-first.done)
	require.Empty(t, withoutExpired([]part{second}, now))
	require.Len(t, withoutExpired([]part{slow()}, now), 1)
}

func TestALaterDeletionOvertakesOnlyOneThatThePrimaryBars(t *testing.T) {
	e := erasure{began: time.Now().Add(-time.Minute), left: map[cluster.ShardID]*batch.Entry{0: {}}}
	justNow := batch.Result{Fenced: true, Fence: 9}
	for _, step := range []struct {
		outcome   *batch.Outcome
		fence     uint64
		overtaken bool
	}{
		{barredBy(3), 3, false},
		{&batch.Outcome{Result: justNow}, 3, false},
		{&batch.Outcome{Result: justNow, Barred: true, Oldest: 5, OldestAge: time.Hour}, 5, false},
		{&batch.Outcome{Result: justNow, Barred: true, Oldest: 7}, 5, true},
	} {
		e.refence(0, step.outcome)
		require.Equal(t, step.fence, e.left[0].Fence)
		require.Equal(t, step.overtaken, e.overtaken)
	}
}
