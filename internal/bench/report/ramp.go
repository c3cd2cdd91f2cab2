package report

import (
	"fmt"
	"io"
	"math"
)

// LimitMillis is the p99 wait under which a rate holds.
const LimitMillis = 1000

// Ramp is the rates that were tried in a search for the highest, in order. The first is the timed part's.
type Ramp []Step

// Step is how one rate went.
type Step struct {
	// PerMinute is the rate that was set, and Sent the one that the timed stretch had.
	PerMinute float64 `json:"queries_per_minute"`
	Sent      float64 `json:"sent_per_minute"`
	Waits     Latency `json:"waits"`
	SendDelay Latency `json:"send_delay"`
	// Refused counts the failures that were answers of 503.
	Refused      int  `json:"refused"`
	WritesBehind bool `json:"writes_behind,omitempty"`
	// Cores are the system's. OwnLoad is the share of its own cores that the benchmark used.
	Cores   float64 `json:"cores"`
	OwnLoad float64 `json:"benchmark_load"`
}

// Held reports whether the system kept up.
func (s *Step) Held() bool {
	ms, _ := s.Waits.Millis(0.99)
	return ms < LimitMillis && !s.WritesBehind
}

// ownLimit reports whether the benchmark may have been what did not keep up.
func (s *Step) ownLimit() bool {
	ms, _ := s.SendDelay.Millis(0.99)
	return ms > LimitMillis/10 || s.OwnLoad > 0.9
}

// Verdict says in a few words how the step went.
func (s *Step) Verdict() string {
	switch {
	case s.Held():
		return "held"
	case s.ownLimit():
		return "the benchmark was the limit"
	case s.WritesBehind:
		return "writes fell behind"
	}
	return "too slow"
}

// bounds returns the step with the highest rate that held, and the one with the lowest rate that did not. Either may be nil.
func (r Ramp) bounds() (held, failed *Step) {
	for i := range r {
		switch s := &r[i]; {
		case s.Held() && (held == nil || s.PerMinute > held.PerMinute):
			held = s
		case !s.Held() && (failed == nil || s.PerMinute < failed.PerMinute):
			failed = s
		}
	}
	return held, failed
}

// Next returns the rate to try after one or more steps.
func (r Ramp) Next() float64 {
	held, failed := r.bounds()
	switch {
	case held == nil:
		return failed.PerMinute / 2
	case failed != nil:
		return math.Sqrt(held.PerMinute * failed.PerMinute)
	}
	if ms, _ := held.Waits.Millis(0.99); ms < LimitMillis/10 {
		return 4 * held.PerMinute
	}
	return 2 * held.PerMinute
}

// String gives the highest rate that held.
func (r Ramp) String() string {
	switch held, failed := r.bounds(); {
	case len(r) == 0:
		return "-"
	case held == nil:
		return fmt.Sprintf("under %.0f", failed.PerMinute)
	case failed == nil:
		return fmt.Sprintf("at least %.0f", held.PerMinute)
	case failed.ownLimit():
		return fmt.Sprintf("at least %.0f: the benchmark was the limit", held.PerMinute)
	default:
		return fmt.Sprintf("%.0f, not %.0f", held.PerMinute, failed.PerMinute)
	}
}

func (r Ramp) print(out io.Writer) {
	if len(r) == 0 {
		return
	}
	table(out, func(w io.Writer) {
		fmt.Fprintln(w, "queries a minute\tsent\tp50\tp90\tp99\tfailed\trefused\tsummary\tcores\tsend delay p99\tbenchmark's load\t")
		for i := range r {
			s := &r[i]
			fmt.Fprintf(w, "%.0f\t%.0f\t%s\t%s\t%s\t%d\t%d\t%.0f%%\t%.1f\t%s\t%.0f%%\t%s\n", s.PerMinute, s.Sent,
				s.Waits.Percentile(0.5), s.Waits.Percentile(0.9), s.Waits.Percentile(0.99), s.Waits.Failed, s.Refused,
				100*s.Waits.Share("summary"), s.Cores, s.SendDelay.Percentile(0.99), 100*s.OwnLoad, s.Verdict())
		}
	})
	fmt.Fprintf(out, "Highest queries a minute with p99 under 1 s: %s\n\n", r)
}
