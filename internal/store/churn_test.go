package store_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

const (
	hourMillis = int64(3600_000)
	dayMillis  = 24 * hourMillis
	podSeries  = 12
)

// churn is one shard whose pods live for four hours, so that a quarter of its series are replaced each hour. Its clock
// moves as fast as it can write.
type churn struct {
	*storetest.Shard
	tb                      testing.TB
	r                       *rand.Rand
	now, retention          int64
	scrapeEvery, sweepEvery int64
	pods                    []churnPod
	births                  int
}

type churnPod struct {
	name string
	dies int64
	refs [podSeries]batch.Ref
}

func newChurn(tb testing.TB, pods int, retention, scrapeEvery, sweepEvery int64) *churn {
	c := &churn{
		Shard: storetest.New(tb), tb: tb, r: rand.New(rand.NewPCG(1, 9)), now: 500_000 * hourMillis,
		retention: retention, scrapeEvery: scrapeEvery, sweepEvery: sweepEvery, pods: make([]churnPod, pods),
	}
	for i := range c.pods {
		c.replace(&c.pods[i], c.r.Int64N(4*hourMillis))
	}
	return c
}

func (c *churn) replace(p *churnPod, life int64) {
	c.births++
	p.name, p.dies = fmt.Sprintf("api-%08x", c.r.Uint32()), c.now+life
	copy(p.refs[:], c.Write(func(b *batch.Builder) {
		for i := range podSeries {
			b.Define(labels.FromStrings("__name__", "m"+strconv.Itoa(c.births%2), "cluster", "rotterdam", "namespace", "booking",
				"job", "api", "pod", p.name, "instance", fmt.Sprint("10.0.0.", c.births), "le", strconv.Itoa(i)))
		}
	}).Refs)
}

// run writes, sweeps, checkpoints and compacts for a while.
func (c *churn) run(d int64) {
	for end := c.now + d; c.now < end; c.now += c.sweepEvery {
		for i := range c.pods {
			if p := &c.pods[i]; p.dies <= c.now {
				c.replace(p, 4*hourMillis)
			}
		}
		res := c.Write(func(b *batch.Builder) {
			for t := c.now; t < c.now+c.sweepEvery; t += c.scrapeEvery {
				for i := range c.pods {
					for _, ref := range c.pods[i].refs {
						b.Float(ref, t+int64(i), float64(t/1000%1e6+c.r.Int64N(4)))
					}
				}
			}
		})
		require.Empty(c.tb, res.Rejects)
		c.Sweep(c.now - c.retention)
		c.Flush()
		require.NoError(c.tb, c.Compact())
	}
}

func (c *churn) selectLast(d int64, ms ...*labels.Matcher) []store.Series {
	series, err := c.Select(nil, append(ms, labels.MustNewMatcher(labels.MatchEqual, "__name__", "m0")), c.now-d, c.now)
	require.NoError(c.tb, err)
	return series
}

func TestFilesStayLevelUnderChurnOnceRetentionIsReached(t *testing.T) {
	const pods, retention = 4, 16 * hourMillis
	c := newChurn(t, pods, retention, 60_000, 20*60_000)
	c.run(retention)
	full := c.Usage()
	for range 12 {
		c.run(retention / 4)
		u := c.Usage()
		require.LessOrEqual(t, u.Series, int64(2*pods*podSeries))
		require.LessOrEqual(t, u.Files, full.Files+8)
		require.Less(t, u.Bytes, full.Bytes*3/2)
	}
}

// BenchmarkWeeksOfChurn keeps 15 days of a shard with 1,200 live series for 24 days, and logs its size and what selecting costs.
func BenchmarkWeeksOfChurn(b *testing.B) {
	for b.Loop() {
		c := newChurn(b, 100, 15*dayMillis, 30_000, 5*60_000)
		for day := 3; day <= 24; day += 3 {
			c.run(3 * dayMillis)
			runtime.GC()
			runtime.GC()
			var m runtime.MemStats
			runtime.ReadMemStats(&m)
			u := c.Usage()
			line := fmt.Sprintf("day %d: %d kB of heap, %d files, %d MB", day, m.HeapAlloc/1000, u.Files, u.Bytes/1e6)
			onePod := labels.MustNewMatcher(labels.MatchEqual, "pod", c.pods[0].name)
			for _, d := range []int64{hourMillis, dayMillis, 15 * dayMillis} {
				began := time.Now()
				n := len(c.selectLast(d))
				all := time.Since(began)
				c.selectLast(d, onePod)
				line += fmt.Sprintf("; %d h: %d series in %d µs, one pod in %d", d/hourMillis, n, all.Microseconds(), (time.Since(began) - all).Microseconds())
			}
			b.Log(line)
		}
	}
}
