package batch

import (
	"math"
	"slices"
	"sync"
	"time"
)

// Cut relates an entry to the one that it was cut from.
type Cut struct {
	defines      []int // of each that is left, its place in the whole
	wholeDefines int
	rejects      []Reject // the samples that were cut. Floats and histograms are each in order
}

// Span has the times of the first and the last sample that an entry has for a series.
type Span struct {
	Oldest, Newest int64
	Loaded         bool // all are from runs of History
}

// Historical reports whether the samples are a load of history at the time now.
func (s Span) Historical(now time.Time) bool {
	const lookback = 5 * time.Minute // A series with a later sample may not have ended, and a sender may carry it on.
	return (s.Loaded && s.Newest < now.Add(-lookback).UnixMilli()) || s.Newest < now.Add(-HistoryAge).UnixMilli()
}

// Spans returns one for each series that b defines.
func (b *Batch) Spans() []Span {
	b.buildDefines()
	spans := slices.Repeat([]Span{{math.MaxInt64, math.MinInt64, true}}, len(b.Defines))
	note := func(ref Ref, t int64, from Sender) {
		if ref.Provisional() {
			s := &spans[ref.Slot()]
			*s = Span{min(s.Oldest, t), max(s.Newest, t), s.Loaded && from.Replica == History}
		}
	}
	var done Run
	for _, run := range b.allRuns() {
		for _, f := range b.Floats[done.Floats:run.Floats] {
			note(f.Ref, f.T, run.Sender)
		}
		for _, h := range b.Histograms[done.Histograms:run.Histograms] {
			note(h.Ref, h.T, run.Sender)
		}
		done = run
	}
	return spans
}

// allRuns gives an entry that has none a single run, from no sender.
func (b *Batch) allRuns() []Run {
	if len(b.Runs) == 0 {
		return []Run{{Floats: len(b.Floats), Histograms: len(b.Histograms)}}
	}
	return b.Runs
}

// Under churn most entries have a new series, and so are cut.
var cutBuilders = sync.Pool{New: func() any { return new(Builder) }}

// Without returns an entry that is b without the defines for which refused has a cause, and their samples.
func (b *Batch) Without(refused []Cause) ([]byte, *Cut) {
	return b.WithoutSamples(refused, func(Ref, *Claim, float64) Cause { return 0 })
}

// WithoutSamples is Without that also takes out the samples whose refs are not provisional, and for which refuse has a cause.
// refuse gets a sample's claim or nil, and its value if it is a float.
func (b *Batch) WithoutSamples(refused []Cause, refuse func(Ref, *Claim, float64) Cause) ([]byte, *Cut) {
	b.buildDefines()
	out := cutBuilders.Get().(*Builder)
	defer cutBuilders.Put(out)
	out.Reset()
	c := &Cut{wholeDefines: len(b.Defines)}
	refs := make([]Ref, len(b.Defines))
	for i, lset := range b.Defines {
		if refused[i] == 0 {
			refs[i], c.defines = out.Define(lset), append(c.defines, i)
		}
	}
	keep := func(ref Ref, claim *Claim, v float64, x Reject) (Ref, bool) {
		if ref.Provisional() {
			x.Cause = refused[ref.Slot()]
			ref = refs[ref.Slot()]
		} else {
			x.Cause = refuse(ref, claim, v)
		}
		if x.Cause != 0 {
			c.rejects = append(c.rejects, x)
			return 0, false
		}
		return ref, true
	}
	var done Run
	for _, run := range b.allRuns() {
		out.From(run.Sender)
		for i := done.Floats; i < run.Floats; i++ {
			f := b.Floats[i]
			if ref, ok := keep(f.Ref, run.Claim, f.V, Reject{Index: i}); ok {
				out.Float(ref, f.T, f.V)
			}
		}
		for i := done.Histograms; i < run.Histograms; i++ {
			h := b.Histograms[i]
			if ref, ok := keep(h.Ref, run.Claim, 0, Reject{Index: i, Histogram: true}); ok {
				out.Histogram(ref, h.T, h.H, h.FH)
			}
		}
		done = run
	}
	for _, m := range b.Metadata {
		out.Metadata(m.Name, m.Metadata)
	}
	for _, s := range b.Exemplars {
		out.Exemplars(s)
	}
	for _, pin := range b.Pins {
		out.Pin(pin)
	}
	return out.Append(nil), c
}

// Restore turns the result of the entry that was left into that of the whole.
func (c *Cut) Restore(part Result, limit int64) Result {
	if part.Fenced {
		return part
	}
	whole := Result{Refs: slices.Repeat([]Ref{NoRef}, c.wholeDefines), Rejects: c.rejects, Limit: limit}
	whole.Unlisted = part.Unlisted
	whole.Verdict = part.Verdict
	whole.Grids = part.Grids
	for i, ref := range part.Refs {
		whole.Refs[c.defines[i]] = ref
	}
	var floats, histograms []int
	if len(part.Rejects) > 0 {
		floats, histograms = c.leftBefore(false), c.leftBefore(true)
	}
	for _, x := range part.Rejects {
		gaps := floats
		if x.Histogram {
			gaps = histograms
		}
		cutBefore, _ := slices.BinarySearch(gaps, x.Index+1)
		x.Index += cutBefore
		whole.Rejects = append(whole.Rejects, x)
	}
	return whole
}

// leftBefore returns, for each float or each histogram that was cut, how many were left before it.
func (c *Cut) leftBefore(histograms bool) (counts []int) {
	for _, x := range c.rejects {
		if x.Histogram == histograms {
			counts = append(counts, x.Index-len(counts))
		}
	}
	return counts
}
