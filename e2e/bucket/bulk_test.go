package bucket

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/pulse"
)

var bulkTargets = flag.Int("bulk-targets", 2, "how many targets of 100 series are scraped beside the teams' series")

const (
	bulkMetric    = "bulk"
	bulkInterval  = 15 * second
	seriesPerHost = 100
)

// bulk is a steady sender, whose volume makes tiles and objects of many parts. Its record is one time for each scrape.
type bulk struct {
	start   int64
	ackedAt []time.Time
}

// series returns some scrapes of one series of a target.
func (b *bulk) series(target, i, first, last int) promql.Series {
	name := fmt.Sprintf(`%s{job="bulk",instance="%d",n="%d"}`, bulkMetric, target, i)
	value := func(n int) float64 { return float64((first+n)*(first+n+target)*i%100003) / 8 }
	return rig.Series(name, b.start+int64(first)*bulkInterval, b.start+int64(last)*bulkInterval, bulkInterval, value)
}

func (b *bulk) run(ctx context.Context, c rig.Client) error {
	b.start = cmp.Or(b.start, rig.Now(hour)-200*day)
	for pulse.Sleep(ctx, 50*time.Millisecond) {
		var scrape []promql.Series
		for i := range *bulkTargets * seriesPerHost {
			scrape = append(scrape, b.series(i/seriesPerHost, i%seriesPerHost, len(b.ackedAt), len(b.ackedAt)))
		}
		switch reply := c.Of("").TryWrite(scrape...); reply.Code {
		case http.StatusNoContent:
			b.ackedAt = append(b.ackedAt, time.Now())
		case 0, http.StatusServiceUnavailable:
		default:
			return fmt.Errorf("HTTP %d: %s", reply.Code, reply.Body)
		}
	}
	return nil
}

// inherit requires of a restored cluster every sample that was acknowledged before a time. The later ones will be sent again.
func (b *bulk) inherit(c rig.Client, through time.Time) {
	saved, _ := slices.BinarySearchFunc(b.ackedAt, through, time.Time.Compare)
	require.Positive(c.T, saved)
	b.ackedAt = b.ackedAt[:saved]
	for target := range *bulkTargets {
		q := rig.Query{Expr: fmt.Sprintf(`%s{instance="%d"}[100d]`, bulkMetric, target), End: b.start + int64(saved-1)*bulkInterval}
		var a rig.Answer
		rig.Until(c.T, "a query is answered", func() bool { a = c.Ask(q); return a.Code != http.StatusServiceUnavailable })
		require.Equal(c.T, seriesPerHost, len(a.Matrix), "HTTP %d", a.Code)
		found := map[string][]promql.FPoint{}
		for _, s := range a.Matrix {
			found[s.Metric.String()] = s.Floats
		}
		for i := range seriesPerHost {
			want := b.series(target, i, 0, saved-1)
			require.True(c.T, slices.Equal(want.Floats, found[want.Metric.String()]), "%v differs", want.Metric)
		}
	}
	c.T.Logf("%s: %d were reported as saved", bulkMetric, saved**bulkTargets*seriesPerHost)
}
