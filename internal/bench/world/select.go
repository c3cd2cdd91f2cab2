package world

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// Match is a set of series: each of Templates, on one generation of a source.
type Match struct {
	Run       Run
	Labels    labels.Labels // of the source
	Templates []*Template
}

// Select returns the series that satisfy the matchers and have a sample in [mint, maxt], with their runs cut to it.
func (w *World) Select(matchers []*labels.Matcher, mint, maxt int64) []Match {
	var found []Match
	var runs []Run
	for _, e := range w.candidates(matchers) {
		templates := slices.DeleteFunc(slices.Clone(e.Templates), func(t *Template) bool {
			return !satisfies(t.Labels, matchers, false)
		})
		if len(templates) == 0 || !mayRun(e.Service, matchers) {
			continue
		}
		for _, s := range e.Service.Sources {
			runs = s.Runs(runs[:0], s.After(mint-1), s.After(maxt))
			for _, run := range runs {
				if lset := s.Labels(run.Generation); satisfies(lset, matchers, true) {
					found = append(found, Match{run, lset, templates})
				}
			}
		}
	}
	return found
}

func (w *World) candidates(matchers []*labels.Matcher) []Export {
	for _, m := range matchers {
		if m.Name == "__name__" && m.Type == labels.MatchEqual {
			return w.byName[m.Value]
		}
	}
	var all []Export
	for _, name := range slices.Sorted(maps.Keys(w.byName)) {
		all = append(all, w.byName[name]...)
	}
	return all
}

// mayRun rules out a service before the labels of its sources are built.
func mayRun(svc *Service, matchers []*labels.Matcher) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
		return isServiceLabel(m.Name) && !m.Matches(svc.first.Get(m.Name))
	})
}

// isServiceLabel reports whether a label has one value for all sources of a service.
func isServiceLabel(name string) bool {
	return name == "app" || name == "exported_job" || name == "job" || name == "namespace"
}

// satisfies applies either the matchers on source labels or all the others.
func satisfies(lset labels.Labels, matchers []*labels.Matcher, ofSource bool) bool {
	for _, m := range matchers {
		if IsSourceLabel(m.Name) == ofSource && !m.Matches(lset.Get(m.Name)) {
			return false
		}
	}
	return true
}

// SeriesLabels returns all the labels of a series.
func SeriesLabels(source labels.Labels, t *Template) labels.Labels {
	b := labels.NewScratchBuilder(source.Len() + t.Labels.Len())
	add := func(l labels.Label) { b.Add(l.Name, l.Value) }
	source.Range(add)
	t.Labels.Range(add)
	b.Sort()
	return b.Labels()
}
