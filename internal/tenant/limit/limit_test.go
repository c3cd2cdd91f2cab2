package limit

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/tenant"
)

// shards is a Cluster whose calls take random times.
type shards struct {
	home   *Series
	mu     sync.Mutex
	live   map[Key]bool
	down   bool
	counts int
	// ended is how many of the live series have.
	ended int64
	// endedLately says that those were still live in a backlog's own time.
	endedLately bool
	behind      int64
	// overdue is how many of the active series have missed a sample.
	overdue int64
	// unproved is how many of the others have no later sample yet.
	unproved int64
	// younger is how many series have begun since the time of a backlog.
	younger int64
	// slow is how long a count takes, besides its travel.
	slow time.Duration
}

func newShards() *shards {
	c := &shards{live: map[Key]bool{}}
	c.home = &Series{Cluster: c}
	return c
}

var chance = suite.NamedRand("shards")

func travel() { time.Sleep(suite.Duration(chance, 20*time.Millisecond)) }

func (c *shards) Count(_ context.Context, _ tenant.ID, at int64, keys []Key) (Count, []Key, error) {
	travel()
	defer travel()
	time.Sleep(c.slow)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.counts++
	if c.down {
		return Count{}, nil, errors.New("down")
	}
	size := shardapi.Size{Active: int64(len(c.live)) - c.ended, Live: int64(len(c.live))}
	if at != 0 && !c.endedLately {
		size.Live = size.Active
	}
	if at != 0 {
		size.Active -= c.younger
	}
	return Count{size, int64(len(c.live)), c.behind}, slices.DeleteFunc(slices.Clone(keys), func(k Key) bool { return !c.live[k] }), nil
}

func (c *shards) Live(ctx context.Context, id tenant.ID, keys []Key) ([]Key, error) {
	_, live, err := c.Count(ctx, id, 0, keys)
	return live, err
}

func (c *shards) Audit(ctx context.Context, id tenant.ID, at int64, keys []Key, _ bool) (Audit, error) {
	count, live, err := c.Count(ctx, id, at, keys)
	return Audit{Proved: count.Active - c.overdue - c.unproved, Likely: count.Active - c.overdue, Keys: live}, err
}

// LikelyBeside takes every target for new, and every series for one that it may have replaced.
func (c *shards) LikelyBeside(context.Context, tenant.ID, int64, []tenant.Target) (int64, bool, error) {
	return 0, true, nil
}

func (c *shards) AskHome(ctx context.Context, claim Claim) Verdict {
	travel()
	return c.home.Judge(ctx, claim, 1)
}

// write tries as a sender does, and returns how many of the series from first on are refused for good.
func (c *shards) write(t *testing.T, quota int64, first, n int) int {
	for {
		if verdict := c.try(t, quota, first, n, 0); !verdict.ForNow {
			return len(verdict.Refused)
		}
	}
}

// try is one request. No live series may be refused.
func (c *shards) try(t *testing.T, quota int64, first, n int, backlogAt int64) Verdict {
	var keys []Key
	lateAt := map[Key]int64{}
	for i := range n {
		keys = append(keys, Key{Lo: uint64(first + i)})
		lateAt[keys[i]] = backlogAt
	}
	wasLive, _ := c.Live(t.Context(), "", keys)
	verdict := (&Series{Cluster: c}).Refuse(t.Context(), Claim{Quota: quota, Keys: keys}, lateAt)
	refused := SetOf(verdict.Refused)
	if slices.ContainsFunc(wasLive, func(k Key) bool { return refused[k] }) {
		t.Error("a live series was refused")
	}
	time.Sleep(suite.Duration(chance, 2*time.Second))
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, k := range keys {
		if !refused[k] {
			c.live[k] = true
		}
	}
	return verdict
}

func TestConcurrentWritersGetExactlyTheQuota(t *testing.T) {
	for range 50 {
		bubble.Test(t, func(t *testing.T) {
			for _, offered := range []int{1000, 3000} {
				c := newShards()
				var refused atomic.Int64
				var writers sync.WaitGroup
				for range 8 {
					writers.Go(func() {
						for _, i := range chance.Perm(offered / 50) {
							refused.Add(int64(c.write(t, 1000, 50*i, 50)))
						}
					})
				}
				writers.Wait()
				require.Len(t, c.live, 1000)
				require.Equal(t, offered > 1000, refused.Load() > 0)
			}
		})
	}
}

func TestEndedSeriesMakeRoomAndAnOutageRefusesNothingForGood(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newShards()
		require.Equal(t, 5, c.write(t, 10, 0, 15))
		delete(c.live, Key{Lo: 0})
		time.Sleep(inFlight)
		require.Equal(t, 4, c.write(t, 10, 10, 5))
		c.down = true
		time.Sleep(inFlight)
		require.True(t, c.try(t, 10, 20, 5, 0).ForNow)
		require.Len(t, c.live, 10)
	})
}

func TestARateIsTheSameThroughAnyNumberOfGateways(t *testing.T) {
	const rate, batch, seconds = 1000, 500, 300
	for _, gateways := range []int{1, 2, 8} {
		all, stored, now := make([]Rates, gateways), 0, time.Unix(0, 0)
		for tick := range seconds * 100 {
			now = now.Add(10 * time.Millisecond)
			for i := 0; i < gateways && tick%50 == 0; i++ {
				totals := map[string]map[tenant.ID]int64{}
				for k := range all {
					totals[strconv.Itoa(k)] = all[k].Totals()
				}
				delete(totals, strconv.Itoa(i))
				all[i].Hear(totals, map[tenant.ID]Quota{"a": {SamplesPerSecond: rate}}, now)
			}
			if g := &all[tick%gateways]; g.Wait("a", rate, now) == 0 {
				g.Spend("a", rate, batch, now)
				stored += batch
			}
		}
		require.InEpsilon(t, rate*(seconds+burst.Seconds()), stored, 0.02, "%d gateways", gateways)
	}
}

func TestAPauseInventsNoDebt(t *testing.T) {
	const rate = 1000
	for _, lag := range []int64{0, 40} { // The pause may come between asking and hearing.
		var r Rates
		hear := func(asked, heard int64) {
			r.Hear(map[string]map[tenant.ID]int64{"g": {"a": asked * rate}}, map[tenant.ID]Quota{"a": {SamplesPerSecond: rate}}, time.Unix(heard, 0))
			require.Zero(t, r.Wait("a", rate, time.Unix(heard, 0)))
		}
		hear(1, 1)
		hear(2, 2)
		hear(43-lag, 43)
		hear(44, 44)
	}
}

func TestWhatCannotWaitRunsUpNoDebt(t *testing.T) {
	const rate = 1000
	var r Rates
	now := time.Unix(1, 0)
	r.SpendSavings("a", rate, 1_000_000, now)
	r.Spend("a", rate, 5*rate, now)
	require.Zero(t, r.Wait("a", rate, now))
	r.Spend("a", rate, rate, now)
	r.SpendSavings("a", rate, 1_000_000, now)
	require.Equal(t, time.Second, r.Wait("a", rate, now))
}
