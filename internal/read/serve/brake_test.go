package serve

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/shardapi"
	"harborline.example/tidemark/internal/spare"
	"harborline.example/tidemark/internal/store"
)

// braked returns a service on 16 cores whose brake is fully on, which allows a quarter of one.
func braked() *Service {
	b := spare.NewBrake(16, nil)
	for range 1000 {
		b.NoteRead()
		b.Observe(time.Second)
	}
	return New(Config{Plans: &node{plan: plan.Empty()}, Cores: 16, Brake: b})
}

func TestTheBrakeSlowsExactReadsAndShedsAllButTheDisplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := braked(), time.Now()
		var all sync.WaitGroup
		var worked, shed atomic.Int64
		for i := range 6000 { // a core's worth
			class := shardapi.Repeat
			if i%20 == 0 {
				class = shardapi.Displaced
			}
			all.Go(func() {
				done, err := pretend(t.Context(), s, class, 4*time.Millisecond)
				if worked.Add(int64(done)); err != nil {
					shed.Add(1)
					assert.GreaterOrEqual(t, i, 2048, "waiting could still have helped")
					assert.Equal(t, shardapi.Repeat, class)
					assert.Equal(t, fault.KindRefused, fault.KindOf(err))
				}
			})
			time.Sleep(4 * time.Millisecond)
		}
		all.Wait()
		require.InEpsilon(t, 0.25, float64(worked.Load())/float64(time.Since(began)), 0.1)
		require.Greater(t, shed.Load(), int64(3000))
	})
}

func TestTheBrakeShedsExactReadsOnlyAfterTheGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := braked(), time.Now()
		var all sync.WaitGroup
		var shed atomic.Int64
		for i := range 2000 { // 0.4 cores' worth, for 40 s
			all.Go(func() {
				if _, err := pretend(t.Context(), s, []shardapi.Class{shardapi.Repeat, shardapi.FirstTime}[i%2], 8*time.Millisecond); err != nil {
					shed.Add(1)
					assert.Greater(t, time.Since(began), spare.Grace, err)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		all.Wait()
		require.Greater(t, shed.Load(), int64(150))
	})
}

func TestTheBrakeBoundsRunningSummaryReadsAndRefusesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := braked(), time.Now()
		var all sync.WaitGroup
		for range 1000 {
			all.Go(func() {
				q, _ := s.begin(t.Context(), shardapi.Repeat)
				defer q.end()
				assert.NoError(t, q.run(&job{newWorker: func() work {
					return func(*source, []store.Series) error { time.Sleep(10 * time.Millisecond); return nil }
				}}, make([]source, 4)))
			})
		}
		all.Wait()
		require.InDelta(t, 20, time.Since(began).Seconds(), 0.1, "40 s of work, two at a time")
	})
}

func TestTheBrakeCountsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := spare.NewBrake(16, nil)
		s := New(Config{Plans: &node{plan: plan.Empty()}, Brake: b})
		for i := range 1000 {
			q, err := s.begin(t.Context(), shardapi.Repeat)
			require.NoError(t, err)
			q.end()
			b.Observe(time.Second)
			require.False(t, i < 100 && b.On())
		}
		require.True(t, b.On())
	})
}
