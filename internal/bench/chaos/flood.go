package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"harborline.example/tidemark/internal/bench/client"
)

// floods are the faults that clients cause. They are never dealt at random, since their series stay.
func floods() []fault {
	return []fault{
		{"flood-series", gateway, overload, flood(16, newSeries(5000, 40), writeOverLimit)},
		{"flood-labels", gateway, overload, flood(16, newSeries(1000, 2000), writeOverLimit)},
		{"flood-bodies", gateway, overload, flood(32, hugeBody(), writeOverLimit)},
		{"flood-queries", gateway, overload, flood(64, hugeQuery, queryOverLimit)},
		{"flood-shapes", gateway, overload, flood(256, newShape, queryOverLimit)},
		{"flood-cancels", gateway, overload, flood(32, func(ctx context.Context, c *client.Client, i int64) error {
			ctx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
			defer cancel()
			return hugeQuery(ctx, c, i)
		}, queryOverLimit)},
	}
}

// request sends the i-th request of a flood.
type request func(ctx context.Context, c *client.Client, i int64) error

// writeOverLimit reports whether a reply refuses a remote write for good, and says which limit it is over.
func writeOverLimit(reply *client.StatusError) bool {
	text := reply.Error()
	return reply.Code == http.StatusBadRequest && (strings.Contains(text, "over the series limit") || strings.Contains(text, "send smaller batches"))
}

func queryOverLimit(reply *client.StatusError) bool {
	return reply.Code == http.StatusUnprocessableEntity
}

// flood sends requests to the victim back to back from many clients. Each must succeed, or be turned away properly.
func flood(clients int, send request, overLimit func(*client.StatusError) bool) func(*scene, context.Context) error {
	return func(s *scene, ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, s.cfg.Hold)
		defer cancel()
		var (
			next    atomic.Int64
			mu      sync.Mutex
			sending sync.WaitGroup
			failure error
		)
		next.Store(s.rng.Int64N(1 << 30))
		replies := map[int]int{}
		for range clients {
			sending.Go(func() {
				for ctx.Err() == nil {
					err := send(ctx, s.victim.client, next.Add(1))
					reply := &client.StatusError{Code: http.StatusOK}
					if err != nil && !errors.As(err, &reply) {
						reply.Code = 0 // given up, or closed while the body was being sent
					}
					mu.Lock()
					replies[reply.Code]++
					if !slices.Contains([]int{0, 200, 503}, reply.Code) && !overLimit(reply) {
						failure = err
					}
					mu.Unlock()
					if err != nil {
						client.SleepUntil(ctx, time.Now().Add(30*time.Millisecond))
					}
				}
			})
		}
		sending.Wait()
		for _, code := range slices.Sorted(maps.Keys(replies)) {
			s.episode.Note += fmt.Sprintf("%d×%03d ", replies[code], code)
		}
		return failure
	}
}

func newSeries(count, labelBytes int) request {
	return func(ctx context.Context, c *client.Client, i int64) error {
		series, now := make([]prompb.TimeSeries, count), time.Now().UnixMilli()
		for j := range series {
			series[j] = timeSeries(now, 1, "__name__", "flood", "id", fmt.Sprintf("%0*d", labelBytes, i*int64(count)+int64(j)))
		}
		return c.Write(ctx, encode(series), false)
	}
}

// hugeBody sends bodies that unpack to about 8, 30 and 120 MB.
func hugeBody() request {
	bodies := sync.OnceValue(func() (bodies [][]byte) {
		now := time.Now().UnixMilli()
		for _, count := range []int{200_000, 750_000, 3_000_000} {
			series := make([]prompb.TimeSeries, count)
			for j := range series {
				series[j] = timeSeries(now-int64(j/1000), 1, "__name__", "big", "i", strconv.Itoa(j%1000))
			}
			bodies = append(bodies, encode(series))
		}
		return bodies
	})
	return func(ctx context.Context, c *client.Client, i int64) error { return c.Write(ctx, bodies()[i%3], false) }
}

func hugeQuery(ctx context.Context, c *client.Client, i int64) error {
	forms := []string{
		`ALL`, `count_over_time(ALL[1h]) > N`, `quantile by (series) (0.5, ALL + N)`, `count_values("v", ALL + N)`,
		`max_over_time((ledger_0 + N)[1h:100ms])`, `label_replace(ALL + N, "x", "$1$1$1$1", "id", "(.*)")`,
		`sum(quantile_over_time(0.N, ledger_1[1h]))`, `sum_over_time(vector(N)[10d:100ms])`,
	}
	expr := strings.NewReplacer("ALL", `{__name__=~"flood|ledger_0"}`, "N", strconv.FormatInt(i, 10)).Replace(forms[i%int64(len(forms))])
	now := time.Now().UnixMilli()
	_, err := c.Query(ctx, client.Query{Expr: expr, Start: now - 100_000, End: now, Step: 10}, false)
	return err
}

func newShape(ctx context.Context, c *client.Client, i int64) error {
	now := time.Now().UnixMilli() / 1000 * 1000
	expr := fmt.Sprintf(`sum by (writer) (rate(ledger_%d[%dms]))`, i%metrics, 60_000+i%1_000_000)
	_, err := c.Query(ctx, client.Query{Expr: expr, Start: now - 240_000, End: now, Step: 1000}, false)
	return err
}
