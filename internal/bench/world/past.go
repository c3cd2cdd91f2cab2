package world

import (
	"fmt"
	"time"
)

// Past thins a store's oldest history, so that days of it load in minutes. Pods are replaced as often as ever, so it has all the
// series of those days and a fraction of their samples. The zero value thins nothing.
type Past struct {
	// End is the first scrape after the past. Before it, only scrapes whose index is a multiple of Stride are kept, and stale markers.
	End    int64 `json:"end"`
	Stride int64 `json:"stride"`
	// Metric, if set, is the only metric that has a past.
	Metric string `json:"metric,omitempty"`
}

// NewPast returns a past that ends at a time, with a scrape every so often.
func (w *World) NewPast(end time.Time, every time.Duration, metric string) (Past, error) {
	if every <= 0 || every%(Interval*time.Millisecond) != 0 {
		return Past{}, fmt.Errorf("the time between the past's scrapes must be a multiple of %v, not %v", Interval*time.Millisecond, every)
	}
	if metric != "" && w.byName[metric] == nil {
		return Past{}, fmt.Errorf("the fleet has no metric %q", metric)
	}
	return Past{End: end.UnixMilli() / Interval, Stride: every.Milliseconds() / Interval, Metric: metric}, nil
}

// Has reports whether a template's series have samples before End.
func (p Past) Has(t *Template) bool {
	return p.Metric == "" || t.Labels.Get("__name__") == p.Metric
}

// Next returns the first scrape from k on that is kept of a run. It is To or more if there is none.
func (p Past) Next(r Run, k int64) int64 {
	if k >= p.End {
		return k
	}
	next := min((k+p.Stride-1)/p.Stride*p.Stride, p.End)
	if stale := (r.Generation+1)*r.Source.life - r.Source.lifePhase; k <= stale {
		return min(next, stale)
	}
	return next
}

// Count returns about how many scrapes are kept of a run.
func (p Past) Count(r Run) int64 {
	thin := max(0, min(r.To, p.End)-r.From)
	return r.To - r.From - thin + thin/max(p.Stride, 1)
}
