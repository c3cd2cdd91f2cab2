package storm

import (
	"fmt"
	"io"

	"harborline.example/tidemark/internal/bench/report"
)

// Result is what a storm showed.
type Result struct {
	Config Config         `json:"config"`
	Run    *report.Report `json:"run"`

	Flood report.Latency `json:"flood"`
	// Answered and Refused are parts of the flood. The rest timed out, or failed for another reason than overload.
	Answered report.Latency `json:"answered"`
	Refused  report.Latency `json:"refused"`
	Seconds  []Second       `json:"seconds"`
	// To95 is the first second of the storm in which summaries served 95% of its queries, or -1.
	To95 int `json:"seconds_to_95_percent"`
	// AfterMinute is the share that summaries served from the 60th second on.
	AfterMinute float64 `json:"summary_share_after_a_minute"`

	// Before, During and After are the refreshes of the dashboards that were open before the storm.
	Before           report.Latency `json:"established_before"`
	During           report.Latency `json:"established_during"`
	After            report.Latency `json:"established_after"`
	RulesBefore      report.Latency `json:"rules_before"`
	RulesDuring      report.Latency `json:"rules_during"`
	RulesAfter       report.Latency `json:"rules_after"`
	ControllerBefore ControllerUse  `json:"controller_before"`
	ControllerDuring ControllerUse  `json:"controller_during"`
	Plan             PlanChurn      `json:"plan"`
	Quiet            []Adaptation   `json:"quiet"`
}

// Second counts the flood's queries that were due in one second.
type Second struct {
	Due     int `json:"due"`
	Summary int `json:"summary"`
	Failed  int `json:"failed"`
	// Established is the longest wait, in milliseconds, of an established dashboard that was due in that second.
	Established int64 `json:"slowest_established_ms"`
}

// ControllerUse is the most that any one controller used. It is measured only for those on this machine.
type ControllerUse struct {
	Measured bool    `json:"measured"`
	Cores    float64 `json:"cores"`
	// BytesPerSecond is all that the process read, from sockets and files.
	BytesPerSecond float64 `json:"inbound_bytes_per_second"`
}

// PlanChurn is how the plan changed during the storm.
type PlanChurn struct {
	Versions          uint64  `json:"versions"`
	VersionsPerMinute float64 `json:"versions_per_minute"`
	Summaries         int     `json:"summaries"`
	Added             int     `json:"added"`
	Removed           int     `json:"removed"`
	// AddedAgain counts the summaries whose expression had left the plan and came back.
	AddedAgain int `json:"removed_and_added_again"`
}

// Adaptation times promise 5 for one shape, to about a second.
type Adaptation struct {
	Expr   string `json:"expr"`
	Misses int    `json:"misses"`
	Served bool   `json:"served"`
	// ToCoverage runs from the third miss until the summary covers the range, and ToAnswer from then to its first answer.
	ToCoverage float64 `json:"seconds_to_coverage"`
	ToAnswer   float64 `json:"seconds_from_coverage_to_answer"`
}

func (r *Result) summarize() {
	r.To95 = -1
	var late Second
	for i, s := range r.Seconds {
		if r.To95 < 0 && s.Due > 0 && 100*s.Summary >= 95*s.Due {
			r.To95 = i
		}
		if i >= 60 {
			late.Due = late.Due + s.Due
			late.Summary = late.Summary + s.Summary
		}
	}
	r.AfterMinute = float64(late.Summary) / float64(max(1, late.Due))
}

// Print writes the run's report and then the storm's figures.
func (r *Result) Print(out io.Writer) {
	r.Run.Print(out)
	fmt.Fprintln(out)
	if r.Flood.Count > 0 {
		r.printFlood(out)
	}
	p := r.Plan
	fmt.Fprintf(out, "Plan: %.1f versions a minute; %d summaries at the end, %d added, %d removed, %d removed and added again\n",
		p.VersionsPerMinute, p.Summaries, p.Added, p.Removed, p.AddedAgain)
	r.ControllerBefore.print(out, "before")
	r.ControllerDuring.print(out, "during")
	for i, a := range r.Quiet {
		if a.Served {
			fmt.Fprintf(out, "Quiet shape %d: %.1f s from the third miss to coverage, %.1f s more to the first summary answer\n", i+1, a.ToCoverage, a.ToAnswer)
		} else {
			fmt.Fprintf(out, "Quiet shape %d: no summary answer after %d misses\n", i+1, a.Misses)
		}
	}
}

func (r *Result) printFlood(out io.Writer) {
	fmt.Fprintf(out, "Storm: %d queries, %d failed or refused; p50 %s ms, p99 %s ms\n",
		r.Flood.Count, r.Flood.Failed, r.Flood.Percentile(0.5), r.Flood.Percentile(0.99))
	fmt.Fprintf(out, "Storm answered: %.1f a second, p50 %s ms, p99 %s ms; refused for overload: %d, p99 %s ms\n",
		float64(r.Answered.Count)/r.Config.Length.Seconds(), r.Answered.Percentile(0.5), r.Answered.Percentile(0.99), r.Refused.Count, r.Refused.Percentile(0.99))
	if r.To95 < 0 {
		fmt.Fprintln(out, "Summaries never served 95% of it")
	} else {
		fmt.Fprintf(out, "Summaries served 95%% of it after %d s\n", r.To95)
	}
	if len(r.Seconds) > 61 {
		fmt.Fprintf(out, "After the first minute they served %.1f%%\n", 100*r.AfterMinute)
	}
	fmt.Fprintf(out, "Established dashboards: p99 %s ms before, %s ms during, when %d of %d failed\n",
		r.Before.Percentile(0.99), r.During.Percentile(0.99), r.During.Failed, r.During.Count)
	fmt.Fprintf(out, "Rules: p99 %s ms before, %s ms during, when %d of %d failed\n",
		r.RulesBefore.Percentile(0.99), r.RulesDuring.Percentile(0.99), r.RulesDuring.Failed, r.RulesDuring.Count)
	if r.After.Count > 0 {
		fmt.Fprintf(out, "From %v after it: p99 %s ms for those dashboards, %s ms for rules\n", recovery, r.After.Percentile(0.99), r.RulesAfter.Percentile(0.99))
	}
}

func (u ControllerUse) print(out io.Writer, when string) {
	if u.Measured {
		fmt.Fprintf(out, "Busiest controller %s: %.3f cores, %.1f kB a second inbound\n", when, u.Cores, u.BytesPerSecond/1000)
	}
}
