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
// acknowledgements, so whoever has read it may count on them, however far behind the store is. A store that hid the
// series would make the check compare fewer steps, so each part also reads back its own.
const progressMetric = "tidemark_bench_loaded_ms"

// An announcement must show in answers from visibleAfter on, and until PromQL's lookback ends.
const visibleAfter, lookback = 15 * time.Second, 5 * time.Minute

type announcement struct {
	loaded int64
	acked  time.Time
}

// Querier answers queries, as *client.Client does.
type Querier interface {
	Query(ctx context.Context, q client.Query, keep bool) (client.Answer, error)
}

// Confer tells the other parts how far this one has written, and learns the same of them, every second until ctx ends.
// It speaks through the store. A failed exchange leaves the other parts' marks where they were. It returns an error
// if an answer lacked this part's progress, although the store had acknowledged that well before.
func (f *Feed) Confer(ctx context.Context, store Querier) (hidden error) {
	var told []announcement
	for f.cfg.Part.Of > 1 && ctx.Err() == nil {
		next := time.Now().Add(time.Second)
		if loaded := f.Loaded(); f.announce(ctx, loaded) == nil {
			told = append(told, announcement{loaded, time.Now()})
		}
		asked := time.Now()
		due := int64(0)
		for ; len(told) > 0 && asked.Sub(told[0].acked) > visibleAfter; told = told[1:] {
			if asked.Sub(told[0].acked) < lookback/2 {
				due = told[0].loaded
			}
		}
		if own, err := f.learn(ctx, store); err == nil && own < due && hidden == nil {
			hidden = fmt.Errorf("%s is %d for part %d, but %d was acknowledged over %v before", progressMetric, own, f.cfg.Part.Index, due, visibleAfter)
		}
		client.SleepUntil(ctx, next)
	}
	return hidden
}

func (f *Feed) announce(ctx context.Context, loaded int64) error {
	request := prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels:  []prompb.Label{{Name: model.MetricNameLabel, Value: progressMetric}, {Name: "part", Value: strconv.Itoa(f.cfg.Part.Index)}},
		Samples: []prompb.Sample{{Timestamp: time.Now().UnixMilli(), Value: float64(loaded)}},
	}}}
	plain, err := request.Marshal()
	if err != nil {
		return err
	}
	return f.cfg.Receiver.Write(ctx, s2.EncodeSnappy(nil, plain), false)
}

// learn moves the other parts' marks, and returns what the store says of this part.
func (f *Feed) learn(ctx context.Context, store Querier) (own int64, err error) {
	answer, err := store.Query(ctx, client.Query{Expr: progressMetric, End: time.Now().UnixMilli(), Exact: true}, true)
	if err != nil {
		return 0, err
	}
	var reply struct{ Data struct{ Result model.Vector } }
	if err := json.Unmarshal(answer.Body, &reply); err != nil {
		return 0, fmt.Errorf("decode the parts' progress: %w", err)
	}
	for _, sample := range reply.Data.Result {
		index, err := strconv.Atoi(string(sample.Metric["part"]))
		if err != nil {
			return 0, fmt.Errorf("decode the parts' progress: %w", err)
		}
		if index == f.cfg.Part.Index {
			own = int64(sample.Value)
		}
		for _, s := range f.senders {
			if !s.own && s.part == index {
				s.acked.Store(max(s.acked.Load(), int64(sample.Value)-s.lag))
			}
		}
	}
	return own, nil
}
