package mixed

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/bench/check"
	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/oracle"
)

// checkRead returns an error only if it cannot tell.
func (j *judge) checkRead(ctx context.Context, r *Read) error {
	j.checkStatus(&r.Exchange, string(r.Route)+" "+r.Expr)
	if !r.OK() || r.Route == resultsRoute {
		return nil
	}
	if r.Route == metadataRoute {
		j.conclude(lookUps, r, j.metadataMismatch(r))
		return nil
	}
	expr, err := oracle.Parse(r.Expr)
	if err != nil {
		return err
	}
	kept := window{r.Start, r.End, j.floorAt(r.Ended)}
	switch r.Route {
	case queryRoute:
		j.conclude(replies, r, j.traceMismatch(r, expr))
		return j.checkQuery(ctx, r, expr)
	case samplesRoute:
		views := j.model.views(r, expr, window{r.Start, r.End, j.statedFloor(r)})
		j.conclude(subjectOf(r, views), r, pointsMismatch(r, views))
	case exemplarsRoute:
		j.conclude(exemplars, r, pointsMismatch(r, j.model.views(r, expr, kept)))
	case remoteSamplesRoute, remoteChunksRoute:
		j.conclude(waysOut, r, pointsMismatch(r, j.model.views(r, expr, kept)))
	case federateRoute:
		j.conclude(waysOut, r, j.federationMismatch(r, expr))
	default:
		j.conclude(lookUps, r, lookUpMismatch(r, j.model.views(r, expr, window{0, math.MaxInt64 / 2, j.floorAt(r.Ended)})))
	}
	return nil
}

func (j *judge) conclude(subject string, r *Read, mismatch string) {
	j.count(subject)
	if mismatch != "" {
		j.find(subject, "%v: %s", r, mismatch)
	}
}

// subjectOf names the rarest feature that a read of samples depends on.
func subjectOf(r *Read, views []view) string {
	switch {
	case r.Tenant == bothTenants:
		return ofTenants
	case slices.ContainsFunc(views, func(v view) bool { return v.Replica != "" }):
		return pairs
	case slices.ContainsFunc(views, func(v view) bool { return v.deleted }):
		return deletions
	case slices.ContainsFunc(views, func(v view) bool { return v.Labels.Has(scopeLabel) }):
		return ofOTLP
	}
	return answers
}

// statedFloor returns the floor that an answer warns of, as far as retention allows it. Nothing else excuses an old sample.
func (j *judge) statedFloor(r *Read) int64 {
	_, rest, _ := strings.Cut(r.Body, "retention: samples before ")
	text, _, _ := strings.Cut(rest, " ")
	stated, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return 0
	}
	return min(stated.Add(time.Second).UnixMilli(), j.floorAt(r.Ended)) // The warning has whole seconds.
}

func (j *judge) checkQuery(ctx context.Context, r *Read, expr parser.Expr) error {
	views := j.model.views(r, expr, window{r.Start - check.Reach(expr), r.End, j.statedFloor(r)})
	var bounds check.Bounds
	for _, v := range views {
		bounds.Least = append(bounds.Least, v.series(required))
		bounds.Most = append(bounds.Most, v.series(optional))
		for _, x := range v.samples {
			if x.state == optional {
				bounds.Open = append(bounds.Open, x.T)
			}
		}
	}
	slices.Sort(bounds.Open)
	q := r.Query
	q.Expr = forPrometheus(q.Expr)
	// There are too few series for a sketch, so no error bound is allowed for.
	verdict, err := check.Between(ctx, q, client.Answer{Body: []byte(r.Body)}, bounds)
	j.conclude(subjectOf(r, views), r, verdict.Mismatch)
	j.mu.Lock()
	defer j.mu.Unlock()
	j.report.Steps += verdict.Steps
	j.report.Unsettled += verdict.Unsettled
	return err
}

// series returns the samples that have at least some state. Of two values at one time it takes the greater.
func (v view) series(least state) promql.Series {
	s := promql.Series{Metric: v.name}
	for i, x := range v.samples {
		hasGreater := i+1 < len(v.samples) && v.samples[i+1].T == x.T && v.samples[i+1].state >= least
		switch {
		case x.state < least || hasGreater:
		case x.asHistogram != nil:
			s.Histograms = append(s.Histograms, promql.HPoint{T: x.T, H: x.asHistogram})
		default:
			s.Floats = append(s.Floats, promql.FPoint{T: x.T, F: x.float()})
		}
	}
	return s
}

// traceMismatch checks what an answer says about its path.
func (j *judge) traceMismatch(r *Read, expr parser.Expr) string {
	var body struct{ Tidemark *client.Trace }
	if err := json.Unmarshal([]byte(r.Body), &body); err != nil || body.Tidemark == nil {
		return "the answer does not say where it came from"
	}
	trace := body.Tidemark
	if strconv.FormatUint(trace.Version, 10) != r.Header.Get("Tidemark-Plan-Version") || trace.Path != r.Path() {
		return fmt.Sprintf("the headers differ from the body's %+v", trace)
	}
	for _, leaf := range trace.Leaves {
		switch {
		case r.Exact && (leaf.Summary != 0 || leaf.CachedSteps > 0):
			return fmt.Sprintf("exact=true did not bypass %+v", leaf)
		case leaf.Summary == 0:
		case j.since[leaf.Summary] > trace.Version:
			return fmt.Sprintf("version %d does not have summary %d", trace.Version, leaf.Summary)
		case !shiftsTime(expr) && !leaf.Covers(r.Start, r.End):
			return fmt.Sprintf("the summary does not cover the range: %+v", leaf)
		}
	}
	return ""
}

// shiftsTime reports whether a leaf may be evaluated at other times than the query.
func shiftsTime(expr parser.Expr) (shifts bool) {
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.SubqueryExpr:
			shifts = true
		case *parser.VectorSelector:
			shifts = shifts || n.OriginalOffset != 0
		}
		return nil
	})
	return shifts
}

// pointsMismatch compares samples or exemplars one by one.
func pointsMismatch(r *Read, views []view) string {
	unexplained, err := r.points()
	if err != nil {
		return err.Error()
	}
	for _, v := range views {
		name := v.name.String()
		for _, x := range v.samples {
			at, want := r.pointOf(name, x.fate)
			switch {
			case want == nil:
			case slices.Equal(unexplained[at], want):
				delete(unexplained, at)
			case x.state == required:
				return fmt.Sprintf("%v is lost, and reads %v: %v", at, unexplained[at], x.fate)
			}
		}
	}
	for at, got := range unexplained {
		var sent []*fate
		for _, v := range views {
			if v.name.String() == at.series {
				sent = v.between(at.t, at.t)
			}
		}
		return fmt.Sprintf("%v is %v, one of %d points that should not be there: %v", at, got, len(unexplained), sent)
	}
	return ""
}

// lookUpMismatch requires each series with a sample in the range, and allows those with a sample at any time.
func lookUpMismatch(r *Read, views []view) string {
	want := map[string]state{}
	for _, v := range views {
		s := absent
		for _, x := range v.samples {
			if x.T < r.Start || x.T > r.End || x.V == staleMarker {
				x.state = optional
			}
			s = max(s, x.state)
		}
		note := func(item string) { want[item] = max(want[item], s) }
		switch {
		case r.Route == seriesRoute:
			note(v.name.String())
		case r.Route == labelsRoute:
			v.name.Range(func(l labels.Label) { note(l.Name) })
		case v.name.Has("pod"):
			note(v.name.Get("pod"))
		}
	}
	got, err := r.items()
	if err != nil {
		return err.Error()
	}
	return listMismatch(got, want)
}

func (j *judge) metadataMismatch(r *Read) string {
	want := map[string]state{}
	for tenant := range strings.SplitSeq(r.Tenant, "|") {
		for _, s := range j.model[tenant] {
			want[s.help()] = max(want[s.help()], optional)
			if s.described != nil && s.described.Ended.Before(r.Sent) {
				want[s.help()] = required
			}
		}
	}
	var body struct {
		Data map[string][]struct{ Help string }
	}
	if err := json.Unmarshal([]byte(r.Body), &body); err != nil {
		return err.Error()
	}
	var got []string
	for _, metric := range metrics() {
		for _, description := range body.Data[metric] {
			if description.Help != "" {
				got = append(got, description.Help)
			}
		}
	}
	return listMismatch(got, want)
}

// listMismatch empties want.
func listMismatch(got []string, want map[string]state) string {
	for _, item := range got {
		if want[item] == absent {
			return item + " should not be listed, or is listed twice"
		}
		delete(want, item)
	}
	for item, s := range want {
		if s == required {
			return item + " is not listed"
		}
	}
	return ""
}
