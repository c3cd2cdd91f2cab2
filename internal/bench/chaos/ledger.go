package chaos

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"harborline.example/tidemark/internal/bench/client"
)

// The ledger is a workload whose every answer can be checked by adding up whole numbers. Each writer sends numbered
// batches, with one sample of each of its series, which lie on most shards of each metric.
const (
	metrics         = 4
	writers         = 5
	seriesPerWriter = 32  // of each metric
	batchMillis     = 250 // between a writer's samples
	// lateWriter sends each run of lateRun batches backwards, so its samples are up to 20 s late.
	lateWriter, lateRun = 3, 40
	// pairWriter has two replicas. In each run of pairRun batches the preferred one misses missedBatch. The standby then sends
	// its backlog, which must fill that hole and show nowhere else.
	pairWriter, pairRun, missedBatch = 4, 10, 4
	standbySkew                      = 20 // milliseconds

	panelStep   = 5000 // milliseconds
	panelRange  = 5 * 60_000
	firstPanels = 8
	// A new panel is born this often, and so the plan keeps changing.
	panelEvery = 15 * time.Second
	askEvery   = 40 * time.Millisecond
)

// value is a sample's value. It is positive, so a missing sample always lowers a sum.
func value(series, batch int) int { return 1 + series + batch%1000 }

func ledgerMetric(metric int) string { return "ledger_" + strconv.Itoa(metric) }

func ledgerLabels(metric, writer, series int) []string {
	return []string{"__name__", ledgerMetric(metric), "series", strconv.Itoa(series), "writer", strconv.Itoa(writer)}
}

func timeSeries(t int64, v int, pairs ...string) prompb.TimeSeries {
	s := prompb.TimeSeries{Samples: []prompb.Sample{{Timestamp: t, Value: float64(v)}}}
	for i := 0; i < len(pairs); i += 2 {
		s.Labels = append(s.Labels, prompb.Label{Name: pairs[i], Value: pairs[i+1]})
	}
	return s
}

func encode(series []prompb.TimeSeries) []byte {
	body, _ := (&prompb.WriteRequest{Timeseries: series}).Marshal() // it has no failure
	return snappy.Encode(nil, body)
}

// samples returns what a writer sends of one series in a batch.
func (r *record) samples(metric, writer, series, batch int) []prompb.TimeSeries {
	sample := func(batch int, skew int64, replica ...string) prompb.TimeSeries {
		return timeSeries(r.timeOf(batch)+skew, value(series, batch), slices.Insert(ledgerLabels(metric, writer, series), 2, replica...)...)
	}
	if writer != pairWriter {
		return []prompb.TimeSeries{sample(batch, 0)}
	}
	if batch%pairRun != missedBatch {
		return []prompb.TimeSeries{sample(batch, 0, "__replica__", "a")}
	}
	var backlog []prompb.TimeSeries
	for hidden := max(batch-pairRun+1, 0); hidden < batch; hidden++ {
		backlog = append(backlog, sample(hidden, standbySkew, "__replica__", "b"))
	}
	return append(backlog, sample(batch, 0, "__replica__", "b"))
}

// write sends one writer's batches as they fall due, each until it is acknowledged, to the gateways in turn.
func (r *record) write(ctx context.Context, gateways []*member, writer int) {
	for i, turn := 0, writer; ; i++ {
		batch, due := i, r.timeOf(i)
		switch {
		case writer == lateWriter:
			batch, due = i-i%lateRun+lateRun-1-i%lateRun, r.timeOf(i+lateRun)
		case writer == pairWriter && i%pairRun == missedBatch:
			batch, due = i+1, r.timeOf(i+1)
		case writer == pairWriter && i%pairRun == missedBatch+1:
			batch = i - 1
		}
		if !client.SleepUntil(ctx, time.UnixMilli(due)) {
			return
		}
		var series []prompb.TimeSeries
		for m := range metrics {
			for s := range seriesPerWriter {
				series = append(series, r.samples(m, writer, s, batch)...)
			}
		}
		body := encode(series)
		w := write{Writer: writer, Batch: batch, Sent: time.Now()}
		for w.Acked.IsZero() && ctx.Err() == nil {
			turn++
			err := gateways[turn%len(gateways)].client.Write(context.WithoutCancel(ctx), body, false) // so that none is in flight in the audit
			if err == nil {
				w.Acked = time.Now()
			} else if ctx.Err() == nil {
				w.Errors = append(w.Errors, err.Error())
				w.Rejected = w.Rejected || !client.Retryable(err)
				client.SleepUntil(ctx, time.Now().Add(100*time.Millisecond))
			}
		}
		if w.Acked.IsZero() {
			w.Abandoned = time.Now()
		}
		r.add(func() { r.Writes = append(r.Writes, w) })
	}
}

// panel is a query shape: a sum by writer over a window of one metric, as a range or at an instant.
type panel int

func (p panel) windowMillis() int64 { return 20_000 + 1000*int64(p) }

func (p panel) query(now int64) client.Query {
	q := client.Query{End: now, Expr: fmt.Sprintf("sum by (writer) (sum_over_time(ledger_%d[%dms]))", p%metrics, p.windowMillis())}
	if p%3 != 2 {
		q.Step, q.End = panelStep, now+panelStep-now%panelStep // the last step sees the newest sample
		q.Start = q.End - panelRange
	}
	return q
}

// ask sends queries open loop until ctx ends: the first panels, the newest ones, and one in eight with exact=true.
func (r *record) ask(ctx context.Context, gateways []*member, rng *rand.Rand) {
	var asking sync.WaitGroup
	defer asking.Wait()
	began := time.Now()
	for due := began; client.SleepUntil(ctx, due); due = due.Add(askEvery) {
		p := panel(rng.IntN(firstPanels))
		if born := int(due.Sub(began) / panelEvery); born > 0 && rng.IntN(5) == 0 {
			p = panel(firstPanels + born - 1 - rng.IntN(min(born, 6)))
		}
		q := p.query(due.UnixMilli())
		g := gateways[rng.IntN(len(gateways))]
		q.Exact = rng.IntN(8) == 0
		if q.Exact && q.Step > 0 {
			q.Start = r.Origin - r.Origin%panelStep
		}
		asking.Go(func() {
			a := read{Panel: p, Query: q, Gateway: g.id, Due: due, Sent: time.Now()}
			answer, err := g.client.Query(context.WithoutCancel(ctx), q, true)
			a.Answered = time.Now()
			a.decode(answer, err)
			r.add(func() { r.Reads = append(r.Reads, a) })
		})
	}
}
