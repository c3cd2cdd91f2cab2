package cardinality

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
)

// MaxLimit is the longest list of a report, as in Prometheus.
const MaxLimit = 10_000

// Report is the data of GET /api/v1/status/tsdb. All but Tidemark is as in Prometheus.
type Report struct {
	Head     Head   `json:"headStats"`
	Metrics  []Stat `json:"seriesCountByMetricName"`
	Labels   []Stat `json:"labelValueCountByLabelName"`
	Bytes    []Stat `json:"memoryInBytesByLabelName"`
	Pairs    []Stat `json:"seriesCountByLabelValuePair"`
	Tidemark Growth `json:"tidemark"`
}

// Head describes all live series.
type Head struct {
	Series  int64 `json:"numSeries"`
	Pairs   int64 `json:"numLabelPairs"`
	Chunks  int64 `json:"chunkCount"` // a live series has one that is open
	MinTime int64 `json:"minTime"`
	MaxTime int64 `json:"maxTime"`
}

// Stat is one line of a list.
type Stat struct {
	Name  string `json:"name"`
	Value int64  `json:"value"`
}

// Growth ranks metrics and jobs by their series, and labels by their values.
type Growth struct {
	Time    int64   `json:"time_ms"` // of the count
	Window  int64   `json:"window_ms"`
	Growth  int64   `json:"growth"`
	Metrics Ranking `json:"metrics"`
	Jobs    Ranking `json:"jobs"`
	Labels  Ranking `json:"labels"`
}

// Ranking orders the same things in two ways. Growing has only those that grow.
type Ranking struct {
	Largest []Line `json:"largest"`
	Growing []Line `json:"growing"`
}

// Line is one metric, job or label.
type Line struct {
	Name   string `json:"name"`
	Count  int64  `json:"count"`
	Growth int64  `json:"growth"`
}

// Merge reports on encoded tallies that were made at about now.
func Merge(now int64, tallies [][]byte) (Report, error) {
	all := newTally()
	for _, encoded := range tallies {
		var t Tally
		if err := gob.NewDecoder(bytes.NewReader(encoded)).Decode(&t); err != nil {
			return Report{}, fmt.Errorf("a node's count of series: %w", err)
		}
		all.absorb(&t)
	}
	rep := Report{Head: Head{Series: all.Series, Chunks: all.Series, MinTime: all.Oldest, MaxTime: all.Newest}}
	var names, sizes, pairs []Line
	byLabel := map[string][]Line{}
	for name, l := range all.Labels {
		values, growth := l.distinct()
		if name == model.MetricNameLabel || name == model.JobLabel {
			if len(l.Values) < maxNamed { // so no tally has left any out
				values, growth = tallyValues(l.Values)
			}
			for value, n := range l.Values {
				byLabel[name] = append(byLabel[name], Line{value, n.Series, n.growth()})
			}
		}
		rep.Head.Pairs += values
		names, sizes = append(names, Line{name, values, growth}), append(sizes, Line{Name: name, Count: l.Bytes})
		for value, n := range l.Values {
			pairs = append(pairs, Line{Name: name + "=" + value, Count: n.Series})
		}
	}
	g := Growth{
		Time: now, Window: Window.Milliseconds(), Growth: all.growth(),
		Metrics: rank(byLabel[model.MetricNameLabel]), Jobs: rank(byLabel[model.JobLabel]), Labels: rank(names),
	}
	rep.Metrics, rep.Labels, rep.Bytes, rep.Pairs = stats(g.Metrics), stats(g.Labels), stats(rank(sizes)), stats(rank(pairs))
	rep.Tidemark = g
	return rep.Top(MaxLimit), nil
}

// tallyValues returns how many values have a live series, and how many more have only new series than only ended ones.
func tallyValues[K comparable](values map[K]Count) (live, growth int64) {
	for _, n := range values {
		live += min(n.Series, 1)
		switch n.Series + n.Retired {
		case n.New:
			growth++
		case n.Ended:
			growth--
		}
	}
	return live, growth
}

// distinct returns how many values the label has, and their growth.
func (l *Label) distinct() (values, growth int64) {
	l.thin()
	values, growth = tallyValues(l.Sample)
	if l.Sketch == nil {
		return values, growth
	}
	all := max(int64(l.sketch().Count()), sampled)
	return values * all / sampled, growth * all / sampled
}

func rank(lines []Line) Ranking {
	r := Ranking{Largest: append([]Line{}, lines...)}
	slices.SortFunc(r.Largest, func(a, b Line) int { return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Name, b.Name)) })
	r.Growing = slices.DeleteFunc(slices.Clone(r.Largest), func(l Line) bool { return l.Growth <= 0 })
	r.Largest = slices.DeleteFunc(r.Largest, func(l Line) bool { return l.Count == 0 })
	slices.SortStableFunc(r.Growing, func(a, b Line) int { return cmp.Compare(b.Growth, a.Growth) })
	return r
}

func stats(r Ranking) []Stat {
	out := []Stat{}
	for _, l := range r.Largest[:min(len(r.Largest), MaxLimit)] {
		out = append(out, Stat{l.Name, l.Count})
	}
	return out
}

// Top returns the report with at most n lines in each list.
func (r Report) Top(n int) Report {
	for _, list := range []*[]Stat{&r.Metrics, &r.Labels, &r.Bytes, &r.Pairs} {
		*list = (*list)[:min(len(*list), n)]
	}
	for _, k := range []*Ranking{&r.Tidemark.Metrics, &r.Tidemark.Jobs, &r.Tidemark.Labels} {
		k.Largest = k.Largest[:min(len(k.Largest), n)]
		k.Growing = k.Growing[:min(len(k.Growing), n)]
	}
	return r
}
