package halfpush

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/prompb"

	"harborline.example/tidemark/internal/bench/client"
)

// The metrics, named for what happens to their summaries.
const older, added, deleted = "older", "added", "deleted"

func exprOf(metric string) string { return "sum(" + metric + ")" }

// probe writes the number of the round to every series, and then asks for each metric's sum. A shard that is left out
// or behind makes that sum too small.
type probe struct {
	*client.Client
	series          int
	at              int64 // the time of the latest round
	writes, answers int

	mu     sync.Mutex
	counts map[string]int
}

func newProbe(url string, series int) (*probe, error) {
	c, err := client.New(client.Config{QueryURLs: []string{url}})
	return &probe{Client: c, series: series, counts: map[string]int{}}, err
}

func (p *probe) write(ctx context.Context) error {
	p.at, p.writes = time.Now().UnixMilli(), p.writes+1
	var req prompb.WriteRequest
	for _, metric := range []string{older, added, deleted} {
		for i := range p.series {
			req.Timeseries = append(req.Timeseries, prompb.TimeSeries{
				Labels:  []prompb.Label{{Name: model.MetricNameLabel, Value: metric}, {Name: "i", Value: strconv.Itoa(i)}},
				Samples: []prompb.Sample{{Timestamp: p.at, Value: float64(p.writes)}},
			})
		}
	}
	body, err := req.Marshal()
	if err != nil {
		return err
	}
	return p.Write(ctx, snappy.Encode(nil, body), false)
}

// run probes until something is wrong, or ctx ends.
func (p *probe) run(ctx context.Context) error {
	for client.SleepUntil(ctx, time.Now().Add(500*time.Millisecond)) {
		if err := p.write(ctx); err != nil {
			return fmt.Errorf("a write failed: %w", err)
		}
		for _, metric := range []string{older, added, deleted} {
			if err := p.ask(ctx, metric); err != nil {
				return fmt.Errorf("%s: %w", exprOf(metric), err)
			}
		}
	}
	return nil
}

func (p *probe) ask(ctx context.Context, metric string) error {
	a, err := p.Query(ctx, client.Query{Expr: exprOf(metric), End: p.at}, true)
	if err != nil {
		return err
	}
	var body struct{ Data struct{ Result model.Vector } }
	if err := json.Unmarshal(a.Body, &body); err != nil {
		return err
	}
	switch want, got := p.writes*p.series, body.Data.Result; {
	case len(got) != 1 || got[0].Value != model.SampleValue(want):
		return fmt.Errorf("the sum should be %d: %s", want, a.Body)
	case metric == older && a.Path != "summary":
		return fmt.Errorf("an older summary stopped serving: %s", a.Body)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.answers++
	p.counts[answerKind(metric, a.Path, a.PlanVersion)]++
	return nil
}

// answerKind is a key of Push.Answers.
func answerKind(metric, path string, version uint64) string {
	return fmt.Sprintf("%s/%s/v%d", metric, path, version)
}

func (p *probe) takeCounts() map[string]int {
	p.mu.Lock()
	defer p.mu.Unlock()
	counts := p.counts
	p.counts = map[string]int{}
	return counts
}
