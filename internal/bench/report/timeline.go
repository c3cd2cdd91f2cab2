package report

import (
	"fmt"
	"io"
	"slices"
	"time"

	"harborline.example/tidemark/internal/bench/traffic"
)

// Tick is the resolution of a report's timeline.
const Tick = 10 * time.Second

// followed lists the classes that have a timeline.
func followed() []string {
	return []string{Panel, string(traffic.Alert), string(traffic.AdHoc), WriteAck}
}

// Add counts a request that was due at a moment of the timed part.
func (r *Report) Add(class string, due time.Time, wait time.Duration, path string, failed bool) {
	r.Class(class).Add(wait, path, failed)
	if slices.Contains(followed(), class) {
		r.tick(class, int(due.Sub(time.UnixMilli(r.Setup.From))/Tick)).Add(wait, path, failed)
	}
}

func (r *Report) tick(class string, i int) *Latency {
	if r.Timeline[class] == nil {
		r.Timeline[class] = map[int]*Latency{}
	}
	return entry(r.Timeline[class], i)
}

func (r *Report) mergeTimeline(o *Report) {
	for class, ticks := range o.Timeline {
		for i := range ticks {
			r.tick(class, i).Merge(entry(ticks, i))
		}
	}
}

// During returns a class's waits in a stretch of the timed part. Its start and length are rounded down to ticks.
func (r *Report) During(class string, start, length time.Duration) *Latency {
	sum := &Latency{}
	for i, l := range r.Timeline[class] {
		if first := int(start / Tick); first <= i && i < first+int(length/Tick) {
			sum.Merge(l)
		}
	}
	return sum
}

// PrintTimeline writes a line for each stretch of the timed part.
func (r *Report) PrintTimeline(out io.Writer, every time.Duration) {
	every = max(Tick, every.Truncate(Tick))
	table(out, func(w io.Writer) {
		fmt.Fprint(w, "from, UTC\tpanels\tsummary\tp50")
		for _, class := range followed() {
			fmt.Fprintf(w, "\t%s p99", class)
		}
		fmt.Fprintln(w, "\tfailed")
		for start := time.Duration(0); start.Seconds() < r.Setup.Seconds(); start += every {
			panels := r.During(Panel, start, every)
			failed := 0
			fmt.Fprintf(w, "%s\t%d\t%.1f%%\t%s", time.UnixMilli(r.Setup.From).Add(start).UTC().Format(time.TimeOnly),
				panels.Count, 100*panels.Share("summary"), panels.Percentile(0.5))
			for _, class := range followed() {
				l := r.During(class, start, every)
				failed += l.Failed
				fmt.Fprint(w, "\t", l.Percentile(0.99))
			}
			fmt.Fprintf(w, "\t%d\n", failed)
		}
	})
}
