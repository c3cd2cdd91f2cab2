package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/traffic"
)

const slowestPrinted = 10

// Print writes the report as tables.
func (r *Report) Print(out io.Writer) {
	s := r.Setup
	fmt.Fprintf(out, "\nScale %g, seed %d: %d series, %.0f s timed, %d of %d parts\n", s.Scale, s.Seed, s.Series, s.Seconds(), len(r.Parts), s.Of)
	if s.Workload != "" {
		fmt.Fprintf(out, "Workload: %s\n", strings.TrimSpace(s.Workload+" "+s.Slice))
	}
	if s.Pairs != "" {
		fmt.Fprintf(out, "Pairs: %s\n", s.Pairs)
	}
	fmt.Fprintf(out, "History: %d samples in %.1f s\n", r.Writes.History, r.Writes.HistorySeconds)
	if s.Seconds() == 0 {
		return
	}
	if r.Rules != nil {
		fmt.Fprintln(out, r.Rules)
	}
	if r.Writes.CatchUpMillis > 0 {
		fmt.Fprintf(out, "Backlog: worked off in %.1f s\n", float64(r.Writes.CatchUpMillis)/1000)
	}
	fmt.Fprintf(out, "Live: %.0f samples a second, and senders at most %.1f s behind\n\n", float64(r.Writes.Timed)/s.Seconds(), float64(r.Writes.LagMillis)/1000)
	r.printClasses(out)
	r.printUsage(out)
	r.printStages(out)
	r.printCostliest(out)
	r.printSlowest(out)
	r.Ramp.print(out)
	for _, message := range slices.Sorted(maps.Keys(r.Errors)) {
		fmt.Fprintf(out, "Failed %d times: %q\n", r.Errors[message], message)
	}
	c := r.Check
	fmt.Fprintf(out, "Check: %d of %d answers differ (%d at the live edge, %d from summaries, %d empty); %d points on %d steps, %d steps unsettled\n",
		c.Wrong, c.Answers, c.Edge, c.Paths["summary"], c.Empty, c.Points, c.Steps, c.Unsettled)
	if len(c.Forms) > 0 {
		fmt.Fprintf(out, "They are of %d forms. %d more were too large to compare\n", len(c.Forms), c.TooLarge)
	}
	for _, m := range c.Mismatches[:min(5, len(c.Mismatches))] {
		fmt.Fprintf(out, "  %s, %s %s\n    %s\n", m.Query.Expr, extent(m.Query), m.Path, m.Difference)
	}
}

func table(out io.Writer, rows func(io.Writer)) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	rows(w)
	w.Flush()
	fmt.Fprintln(out)
}

// Percentile formats Millis(q).
func (l *Latency) Percentile(q float64) string {
	ms, failed := l.Millis(q)
	switch {
	case failed:
		return "failed"
	case l.Count == 0:
		return "-"
	case ms >= 100:
		return fmt.Sprintf("%.0f", ms)
	}
	return fmt.Sprintf("%.1f", ms)
}

func (r *Report) printClasses(out io.Writer) {
	order := []string{
		Panel, string(traffic.Panel), string(traffic.InstantPanel), Dashboard, FirstLoad,
		string(traffic.Alert), string(traffic.AdHoc), string(traffic.Lookup), WriteAck, WriteSent, WriteCatchingUp, SendDelay,
	}
	for _, name := range slices.Sorted(maps.Keys(r.Classes)) {
		if !slices.Contains(order, name) {
			order = append(order, name)
		}
	}
	table(out, func(w io.Writer) {
		fmt.Fprintln(w, "wait in ms\tcount\tfailed\tp50\tp90\tp99\tp99.9\tmax\tsummary\tmixed\texact")
		for _, name := range order {
			l := r.Classes[name]
			if l == nil {
				continue
			}
			fmt.Fprintf(w, "%s\t%d\t%d", name, l.Count, l.Failed)
			for _, q := range []float64{0.5, 0.9, 0.99, 0.999, 1} {
				fmt.Fprint(w, "\t", l.Percentile(q))
			}
			if len(l.Paths) == 0 {
				fmt.Fprintln(w, "\t-\t-\t-")
			} else {
				fmt.Fprintf(w, "\t%.1f%%\t%.1f%%\t%.1f%%\n", 100*l.Share("summary"), 100*l.Share("mixed"), 100*l.Share("exact"))
			}
		}
	})
}

func (r *Report) printUsage(out io.Writer) {
	roles := map[string]bool{"": true}
	for _, p := range r.Processes {
		roles[p.Role] = true
	}
	table(out, func(w io.Writer) {
		fmt.Fprintln(w, "use\tprocesses\tcores\tpeak resident MB\tbusiest's cores\tlargest's MB")
		for _, role := range slices.Sorted(maps.Keys(roles)) {
			cores, rss, processes := r.Usage(role)
			if role == "" {
				role = "system under test"
			}
			if processes > 0 {
				fmt.Fprintf(w, "%s\t%d\t%.2f\t%d\t%s\n", role, processes, cores, rss/1e6, r.mostUsed(role))
			}
		}
	})
	if r.DiskBytes > 0 {
		fmt.Fprintf(out, "Disk: %d MB, %.2f bytes a sample over all copies\n\n", r.DiskBytes/1e6, r.bytesPerSample())
	}
}

// mostUsed formats the most cores and the most memory of any one process, if a role has several.
func (r *Report) mostUsed(role string) string {
	var seconds float64
	var rss uint64
	n := 0
	for _, p := range r.Processes {
		if p.Role == role {
			seconds = max(seconds, p.CPUSeconds)
			rss = max(rss, p.PeakRSS)
			n++
		}
	}
	if n < 2 {
		return "-\t-"
	}
	return fmt.Sprintf("%.2f\t%d", seconds/r.Setup.Seconds(), rss/1e6)
}

func (r *Report) bytesPerSample() float64 {
	return float64(r.DiskBytes) / float64(max(1, r.Writes.Stored))
}

// printCostliest lists the shapes for which queries waited longest in all. A cheap rule that is asked often can lead.
func (r *Report) printCostliest(out io.Writer) {
	names := slices.SortedFunc(maps.Keys(r.Shapes), func(a, b string) int {
		return cmp.Compare(r.Shapes[b].totalMillis(), r.Shapes[a].totalMillis())
	})
	table(out, func(w io.Writer) {
		fmt.Fprintln(w, "most waiting\tcount\tfailed\tp50\tp99\tsummary\twaiting at once")
		for _, name := range names[:min(slowestPrinted, len(names))] {
			l := r.Shapes[name]
			fmt.Fprintf(w, "%s\t%d\t%d\t%s\t%s\t%.0f%%\t%.2f\n", name, l.Count, l.Failed, l.Percentile(0.5), l.Percentile(0.99),
				100*l.Share("summary"), l.totalMillis()/1000/r.Setup.Seconds())
		}
	})
}

func (r *Report) printSlowest(out io.Writer) {
	table(out, func(w io.Writer) {
		fmt.Fprintln(w, "slowest, ms\tclass\tshape\textent\tpath\tquery")
		for _, s := range r.Slowest[:min(slowestPrinted, len(r.Slowest))] {
			if s.First {
				s.Class += ", first load"
			}
			fmt.Fprintf(w, "%.1f\t%s\t%s\t%s\t%s\t%.110s\n", s.Millis, s.Class, s.Shape, extent(s.Query), s.Path, s.Query.Expr)
		}
	})
}

func extent(q client.Query) string {
	if q.Step == 0 {
		return "instant"
	}
	return fmt.Sprintf("%v by %v", time.Duration(q.End-q.Start)*time.Millisecond, time.Duration(q.Step)*time.Millisecond)
}

// PrintSideBySide writes the main figures of several runs, one column each.
func PrintSideBySide(out io.Writer, reports []*Report) {
	fmt.Fprintln(out)
	table(out, func(w io.Writer) {
		row := func(name string, cell func(*Report) string) {
			fmt.Fprint(w, name)
			for _, r := range reports {
				fmt.Fprint(w, "\t", cell(r))
			}
			fmt.Fprintln(w)
		}
		row("", func(r *Report) string { return r.System })
		row("panel p50, ms", func(r *Report) string { return r.Class(Panel).Percentile(0.5) })
		for _, class := range []string{Panel, Dashboard, FirstLoad, string(traffic.InstantPanel), string(traffic.Alert), string(traffic.AdHoc), WriteAck} {
			row(class+" p99, ms", func(r *Report) string { return r.Class(class).Percentile(0.99) })
		}
		row("highest queries a minute, p99 under 1 s", func(r *Report) string { return r.Ramp.String() })
		row("failed panels", func(r *Report) string { return fmt.Sprint(r.Class(Panel).Failed) })
		row("cores", func(r *Report) string { cores, _, _ := r.Usage(""); return fmt.Sprintf("%.2f", cores) })
		row("peak resident MB", func(r *Report) string { _, rss, _ := r.Usage(""); return fmt.Sprint(rss / 1e6) })
		row("disk bytes a sample, all copies", func(r *Report) string { return fmt.Sprintf("%.2f", r.bytesPerSample()) })
		row("history load, s", func(r *Report) string { return fmt.Sprintf("%.1f", r.Writes.HistorySeconds) })
		row("answers that differ", func(r *Report) string { return fmt.Sprintf("%d of %d", r.Check.Wrong, r.Check.Answers) })
	})
}
