package chaos

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"
)

// The things that a finding can break: the six promises, and then the rest.
const (
	durable       = "1 durable"
	whole         = "2 whole"
	versioned     = "3 versioned"
	uninterrupted = "4 uninterrupted"
	adaptive      = "5 adaptive"
	sameAnswer    = "6 same answer"
	available     = "no failed query"
	healing       = "self-healing"
	bounded       = "overload"
)

// findings holds descriptions by what they break.
type findings map[string][]string

func (f findings) add(broken, format string, args ...any) {
	f[broken] = append(f[broken], fmt.Sprintf(format, args...))
}

// judge checks a record against the promises.
type judge struct {
	*record
	episodes []*Episode
	found    findings
	batches  [writers]map[int]*write
}

func (r *record) judge(episodes []*Episode, found findings) {
	j := judge{record: r, episodes: episodes, found: found}
	for w := range j.batches {
		j.batches[w] = map[int]*write{}
	}
	for i := range r.Writes {
		w := &r.Writes[i]
		j.batches[w.Writer][w.Batch] = w
		j.checkWrite(w)
	}
	slices.SortFunc(r.Reads, func(a, b read) int { return a.Due.Compare(b.Due) })
	for i := range r.Reads {
		if a := &r.Reads[i]; a.Err != "" {
			j.checkFailure(span{a.Due, a.Answered}, a.Gateway, a.Err)
		} else {
			j.checkSums(a)
			j.checkTrace(a)
		}
	}
	for _, o := range r.Panels {
		if o.Err != "" {
			j.checkFailure(span{o.Due, o.Answered}, "", o.Err)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.Versions)) {
		if !slices.IsSorted(r.Versions[id]) {
			found.add(versioned, "%s went through the plan versions %v", id, r.Versions[id])
		}
	}
	for id, exprs := range r.Exprs {
		if len(exprs) > 1 {
			found.add(versioned, "summary %d has stood for %q", id, exprs)
		}
	}
	j.checkAudits()
	j.checkAdaptation(r.refreshes())
	if r.Mixed != nil {
		j.checkMixedService()
	}
}

// during returns the episodes that overlap a span.
func (j *judge) during(s span) []*Episode {
	return slices.DeleteFunc(slices.Clone(j.episodes), func(e *Episode) bool { return !s.overlaps(e.span()) })
}

func (j *judge) checkWrite(w *write) {
	if w.Abandoned.Sub(w.Sent) > timeout {
		j.found.add(healing, "a write at %s was never acknowledged: %q", clock(w.Sent), slices.Compact(w.Errors))
	}
	if w.Rejected || (len(w.Errors) > 0 && !w.Acked.IsZero() && len(j.during(span{w.Sent, w.Acked})) == 0) {
		j.found.add(uninterrupted, "a write at %s was rejected, or failed without a fault: %q", clock(w.Sent), slices.Compact(w.Errors))
	}
}

// checkFailure takes "" for a gateway that is not known.
func (j *judge) checkFailure(s span, gateway, err string) {
	episodes := j.during(s)
	if len(episodes) == 0 {
		j.found.add(uninterrupted, "a request at %s failed without a fault: %s", clock(s.from), err)
	} else if !slices.ContainsFunc(episodes, func(e *Episode) bool { return e.excuses(s, gateway) }) {
		j.found.add(available, "a request at %s failed in %s: %s", clock(s.from), episodes[0].Fault, err)
	}
}

// bounds returns what a writer's sum at a step must at least and can at most have been.
func (j *judge) bounds(a *read, writer int, t int64) (least, most float64) {
	for batch := int(max(0, t-a.Panel.windowMillis()-j.Origin) / batchMillis); j.timeOf(batch) <= t; batch++ {
		w := j.batches[writer][batch]
		if w == nil || j.timeOf(batch) <= t-a.Panel.windowMillis() || w.Sent.After(a.Answered) {
			continue
		}
		sum := float64(seriesPerWriter * (value(0, batch) + value(seriesPerWriter-1, batch)) / 2)
		most += sum
		if !w.Acked.IsZero() && w.Acked.Before(a.Sent) && j.kept(batch, a.Answered) {
			least += sum
		}
	}
	return least, most
}

func (j *judge) checkSums(a *read) {
	if a.Malformed != "" {
		j.found.add(sameAnswer, "%s: %s", a, a.Malformed)
		return
	}
	first, step, _ := a.steps()
	for writer, sums := range a.Sums {
		for i, got := range sums {
			t := first + int64(i)*step
			least, most := j.bounds(a, writer, t)
			if least <= got && got <= most {
				continue
			}
			broken := sameAnswer
			if got < least && a.Path == "exact" {
				broken = durable
			} else if got < least {
				broken = whole
			}
			j.found.add(broken, "%s: writer %d has %.0f at %d, not %.0f to %.0f", a, writer, got, t, least, most)
			return
		}
	}
}

func (j *judge) checkTrace(a *read) {
	if a.Trace == nil || a.Trace.Version != a.Version || a.Trace.Path != a.Path || (a.Query.Exact && a.Path != "exact") {
		j.found.add(versioned, "%s: the headers and the body say different things: %+v", a, a.Trace)
		return
	}
	first, _, _ := a.steps()
	for _, l := range a.Trace.Leaves {
		if l.Summary != 0 && (!l.Covers(first, a.Query.End) || j.Since[l.Summary] > a.Version) {
			j.found.add(whole, "%s: summary %d covers %+v, and came with version %d", a, l.Summary, l.Coverage, j.Since[l.Summary])
		}
	}
}

// checkAudits also requires the replicas to agree on the writes that were never acknowledged.
func (j *judge) checkAudits() {
	var first [writers]map[int]int
	for i, a := range j.Audits {
		stored := j.checkAudit(a)
		if i == 0 {
			first = stored
		}
		for _, w := range j.Writes {
			if n, want := stored[w.Writer][w.Batch], first[w.Writer][w.Batch]; w.Acked.IsZero() && j.kept(w.Batch, a.Ended) && n != want {
				j.found.add(sameAnswer, "batch %d of writer %d has %d samples, and %d without zone %s", w.Batch, w.Writer, want, n, a.Without)
			}
		}
	}
}

// checkAudit finds every acknowledged sample, with its value and time, and no sample that was not sent. It counts them by batch.
func (j *judge) checkAudit(a audit) (stored [writers]map[int]int) {
	for w := range stored {
		stored[w] = map[int]int{}
	}
	for _, s := range a.Samples {
		writer, _ := strconv.Atoi(string(s.Metric["writer"]))
		series, _ := strconv.Atoi(string(s.Metric["series"]))
		for _, p := range s.Values {
			batch := int(int64(p.Timestamp)-j.Origin) / batchMillis
			if j.batches[writer%writers][batch] == nil || j.timeOf(batch) != int64(p.Timestamp) || float64(p.Value) != float64(value(series, batch)) {
				j.found.add(sameAnswer, "%v holds %v, which was never sent", s.Metric, p)
				break
			}
			stored[writer%writers][batch]++
		}
	}
	for _, w := range j.Writes {
		if n := stored[w.Writer][w.Batch]; !w.Acked.IsZero() && j.kept(w.Batch, a.Ended) && n != metrics*seriesPerWriter {
			j.found.add(durable, "batch %d of writer %d, acknowledged at %s, ends with %d of %d samples (zone down: %q)", w.Batch, w.Writer, clock(w.Acked), n, metrics*seriesPerWriter, a.Without)
		}
	}
	return stored
}

// refresh is an answer to a repeated query that a summary could have given.
type refresh struct {
	panel string
	span
	fromSummary bool
	request     fmt.Stringer
}

func (r *record) refreshes() (all []refresh) {
	for i := range r.Reads {
		if a := &r.Reads[i]; a.Err == "" && !a.Query.Exact {
			all = append(all, refresh{a.Query.Expr, span{a.Sent, a.Answered}, a.Path == "summary", a})
		}
	}
	return all
}

// checkAdaptation gives each panel a minute from its third miss, warm-up included, not counting faults that stop the planner.
func (j *judge) checkAdaptation(refreshes []refresh) {
	misses, third, settled := map[string]int{}, map[string]time.Time{}, map[string]bool{}
	for _, a := range refreshes {
		if settled[a.panel] {
			continue
		}
		misses[a.panel]++
		if misses[a.panel] <= 3 {
			third[a.panel] = a.to
		}
		waited := span{third[a.panel], a.from}
		left := waited.length()
		for _, e := range j.during(waited) {
			if e.stopsPlanner {
				left -= waited.common(e.span()).length()
			}
		}
		late := !a.fromSummary && left > time.Minute
		settled[a.panel] = late || a.fromSummary
		if late {
			j.found.add(adaptive, "%s: it has missed since %s", a.request, clock(third[a.panel]))
		}
	}
}

func (a *read) String() string {
	return fmt.Sprintf("%s at %s from %s (%s, version %d)", a.Query.Expr, clock(a.Sent), a.Gateway, a.Path, a.Version)
}

func clock(t time.Time) string { return t.Format("15:04:05.000") }
