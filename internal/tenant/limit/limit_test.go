package limit

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/tenant"
)

// shards is a Cluster whose calls take random times.
type shards struct {
	home *Series
	mu   sync.Mutex
	live map[Key]bool
	down bool
}

func newShards() *shards {
	c := &shards{live: map[Key]bool{}}
	c.home = &Series{Cluster: c}
	return c
}

func travel() { time.Sleep(rand.N(20 * time.Millisecond)) }

func (c *shards) Count(_ context.Context, _ tenant.ID, keys []Key) (int64, []Key, error) {
	travel()
	defer travel()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.down {
		return 0, nil, errors.New("down")
	}
	return int64(len(c.live)), slices.DeleteFunc(slices.Clone(keys), func(k Key) bool { return !c.live[k] }), nil
}

func (c *shards) Live(ctx context.Context, id tenant.ID, keys []Key) ([]Key, error) {
	_, live, err := c.Count(ctx, id, keys)
	return live, err
}

func (c *shards) AskHome(ctx context.Context, claim Claim) ([]Key, error) {
	travel()
	return c.home.Judge(ctx, claim, 1)
}

// write returns how many of the series from first on are refused. No live one may be.
func (c *shards) write(t *testing.T, quota int64, first, n int) int {
	var keys []Key
	for i := range n {
		keys = append(keys, Key{Lo: uint64(first + i)})
	}
	wasLive, _ := c.Live(t.Context(), "", keys)
	refused, _ := (&Series{Cluster: c}).Refuse("", quota, slices.Clone(keys))
	if slices.ContainsFunc(wasLive, func(k Key) bool { return refused[k] }) {
		t.Error("a live series was refused")
	}
	time.Sleep(rand.N(2 * time.Second))
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, k := range keys {
		if !refused[k] {
			c.live[k] = true
		}
	}
	return len(refused)
}

func TestConcurrentWritersGetExactlyTheQuota(t *testing.T) {
	for range 50 {
		synctest.Test(t, func(t *testing.T) {
			for _, offered := range []int{1000, 3000} {
				c := newShards()
				var refused atomic.Int64
				var writers sync.WaitGroup
				for range 8 {
					writers.Go(func() {
						for _, i := range rand.Perm(offered / 50) {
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

func TestEndedSeriesMakeRoomAndAnOutageRefusesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newShards()
		require.Equal(t, 5, c.write(t, 10, 0, 15))
		delete(c.live, Key{Lo: 0})
		time.Sleep(inFlight)
		require.Equal(t, 4, c.write(t, 10, 10, 5))
		c.down = true
		time.Sleep(inFlight)
		require.Zero(t, c.write(t, 10, 20, 5))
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

func TestNothingWithinTheRetentionInForceIsDeleted(t *testing.T) {
	on := func(days int64) Clocks { return Clocks{days * day, days * day} }
	var q Quota
	deletes := func(now Clocks) (beforeDay int64) {
		q.Advance(now)
		q.BeginAttempt(uint64(q.DeletingBefore))
		return q.DeletingBefore / day
	}
	require.NoError(t, q.SetRetention(1000, on(100), false))
	for _, now := range []Clocks{{101*day - 1, 101*day - 1}, {100 * day, 900 * day}, {0, 100 * day}} {
		require.Zero(t, deletes(now), "a mistake can be undone for a day, whatever one clock shows")
	}
	require.NoError(t, q.SetRetention(40*day, on(100), false))
	require.EqualValues(t, 61, deletes(on(101)))
	require.EqualValues(t, 61, deletes(on(105)), "it is tried until it succeeds")
	require.ErrorContains(t, q.SetRetention(0, on(105), false), "are being deleted")
	q.Deleted(61*day, on(105))
	require.Zero(t, deletes(on(114)))
	require.EqualValues(t, 75, deletes(on(115)))
	q.Deleted(61*day, on(115))
	require.Error(t, q.SetRetention(50*day, on(115), false), "a late report of the earlier one ends nothing")
	q.Deleted(75*day, on(9000))
	require.Zero(t, deletes(on(116)))
	require.EqualValues(t, 86, deletes(on(126)), "a clock that was far ahead has not stopped them")
}

func TestOnlyTheLatestAttemptEndsADeletion(t *testing.T) {
	now := Clocks{100 * day, 100 * day}
	var q Quota
	require.NoError(t, q.SetRetention(day, now, true))
	q.Advance(now)
	q.BeginAttempt(1)
	q.BeginAttempt(2)
	q.Deleted(1, now)
	require.ErrorContains(t, q.SetRetention(0, now, false), "are being deleted", "the second may still take effect")
	q.Deleted(2, now)
	require.NoError(t, q.SetRetention(0, now, false))
	q.BeginAttempt(3)
	q.Deleted(3, now)
	require.Zero(t, q)
}
