package route

import (
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/batch"
)

// lookback is for how long a query finds a series after its last sample.
const lookback = 5 * time.Minute

// end is a stale marker for a series that may exist.
type end struct {
	from  batch.Sender
	shard cluster.ShardID
	t     int64
	v     float64
}

// FollowsRelease reports whether a query at some time could find a sample that an earlier release stored. None of those
// runs beside this gateway.
func (w *Writer) FollowsRelease(t int64) bool {
	return t <= w.started.Add(MaxAhead+lookback).UnixMilli()
}

// End says that a sample of an ExclusiveBody had other labels in an earlier release. inUse is as for batch.End.
func (r *Request) End(former labels.Labels, t int64, inUse bool) {
	if t < r.oldest || t > r.newest {
		return
	}
	hi, lo := wire.SeriesKey(former)
	from, v := batch.End(hi, lo, inUse)
	r.streams.ends = append(r.streams.ends, end{from, r.layout.ShardOf(former), t, v})
}

// CommitEnds follows a Commit that has stored the valid samples. It ends their former series, so that a query does not find both.
func (r *Request) CommitEnds() error {
	if len(r.streams.ends) == 0 {
		return nil
	}
	// The limit is for what the sender can know of, so these only wait for their memory.
	if err := r.Reserve(min(r.size+r.held+int64(len(r.streams.ends))*(seriesBytes+2*floatBytes), r.w.MaxRequest())); err != nil {
		return err
	}
	r.streams.seeks = nil
	for _, e := range r.streams.ends {
		r.addSeek(seek{from: e.from}, e.shard, e.t, e.v)
	}
	if err := r.exchange(); err != nil {
		return err
	}
	r.w.witness.keep()
	return nil
}
