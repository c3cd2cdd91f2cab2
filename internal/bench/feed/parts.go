package feed

import (
	"context"
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/prompb"

	"harborline.example/tidemark/internal/bench/client"
)

// progressMetric has a series for each part, whose value is that part's Loaded. A part writes it only after those
// acknowledgements, so whoever has read it may count on them, however far behind the store is. A store that hides the
// series makes the check compare fewer steps, and never blames a right answer.
const progressMetric = "tidemark_bench_loaded_ms"

// Querier answers queries, as *client.Client does.
type Querier interface {
	Query(ctx context.Context, q client.Query, keep bool) (client.Answer, error)
}

// Confer tells the other parts how far this one has written, and learns the same of them, every second until ctx ends.
// It speaks through the store. A failed exchange leaves the other parts' marks where they were.
func (f *Feed) Confer(ctx context.Context, store Querier) {
	for f.cfg.Part.Of > 1 && ctx.Err() == nil {
		next := time.Now().Add(time.Second)
		_ = f.announce(ctx)
		_ = f.learn(ctx, store)
		client.SleepUntil(ctx, next)
	}
}

func (f *Feed) announce(ctx context.Context) error {
	request := prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels:  []prompb.Label{{Name: model.MetricNameLabel, Value: progressMetric}, {Name: "part", Value: strconv.Itoa(f.cfg.Part.Index)}},
		Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli(), Value: float64(f.Loaded())}},
	}}}
	plain, err := request.Marshal()
	if err != nil {
		return err
	}
	return f.cfg.Receiver.Write(ctx, s2.EncodeSnappy(nil, plain), false)
}

func (f *Feed) learn(ctx context.Context, store Querier) error {
	answer, err := store.Query(ctx, client.Query{Expr: progressMetric, End: time.Now().UnixMilli(), Exact: true}, true)
	if err != nil {
		return err
	}
	var reply struct{ Data struct{ Result model.Vector } }
	if err := json.Unmarshal(answer.Body, &reply); err != nil {
		return fmt.Errorf("decode the parts' progress: %w", err)
	}
	for _, sample := range reply.Data.Result {
		index, err := strconv.Atoi(string(sample.Metric["part"]))
		if err != nil {
			return fmt.Errorf("decode the parts' progress: %w", err)
		}
		for i, s := range f.senders {
			if !s.own && (Part{index, f.cfg.Part.Of}).Owns(i) {
				s.acked.Store(max(s.acked.Load(), int64(sample.Value)-s.lag))
			}
		}
	}
	return nil
}
