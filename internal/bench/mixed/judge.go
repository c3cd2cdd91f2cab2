package mixed

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
)

// The subjects of the checks.
const (
	answers   = "answers"
	deletions = "deletions"
	pairs     = "pairs"
	ofTenants = "several tenants"
	ofOTLP    = "OTLP"
	lookUps   = "look-ups"
	exemplars = "exemplars"
	waysOut   = "remote read and federation"
	rules     = "rules"
	alerts    = "alerts"
	replies   = "statuses and headers"
	copies    = "copies agree"
)

// Subjects lists what the judge checks.
func Subjects() []string {
	return []string{answers, deletions, pairs, ofTenants, ofOTLP, lookUps, exemplars, waysOut, rules, alerts, replies, copies}
}

// Report is the judge's outcome.
type Report struct {
	// Checked counts the replies that were compared, and Findings describes the wrong ones, by subject.
	Checked  map[string]int      `json:"checked"`
	Findings map[string][]string `json:"-"`
	// Steps of queries were compared. Unsettled ones could not be, since they read a sample that may or may not count.
	Steps     int `json:"steps"`
	Unsettled int `json:"unsettled_steps"`
	// Deleted counts the deletions that succeeded.
	Deleted int `json:"deletions"`
}

type judge struct {
	*Record
	model model
	// since is the plan version that added each summary.
	since map[uint64]uint64

	mu     sync.Mutex
	report Report
}

func newJudge(r *Record) *judge {
	return &judge{Record: r, report: Report{Checked: map[string]int{}, Findings: map[string][]string{}}}
}

// Judge checks every reply, whatever the faults were. It takes the plan version that added each summary, as far as known.
func (r *Record) Judge(ctx context.Context, since map[uint64]uint64) (_ *Report, err error) {
	j := newJudge(r)
	j.since = since
	if j.model, err = newModel(r); err != nil {
		return nil, err
	}
	for i := range r.Writes {
		j.checkWrite(&r.Writes[i])
	}
	for _, d := range r.Deletions {
		j.checkStatus(&d.Exchange, "a deletion")
		if d.OK() {
			j.report.Deleted++
		}
	}
	j.checkCopies()
	for _, tenant := range tenants() {
		j.checkCounts(tenant, j.checkRules(tenant))
	}
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	for i := range r.Reads {
		checks.Go(func() error { return j.checkRead(ctx, &r.Reads[i]) })
	}
	return &j.report, checks.Wait()
}

func (j *judge) count(subject string) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.report.Checked[subject]++
}

func (j *judge) find(subject, format string, args ...any) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.report.Findings[subject] = append(j.report.Findings[subject], fmt.Sprintf(format, args...))
}

// floorAt returns the oldest time that retention still promises at a moment.
func (r *Record) floorAt(moment time.Time) int64 {
	if r.Retention == 0 {
		return 0
	}
	return moment.Add(-r.Retention).UnixMilli()
}

// checkStatus allows a valid request to succeed, to get no reply, or to be refused with a hint.
func (j *judge) checkStatus(e *Exchange, what string) {
	j.count(replies)
	isRefusal := e.Status == http.StatusServiceUnavailable && e.Header.Get("Retry-After") != ""
	if !e.OK() && e.Status != 0 && !isRefusal {
		j.find(replies, "%s (%v) got neither a success nor 503 with Retry-After: %s", what, e, e.Body)
	}
}

func (j *judge) checkWrite(w *Write) {
	floor := j.floorAt(w.Ended)
	mayHaveExpired := slices.ContainsFunc(w.Samples, func(x Sample) bool { return x.T < floor })
	if mayHaveExpired && w.acknowledged() {
		return
	}
	switch {
	case len(w.Invalid) == 0 || w.failed():
		j.checkStatus(&w.Exchange, "a write")
	case w.Status != http.StatusBadRequest:
		j.find(replies, "a write (%v) with the invalid sample %+v did not get 400", &w.Exchange, w.Invalid)
	}
	if w.Protocol == otlp && w.OK() && rejectsPoints(w.Body) {
		j.find(ofOTLP, "a write (%v) was stored only in part: %q", &w.Exchange, w.Body)
	}
	if w.Protocol != remoteWrite2 {
		return
	}
	written := func(what string) int {
		n, _ := strconv.Atoi(w.Header.Get("X-Prometheus-Remote-Write-" + what + "-Written"))
		return n
	}
	got, want := written("Samples")+written("Histograms"), 0
	if w.acknowledged() {
		want = len(w.Samples)
	}
	if got != want {
		j.find(replies, "the headers of a write (%v) count %d samples, not %d", &w.Exchange, got, want)
	}
}

// checkCopies requires the audits to agree, also on the samples that failed writes and deletions have left optional.
func (j *judge) checkCopies() {
	first := map[Request]points{}
	for i := range j.Reads {
		r := &j.Reads[i]
		isStored := r.Route == samplesRoute || r.Route == exemplarsRoute
		if !r.Audit || !r.OK() || !isStored {
			continue
		}
		got, err := r.points()
		if err != nil {
			continue // checkRead reports it
		}
		if first[r.Request] == nil {
			first[r.Request] = got
			continue
		}
		j.count(copies)
		if at, differs := got.differenceFrom(first[r.Request], j.floorAt(r.Ended)); differs {
			j.find(copies, "%v: %v is %v, and was %v in the first audit", r, at, got[at], first[r.Request][at])
		}
	}
}
