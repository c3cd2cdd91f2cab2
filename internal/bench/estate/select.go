package estate

import (
	"iter"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// Series is a stretch of one series' samples, which are numbered From up to but not including To.
type Series struct {
	From, To int64
	// Queue is the number of the queue that sends it.
	Queue int

	run     *run
	family  *family
	variant *variant
}

// Labels returns all its labels.
func (s *Series) Labels() labels.Labels {
	b := labels.NewScratchBuilder(1 + int(s.variant.count))
	b.Add(model.MetricNameLabel, s.family.name)
	for _, number := range s.variant.labels[:s.variant.count] {
		l := s.run.job.labels[number]
		if l.variable < 0 {
			b.Add(l.name, l.value)
		} else {
			b.Add(l.name, string(s.run.appendValue(nil, l)))
		}
	}
	return b.Labels()
}

// At returns sample k.
func (s *Series) At(k int64) (int64, float64) {
	sc := s.run.scrape(k)
	return sc.time, s.variant.value(&sc, s.family.key)
}

// Time returns the timestamp of sample k.
func (s *Series) Time(k int64) int64 { return s.run.time(k) }

// ReadyAfter returns the number of the first sample that is ready to be sent later than t.
func (s *Series) ReadyAfter(t int64) int64 { return s.run.readyAfter(t) }

// Select yields the series that satisfy the matchers, with their samples in [mint, maxt] and perhaps one just before.
// Only samples that are ready from origin on count.
func (e *Estate) Select(matchers []*labels.Matcher, origin, mint, maxt int64) iter.Seq[Series] {
	return func(yield func(Series) bool) {
		sel := selection{Estate: e, matchers: matchers, origin: origin, mint: mint, maxt: maxt, yield: yield}
		for _, j := range e.jobs {
			for i := range e.owners(j) {
				if !sel.service(j, e.Service(i)) {
					return
				}
			}
		}
	}
}

type selection struct {
	*Estate
	matchers           []*labels.Matcher
	origin, mint, maxt int64
	yield              func(Series) bool
	text               []byte
}

// candidate is a series of a service whose constants match.
type candidate struct {
	family  *family
	variant *variant
	index   int
}

// service yields one service's series in a job, and reports whether to go on.
func (sel *selection) service(j *job, svc Service) bool {
	x := svc.exports[j.id]
	failedByAll := sel.failed(&run{source: &source{job: j, service: svc}}, true)
	if failedByAll&x.always != 0 || !slices.ContainsFunc(x.families, sel.hasName) {
		return true
	}
	var candidates []candidate
	for i := range sel.sourcesOf(j, svc) {
		s := sel.sourceOf(j, svc, i)
		runs := sel.runs(nil, &s, max(s.readyAfter(sel.origin-1), s.dueAfter(sel.mint-1-maxJitter)), s.dueAfter(sel.maxt))
		for n := range runs {
			r := &runs[n]
			failed := failedByAll | sel.failed(r, false)
			if failed&x.always != 0 {
				continue
			}
			if candidates == nil {
				candidates = sel.candidates(j, x)
			}
			for _, c := range candidates {
				if c.variant.uses&failed == 0 && !sel.yield(Series{r.from, r.to, s.queueOf(c.index), r, c.family, c.variant}) {
					return false
				}
			}
		}
	}
	return true
}

// failed returns a bit for each variable that a matcher rejects, among either those of the service or the others.
func (sel *selection) failed(r *run, ofService bool) (bits uint64) {
	for _, m := range sel.matchers {
		for _, l := range r.job.variables {
			if l.ofService != ofService || l.name != m.Name {
				continue
			}
			sel.text = r.appendValue(sel.text[:0], l)
			if !m.Matches(string(sel.text)) {
				bits |= 1 << l.variable
			}
		}
	}
	return bits
}

func (sel *selection) hasName(f *family) bool {
	return !slices.ContainsFunc(sel.matchers, func(m *labels.Matcher) bool {
		return m.Name == model.MetricNameLabel && !m.Matches(f.name)
	})
}

// candidates never returns nil.
func (sel *selection) candidates(j *job, x *export) []candidate {
	found := []candidate{}
	base := 0
	for _, f := range x.families {
		if sel.hasName(f) {
			for i := range f.variants {
				if sel.hasConstants(j, &f.variants[i]) {
					found = append(found, candidate{f, &f.variants[i], base + i})
				}
			}
		}
		base += len(f.variants)
	}
	return found
}

// hasConstants applies the matchers on labels that are constant or absent.
func (sel *selection) hasConstants(j *job, v *variant) bool {
	for _, m := range sel.matchers {
		l := &label{variable: -1}
		for _, number := range v.labels[:v.count] {
			if j.labels[number].name == m.Name {
				l = j.labels[number]
			}
		}
		if m.Name != model.MetricNameLabel && l.variable < 0 && !m.Matches(l.value) {
			return false
		}
	}
	return true
}
