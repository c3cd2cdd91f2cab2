package chaos

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"harborline.example/tidemark/internal/bench/mixed"
	"harborline.example/tidemark/internal/bench/report"
)

type span struct{ from, to time.Time }

func (s span) length() time.Duration { return s.to.Sub(s.from) }
func (s span) overlaps(o span) bool  { return s.common(o).length() >= 0 }

func (s span) common(o span) span {
	if o.from.After(s.from) {
		s.from = o.from
	}
	if o.to.Before(s.to) {
		s.to = o.to
	}
	return s
}

// Episode is one fault, from its injection until the cluster was whole again, or the calm before the first.
type Episode struct {
	Fault   string   `json:"fault"`
	Victims []string `json:"victims"`
	Note    string   `json:"note,omitempty"`
	// The fault Began and Ended. Then every member was Ready, and then every shard was in sync in its place, or Whole.
	Began time.Time `json:"began"`
	Ended time.Time `json:"ended"`
	Ready time.Time `json:"ready"`
	Whole time.Time `json:"whole"`

	// Queries are Harborline's panels if there are any, and else the ledger's.
	Queries report.Latency `json:"queries"`
	// Served are those of them that a summary had answered before the episode. New dashboards miss, fault or no fault.
	Served report.Latency `json:"served"`
	// Errors counts the failed queries of both Harborline and the ledger, by their text.
	Errors map[string]int `json:"errors,omitempty"`
	// LongestWrite is the longest that a batch of the ledger took to be acknowledged, with its retries.
	LongestWrite time.Duration `json:"longest_write_ns"`
	// PeakMemory is the most that any member had resident, files aside. Cores is what all used in the gap afterwards.
	PeakMemory uint64  `json:"peak_memory"`
	Cores      float64 `json:"cores_after"`

	harm         harm
	stopsPlanner bool
	absent       []absence
	unrouted     absence // when a load balancer would have sent a gateway nothing
}

type absence struct {
	member string
	span
}

func (e *Episode) span() span { return span{e.Began, e.Whole} }

// excuses reports whether the fault allows a query to a gateway to fail.
func (e *Episode) excuses(query span, id string) bool {
	if a := e.unrouted; a.member != "" && (id == a.member || id == "") && a.overlaps(span{query.from, query.from}) {
		return true
	}
	if e.harm != oneGateway {
		return e.harm != timeOnly
	}
	is := func(victim string) bool { return victim == id || (id == "" && strings.HasPrefix(victim, gateway)) }
	return slices.ContainsFunc(e.Victims, is) ||
		slices.ContainsFunc(e.absent, func(a absence) bool { return is(a.member) && a.overlaps(query) })
}

// summaryKept is how long an unused summary stays, unless it has had to come back.
const summaryKept = 10 * time.Minute

// servedAt returns the grids on which each expression is owed a summary at some time: one has answered it, and it has not gone
// unasked for summaryKept since.
func servedAt(now time.Time, queries []outcome) map[string][]grid {
	asked := map[string]map[grid]time.Time{}
	for _, o := range slices.SortedFunc(slices.Values(queries), func(a, b outcome) int { return a.Answered.Compare(b.Answered) }) {
		if !o.Answered.Before(now) {
			break
		}
		if asked[o.Expr] == nil {
			asked[o.Expr] = map[grid]time.Time{}
		}
		for g, last := range asked[o.Expr] {
			if o.Grid.within(g) && o.Answered.Sub(last) < summaryKept {
				asked[o.Expr][g] = o.Answered
			}
		}
		if o.Path == "summary" {
			asked[o.Expr][o.Grid] = o.Answered
		}
	}
	served := map[string][]grid{}
	for expr, grids := range asked {
		for g, last := range grids {
			if now.Sub(last) < summaryKept {
				served[expr] = append(served[expr], g)
			}
		}
	}
	return served
}

// measure covers the episode and the gap after it.
func (e *Episode) measure(r *record, gap time.Duration) {
	measured := span{e.Began, e.Whole.Add(gap)}
	queries := r.Panels
	for _, a := range r.Reads {
		if len(r.Panels) == 0 && !a.Query.Exact {
			queries = append(queries, outcome{a.Due, a.Answered, a.Query.Expr, a.Path, a.Err, gridOf(a.Query)})
		}
	}
	served := servedAt(e.Began, queries)
	for _, o := range queries {
		if measured.overlaps(span{o.Answered, o.Answered}) {
			e.Queries.Add(o.Answered.Sub(o.Due), o.Path, o.Err != "")
			if slices.ContainsFunc(served[o.Expr], o.Grid.within) {
				e.Served.Add(o.Answered.Sub(o.Due), o.Path, o.Err != "")
			}
		}
	}
	e.Errors = map[string]int{}
	note := func(err string, at time.Time) {
		if err != "" && measured.overlaps(span{at, at}) {
			e.Errors[err]++
		}
	}
	for _, o := range r.Panels {
		note(o.Err, o.Answered)
	}
	for _, a := range r.Reads {
		note(a.Err, a.Answered)
	}
	for _, w := range r.Writes {
		if measured.overlaps(span{w.Acked, w.Acked}) {
			e.LongestWrite = max(e.LongestWrite, w.Acked.Sub(w.Sent))
		}
	}
}

// Result is the outcome of a run.
type Result struct {
	Seed     uint64     `json:"seed"`
	Calm     *Episode   `json:"calm"`
	Episodes []*Episode `json:"episodes"`
	// Writes counts the ledger's acknowledged batches, and Answers its checked answers by path.
	Writes  int            `json:"writes"`
	Answers map[string]int `json:"answers"`
	// Findings holds what went wrong, by the promise that it breaks.
	Findings map[string][]string `json:"findings"`
	// Mixed says how much of the mixed load was checked, if it ran.
	Mixed *mixed.Report `json:"mixed,omitempty"`
	// Trend is empty except in a soak.
	Trend Trend `json:"trend,omitempty"`
	// Harborline is nil at scale 0.
	Harborline *report.Report `json:"harborline,omitempty"`
}

// Verdict is an error if there is any finding, or a fault missed a target for its recovery.
func (r *Result) Verdict() error {
	if len(r.Findings) > 0 {
		return fmt.Errorf("seed %d broke %d promises", r.Seed, len(r.Findings))
	}
	for _, e := range r.Episodes {
		if missed := r.missed(e); len(missed) > 0 {
			return fmt.Errorf("seed %d kept every promise, but %s at %s missed the targets %v", r.Seed, e.Fault, clock(e.Began), missed)
		}
	}
	return nil
}

// missed lists the targets that an episode of one killed or paused node did not meet.
func (r *Result) missed(e *Episode) (missed []string) {
	switch e.Fault {
	case "absent-node", "absent-and-restart", "crash-loop", "stutter-node":
		if e.Whole.Sub(e.Ended) > time.Minute {
			missed = append(missed, "whole")
		}
		if e.LongestWrite > 5*time.Second {
			missed = append(missed, "writes")
		}
		return missed
	}
	if !slices.Contains([]string{"kill-node", "restart-node", "pause-node"}, e.Fault) {
		return nil
	}
	normal, _ := r.Calm.Queries.Millis(0.99)
	p99, _ := e.Queries.Millis(0.99)
	usual := r.Calm.Served.Share("summary")
	if r.Calm.Served.Count == 0 { // No panel had a summary when the calm began, and a share of 0 would excuse any loss.
		usual = 1
	}
	for target, met := range map[string]bool{
		"p99":     p99 <= 3*normal,
		"writes":  e.LongestWrite <= 5*time.Second,
		"summary": (e.Served.Count == 0 && r.Calm.Served.Count == 0) || usual-e.Served.Share("summary") < 0.05,
		"whole":   e.Whole.Sub(e.Ended) <= 15*time.Second,
	} {
		if !met {
			missed = append(missed, target)
		}
	}
	slices.Sort(missed)
	return missed
}

// Print writes a line for each episode, and one for each promise.
func (r *Result) Print(out io.Writer) {
	t := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(t, "at\tfault\tvictims\tqueries\tfailed\tp99 ms\tsummary\tlongest write\tlasted\tready\twhole\tpeak MiB\tcores after\ttargets missed, replies")
	for _, e := range append([]*Episode{r.Calm}, r.Episodes...) {
		fmt.Fprintf(t, "%s\t%s\t%s\t%d\t%d\t%s\t%.1f%%\t%.2f s\t%.0f s\t%.1f s\t%.1f s\t%d\t%.1f\t%s%s\n",
			e.Began.Format(time.TimeOnly), e.Fault, strings.Join(e.Victims, " "), e.Queries.Count, e.Queries.Failed, e.Queries.Percentile(0.99),
			100*e.Queries.Share("summary"), e.LongestWrite.Seconds(), e.Ended.Sub(e.Began).Seconds(), e.Ready.Sub(e.Ended).Seconds(),
			e.Whole.Sub(e.Ended).Seconds(), e.PeakMemory>>20, e.Cores, strings.Join(r.missed(e), " "), e.Note)
	}
	_ = t.Flush() // nobody is left to tell
	r.Trend.print(out)
	fmt.Fprintf(out, "\nseed %d: checked %d acknowledged writes, and answers by path %v\n", r.Seed, r.Writes, r.Answers)
	if h := r.Harborline; h != nil {
		fmt.Fprintf(out, "Harborline: %d series; compared %d answers with Prometheus' engine\n", h.Setup.Series, h.Check.Answers)
	}
	for _, promise := range []string{durable, whole, versioned, uninterrupted, adaptive, sameAnswer, available, healing, bounded} {
		printFindings(out, promise, r.Findings[promise])
	}
	if m := r.Mixed; m != nil {
		fmt.Fprintf(out, "\nthe mixed load: %d deletions; compared %d steps, and %d could not be\n", m.Deleted, m.Steps, m.Unsettled)
		for _, subject := range mixed.Subjects() {
			printFindings(out, fmt.Sprintf("%s (%d checks)", subject, m.Checked[subject]), r.Findings[subject])
		}
	}
}

// printFindings shows up to six of them.
func printFindings(out io.Writer, title string, found []string) {
	if len(found) == 0 {
		fmt.Fprintf(out, "kept    %s\n", title)
		return
	}
	fmt.Fprintf(out, "BROKEN  %s, %d times\n", title, len(found))
	for i := 0; i < len(found); i += (len(found) + 5) / 6 {
		fmt.Fprintf(out, "          %s\n", found[i])
	}
}
