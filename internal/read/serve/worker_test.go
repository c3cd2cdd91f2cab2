package serve

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/shardapi"
	"harborline.example/tidemark/internal/store"
)

// pretend runs an exact read that takes some time, and returns how much of it was done.
func pretend(ctx context.Context, s *Service, class shardapi.Class, takes time.Duration) (time.Duration, error) {
	q, _ := s.begin(ctx, class)
	defer q.end()
	if err := q.admit(); err != nil {
		return 0, err
	}
	const piece = 2 * time.Millisecond
	var done atomic.Int64
	err := q.run(&job{
		turn: q.turn, batch: 1,
		selectFrom: func(*source) ([]store.Series, error) { return make([]store.Series, takes/piece), nil },
		newWorker: func() work {
			return func(*source, []store.Series) error {
				time.Sleep(piece)
				done.Add(int64(piece))
				return nil
			}
		},
	}, make([]source, 1))
	return time.Duration(done.Load()), err
}

func TestTooManyLongReadsWasteNoWorkAndDelayNoSmallOne(t *testing.T) {
	for _, class := range []shardapi.Class{shardapi.FirstTime, shardapi.Displaced} {
		synctest.Test(t, func(t *testing.T) {
			s := New(Config{Plans: &node{plan: plan.Empty()}, Cores: 1})
			var all sync.WaitGroup
			var answered atomic.Int32
			const reads, each = 15, 3 * time.Second
			for range reads {
				all.Go(func() {
					if done, err := pretend(t.Context(), s, class, each); err == nil {
						assert.Equal(t, each, done)
						answered.Add(1)
					} else {
						assert.ErrorIs(t, err, errLongQueue)
						assert.Less(t, done, 2*longAfter)
					}
				})
				time.Sleep(20 * time.Millisecond)
			}
			time.Sleep(time.Second)
			for _, takes := range []time.Duration{4 * time.Millisecond, 100 * time.Millisecond} {
				began := time.Now()
				_, err := pretend(t.Context(), s, class, takes)
				require.NoError(t, err)
				require.Less(t, time.Since(began), takes+4*longAfter)
			}
			all.Wait()
			if class == shardapi.Displaced {
				require.EqualValues(t, reads, answered.Load())
			} else {
				require.EqualValues(t, patience/each+1, answered.Load())
			}
			require.Zero(t, s.gate.running)
		})
	}
}

func TestAQueryThatFitsWithOneCoreFitsWithMany(t *testing.T) {
	one, rd := newNode(t, 300, Config{Cores: 1, Memory: 1 << 10}), readOf(rateBy(leaf.Sum))
	for one.ask(t, shardapi.FirstTime, rd)[0].Err != nil {
		one.memory.limit += one.memory.limit / 8
	}
	many := newNode(t, 300, Config{Cores: 8, Memory: one.memory.limit})
	many.requireAnswer(t, rd, many.ask(t, shardapi.FirstTime, rd)[0], allShards()...)
}
