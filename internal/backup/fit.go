package backup

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/fault"
)

// Span is the times that the operator asked to load, in milliseconds. Both ends are inclusive.
type Span struct{ From, To int64 }

// AllTime leaves nothing out.
var AllTime = Span{math.MinInt64, math.MaxInt64}

// within returns the indexes of the first of sorted times that is in s, and of the first after it.
func (s Span) within(times []int64) (from, to int) {
	from, _ = slices.BinarySearch(times, s.From)
	to, found := slices.BinarySearch(times, s.To)
	if found {
		to++
	}
	return from, max(from, to)
}

// excess is a frame.Sink that counts the samples in a span, which retention would not keep.
type excess struct {
	span            Span
	samples, oldest int64
	isLeast         bool // There may be more, since the count was cut short.
}

// tooOld returns the part of the wanted span that retention does not keep. It may be empty.
func (l *loader) tooOld() Span {
	if l.span.From >= l.result.Floor {
		return Span{0, -1}
	}
	return Span{l.span.From, min(l.span.To, l.result.Floor-1)}
}

func (e *excess) Add(s *frame.Series) error {
	if from, to := e.span.within(s.T); from < to {
		e.note(int64(to-from), s.T[from])
	}
	return nil
}

func (*excess) Describe(frame.Metadata) error { return nil }

func (e *excess) note(samples, oldest int64) {
	if samples > 0 && (e.samples == 0 || oldest < e.oldest) {
		e.oldest = oldest
	}
	e.samples += samples
}

// refuse fails if e holds any sample, and says what would make the load fit.
func (l *loader) refuse(e excess) error {
	if e.samples == 0 {
		return nil
	}
	const day = 24 * time.Hour
	floor := time.UnixMilli(l.result.Floor).UTC()
	// Both suggestions must still work when the operator has typed them, though retention has moved on.
	enough := l.cluster.Time.Sub(time.UnixMilli(e.oldest)).Truncate(day) + 2*day
	from := floor.Add(min(l.cluster.Time.Sub(floor)/10, 15*time.Minute)).Truncate(time.Second)
	count := humanize.Comma(e.samples)
	if e.isLeast {
		count = "at least " + count
	}
	return fault.Invalid("nothing was written: %s of %s samples are from before %s, where the cluster's retention ends, and the oldest is from %s. "+
		"To keep them, load them into a new cluster with --retention %s or more. To leave them out, add --from %s",
		count, humanize.Comma(l.Progress.Total.Load()), floor.Format(time.RFC3339),
		time.UnixMilli(e.oldest).UTC().Format(time.RFC3339), model.Duration(enough), from.Format(time.RFC3339))
}

// newLoader waits until the cluster knows where its retention ends, which a new one does not.
func (j *Job) newLoader(ctx context.Context, span Span, samples int64) (*loader, error) {
	d, err := j.begin(ctx, describe)
	for deadline := time.Now().Add(j.Timeout); err == nil && d.Floor == 0; d, err = describe(ctx, j.call) {
		why := "the cluster has not yet agreed on the time"
		if time.Now().After(deadline) {
			return nil, fault.Refused("%s", why)
		}
		j.Progress.Waiting.Store(&why)
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(firstPause):
		}
	}
	j.Progress.Total.Store(samples)
	return &loader{Job: j, span: span, path: writePath + keepReplica, cluster: d, result: Loaded{Floor: d.Floor}}, err
}
