package eval

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/tenant/block"
)

// resultBytes is what a recorded series takes beside its labels, until it is written.
const resultBytes = 200

var errDuplicateSeries = errors.New("vector contains metrics with the same labelset after applying rule labels")

// Recording is what a recording rule carries from one evaluation to the next.
type Recording struct {
	Series SeriesSet
	At     int64 // the time of their latest samples
	// Unlisted says that Series is not known. They are then all of the metric that have a sample at exactly that time.
	Unlisted bool
}

// listed returns a Recording whose series are known. Its errors are Transient.
func (e *Evaluator) listed(ctx context.Context, g *ruleset.Group, selector string, r Recording) (Recording, error) {
	if !r.Unlisted {
		return r, nil
	}
	stored, err := e.Vector(ctx, Instant(g, fmt.Sprintf("last_over_time(%s[1ms])", selector), r.At))
	if Transient(err) {
		return r, err
	}
	set := make(SeriesSet, len(stored))
	for _, s := range stored {
		set[s.Metric.Hash()] = s.Metric
	}
	return Recording{Series: set, At: r.At}, nil
}

// Recorded is the outcome of Record.
type Recorded struct {
	Tally
	Output Output
	After  Recording
	// FailedAt is the times of the samples that the failed evaluations would have had.
	FailedAt []int64
	// RefusedAt is those of them whose query may yet succeed on the same samples, and Refusal is why the first did not.
	RefusedAt []int64
	Refusal   error
}

func (r *Recorded) fail(at int64, err error) {
	r.note(err)
	r.FailedAt = append(r.FailedAt, at)
	if fault.KindOf(err) == fault.KindLimit || errors.Is(err, block.ErrBlocked) {
		r.RefusedAt = append(r.RefusedAt, at)
		r.Refusal = cmp.Or(r.Refusal, err)
	}
}

// Record evaluates a recording rule. Its errors are Transient. A failed evaluation writes nothing and ends no series.
// As in Prometheus, an invalid histogram, such as one with a negative bucket, is an error that ends only its own series.
func (e *Evaluator) Record(ctx context.Context, task Task, before Recording) (Recorded, error) {
	g := task.Rule.Group
	known, err := e.listed(ctx, g, task.Rule.Output().String(), before)
	if err != nil {
		return Recorded{}, err
	}
	if before.Unlisted {
		maps.DeleteFunc(known.Series, func(_ uint64, series labels.Labels) bool { return !task.Rule.MayWrite(series) })
	}
	res := Recorded{After: known}
	out := newAppender(known.Series)
	var series []labels.Labels
	var hashes []uint64
	task.admit = e.admitSeries(task)
	err = e.eachStep(ctx, task, out, func(t table, i int) {
		if i == 0 {
			res.Series = max(res.Series, len(t.series))
			series, hashes = relabel(task.Rule, t.series)
		}
		err := t.err
		if err == nil {
			err = checkRecorded(t.steps[i], hashes, g.Spec.Limit)
		}
		at := t.span.At(i) - g.Offset
		if err != nil {
			res.fail(at, err)
			return
		}
		res.After.At = at
		for _, p := range t.steps[i] {
			if invalid := p.validate(); invalid != nil {
				err = fmt.Errorf("%s: %w", series[p.series], invalid)
				continue
			}
			out.add(hashes[p.series], series[p.series], at, p)
		}
		res.note(err)
		out.endStep(res.After.At)
	})
	if err != nil {
		return res, err
	}
	err = e.markUnnamed(ctx, g, task.Rule.Name, before.At, out)
	res.Output = out.out
	res.After.Series = out.live
	return res, err
}

// admitSeries returns a Task.admit that charges for each result as it will be with the rule's name and labels.
func (e *Evaluator) admitSeries(task Task) func([]labels.Labels) error {
	var charged int64
	return func(results []labels.Labels) error {
		bytes := int64(len(results)) * int64(resultBytes+len(task.Rule.Name)+int(task.Rule.Labels.ByteSize()))
		for _, series := range results {
			bytes += int64(series.ByteSize())
		}
		if e.MaxResultBytes > 0 && bytes > e.MaxResultBytes {
			return fmt.Errorf("its %d series would take %d MiB with their labels, which is over the %d that the gateway's --memory allows",
				len(results), bytes>>20, e.MaxResultBytes>>20)
		}
		if task.Afford == nil {
			return nil
		}
		err := task.Afford(bytes)
		if err != nil && charged > 0 { // It may be in its own way.
			return errEnough
		}
		charged += bytes
		return err
	}
}

// markUnnamed looks up the labels of the ended series that are known only by hash.
func (e *Evaluator) markUnnamed(ctx context.Context, g *ruleset.Group, metric string, writtenAt int64, out *appender) error {
	if len(out.unnamed) == 0 {
		return nil
	}
	stored, err := e.Vector(ctx, Instant(g, selectorOf(metric), writtenAt))
	if Transient(err) {
		return err
	}
	for _, s := range stored { // After any other error the series end as unmarked ones do, in five minutes.
		if endedAt, ok := out.unnamed[s.Metric.Hash()]; ok {
			out.out.MarkStale(s.Metric, endedAt)
		}
	}
	return nil
}

// End returns stale markers at the time endAt for the last series of a rule that has been removed. It leaves out those that
// have had a sample since, up to the time now, because a renamed rule or group has taken them over.
func (e *Evaluator) End(ctx context.Context, g *ruleset.Group, metric string, last Recording, endAt, now int64) (out Output, _ error) {
	last, err := e.listed(ctx, g, selectorOf(metric), last)
	if err != nil {
		return out, err
	}
	text := fmt.Sprintf("%[1]s offset %[2]dms unless last_over_time(%[1]s[%[2]dms])", selectorOf(metric), max(now-last.At, 1))
	abandoned, err := e.Vector(ctx, Instant(g, text, now))
	if Transient(err) {
		return out, err
	}
	for _, s := range abandoned {
		if _, ok := last.Series[s.Metric.Hash()]; ok {
			out.MarkStale(s.Metric, endAt)
		}
	}
	return out, nil
}

func selectorOf(metric string) string { return fmt.Sprintf("{%s=%q}", model.MetricNameLabel, metric) }

func relabel(r *ruleset.Rule, results []labels.Labels) (series []labels.Labels, hashes []uint64) {
	series = make([]labels.Labels, len(results))
	hashes = make([]uint64, len(results))
	b := labels.NewBuilder(labels.EmptyLabels())
	for i, result := range results {
		b.Reset(result)
		b.Set(model.MetricNameLabel, r.Name)
		r.Labels.Range(func(l labels.Label) { b.Set(l.Name, l.Value) })
		series[i] = b.Labels()
		hashes[i] = series[i].Hash()
	}
	return series, hashes
}

func checkRecorded(points []point, hashes []uint64, limit int) error {
	seen := make(map[uint64]bool, len(points))
	for _, p := range points {
		if seen[hashes[p.series]] {
			return errDuplicateSeries
		}
		seen[hashes[p.series]] = true
	}
	if limit > 0 && len(points) > limit {
		return fmt.Errorf("exceeded limit of %d with %d series", limit, len(points))
	}
	return nil
}
