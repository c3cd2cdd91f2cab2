package backup

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"

	"harborline.example/tidemark/internal/backup/frame"
)

// fewSamples are too few to show a series' interval, without which a shard cannot tell a scrape that two replicas have from two scrapes.
const fewSamples = 2

// intervals is a frame.Sink for the series of targetMetric. It holds the seconds between the scrapes of each job and instance.
type intervals map[[2]string]uint16

func targetOf(lset labels.Labels) [2]string {
	return [2]string{lset.Get(model.JobLabel), lset.Get(model.InstanceLabel)}
}

func readIntervals(ctx context.Context, blocks []*tsdb.Block, ms []*labels.Matcher, extra labels.Labels) (intervals, error) {
	all, targets := intervals{}, labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, targetMetric)
	return all, readShare(ctx, blocks, &storage.SelectHints{Start: math.MinInt64, End: math.MaxInt64}, append(slices.Clip(ms), targets), extra, all)
}

// Add keeps the shortest that a target has had, by which the fewest samples are left out.
func (all intervals) Add(s *frame.Series) error {
	if len(s.T) <= fewSamples {
		return nil
	}
	gaps := make([]int64, len(s.T)-1)
	for i := range gaps {
		gaps[i] = s.T[i+1] - s.T[i]
	}
	slices.Sort(gaps)
	seconds := uint16(min(max((gaps[(len(gaps)-1)/2]+500)/1000, 1), math.MaxUint16))
	if target := targetOf(s.Labels); all[target] == 0 || seconds < all[target] {
		all[target] = seconds
	}
	return nil
}

func (intervals) Describe(frame.Metadata) error { return nil }

// of returns the interval that a shard must be told with some samples, or 0.
func (all intervals) of(lset labels.Labels, samples int) uint16 {
	if samples > fewSamples {
		return 0
	}
	return all[targetOf(lset)]
}
