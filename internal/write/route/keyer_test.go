package route_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// oneSource is a body whose series share a shard. Their short keys are forced to be one of a few.
type oneSource struct {
	ids
	shorts int
}

func (b oneSource) lset(id int) labels.Labels {
	return labels.FromStrings("__name__", "m", "i", fmt.Sprint(id), "instance", "a", "job", "j")
}

func (b oneSource) Labels(dst []labels.Label, token uint32) ([]labels.Label, error) {
	b.lset(b.ids[token]).Range(func(l labels.Label) { dst = append(dst, l) })
	return dst, nil
}

// value is a histogram for every fifth series.
func (b oneSource) value(id int) any {
	if id%5 == 0 {
		return tsdbutil.GenerateTestHistogram(int64(id))
	}
	return float64(id)
}

// write gives each series a sample at each of some times.
func (b oneSource) write(w *route.Writer, times ...int64) error {
	req, err := w.Begin(context.Background(), 1000)
	if err != nil {
		return err
	}
	defer req.Release()
	keyer := req.Keyer()
	for i, id := range b.ids {
		req.Series(route.Key{}, uint32(i))
		position := 0
		b.lset(id).Range(func(l labels.Label) {
			key := keyer.Hasher().Label(l.Name, l.Value)
			if l.Name == "i" {
				key.B = uint64(id%b.shorts) << 40
			}
			keyer.Set(position, l.Name, l.Value, key)
			position++
		})
		keyer.End(position)
		for _, t := range times {
			if v, isFloat := b.value(id).(float64); isFloat {
				req.Float(t, v)
			} else {
				req.Histogram(t, tsdbutil.GenerateTestHistogram(int64(id)), nil)
			}
		}
	}
	if err := req.Resolve(b); err != nil {
		return err
	}
	_, err = req.Commit()
	return err
}

func simulateKeys(t *testing.T, f func(*testing.T, *routetest.Cluster)) {
	bubble.Test(t, func(t *testing.T) {
		c := routetest.New(3).UseKeys()
		t.Cleanup(c.Wait)
		f(t, c)
	})
}

func TestAGatewayThatHasNeverSeenASeriesSendsNoLabels(t *testing.T) {
	simulateKeys(t, func(t *testing.T, c *routetest.Cluster) {
		body, first := oneSource{span(0, 3000), 1 << 20}, c.Writer(t, route.Config{})
		require.NoError(t, body.write(first, 1))
		require.NoError(t, body.write(first, 2))
		require.NoError(t, body.write(c.Writer(t, route.Config{}), 3))
		require.Equal(t, 3000, c.Counts().Defines)

		body.ids = span(0, 3001)
		require.NoError(t, body.write(first, 4))
		require.Equal(t, 3001, c.Counts().Defines, "one new series sends no other's labels")

		c.Retire()
		require.NoError(t, body.write(first, 5))
		require.NoError(t, body.write(first, 6))
		require.Equal(t, 2*3001, c.Counts().Defines)
		require.Len(t, c.Samples(), 3*3000+3*3001)
	})
}

func TestHistoryGoesWithItsLabelsAtOnceAndIsThenKnownByKey(t *testing.T) {
	simulateKeys(t, func(t *testing.T, c *routetest.Cluster) {
		body, w := oneSource{span(0, 10), 1 << 20}, c.Writer(t, route.Config{})
		var times []int64
		for at := range int64(16) {
			times = append(times, at)
		}
		require.NoError(t, body.write(w, times...))
		c.Wait()
		require.Equal(t, 3, c.Counts().Frames, "one for the shard, and two of news")
		require.NoError(t, body.write(w, 16))
		require.Equal(t, 10, c.Counts().Defines)
		require.Len(t, c.Samples(), 170)
	})
}

func TestKnownSeriesWithOneShortKeyAreToldApartWithoutLabels(t *testing.T) {
	simulateKeys(t, func(t *testing.T, c *routetest.Cluster) {
		body, w := oneSource{ids{1, 2, 101, 102}, 100}, c.Writer(t, route.Config{})
		for at := range int64(3) {
			require.NoError(t, body.write(w, 2*at, 2*at+1))
		}
		require.Equal(t, 4, c.Counts().Defines)
		for sample, v := range c.Samples() {
			require.Contains(t, sample.Series, `i="`+v[:len(v)-len(" (4059400000000000)")]+`"`)
		}
	})
}

// New series meet known ones with their short key, neighbours share one, and a group has few or very many readings.
func TestNoSampleReachesAnotherSeriesWhenShortKeysCollide(t *testing.T) {
	for _, shorts := range []int{1, 2, 7, 30, 55} {
		seed := suite.Rand(t).Uint64()
		simulateKeys(t, func(t *testing.T, c *routetest.Cluster) {
			c.Before = latency
			gateways := []*route.Writer{c.Writer(t, route.Config{}), c.Writer(t, route.Config{})}
			var mu sync.Mutex
			var senders sync.WaitGroup
			want := map[routetest.Sample]string{}
			for sender := range int64(4) {
				senders.Go(func() {
					r := rand.New(rand.NewPCG(seed, uint64(sender)))
					for step := range int64(60) {
						body := oneSource{r.Perm(2 + int(step))[:1+r.IntN(min(2+int(step), 6))], shorts}
						times := []int64{100*step + 2*sender, 100*step + 2*sender + 1}[:1+r.IntN(2)]
						assert.NoError(t, body.write(gateways[r.IntN(2)], times...))
						if r.IntN(100) == 0 {
							c.Retire()
						}
						mu.Lock()
						for _, id := range body.ids {
							for _, at := range times {
								want[routetest.Sample{Series: body.lset(id).String(), T: at}] = routetest.Value(body.value(id))
							}
						}
						mu.Unlock()
					}
				})
			}
			senders.Wait()
			require.Equal(t, want, c.Samples(), "%d short keys", shorts)
		})
	}
}

// Otherwise the retry of a write whose gateway had failed to announce it would be acknowledged with no news.
func TestASeriesIsKnownByKeyOnlyOnceTheNewsHasToldOfIt(t *testing.T) {
	simulateKeys(t, func(t *testing.T, c *routetest.Cluster) {
		body, w := oneSource{span(1, 3), 1 << 20}, c.Writer(t, route.Config{})
		c.Refuses = batch.IsNews
		require.Error(t, body.write(w, 1))
		require.Error(t, body.write(w, 1))
		require.Error(t, body.write(c.Writer(t, route.Config{}), 1))
		require.Equal(t, 9, c.Counts().Defines)
	})
}

func TestAWriteByRecalledKeysWaitsForNewsOfTheRecall(t *testing.T) {
	simulateKeys(t, func(t *testing.T, c *routetest.Cluster) {
		body, w := oneSource{span(1, 3), 1 << 20}, c.Writer(t, route.Config{})
		require.NoError(t, body.write(w, 1))
		require.NoError(t, body.write(w, 2))
		c.Recall(c.Map().ShardOf(body.lset(1)))
		c.Refuses = batch.IsNews
		require.Error(t, body.write(w, 3))
		c.Refuses = nil
		require.NoError(t, body.write(w, 3))
		c.Wait()
		c.Refuses = batch.IsNews
		require.NoError(t, body.write(w, 4), "the news has told of it")
		require.Equal(t, 3, c.Counts().Defines)
	})
}
