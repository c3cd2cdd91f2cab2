package widen

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
)

// A Verdict says what becomes of a request. Where metrics differ, the greatest counts.
type Verdict uint8

// The verdicts. All but Proceed leave the shard unchanged.
const (
	Proceed  Verdict = iota
	Wait             // a switch is under way, so send the write or deletion again shortly. No read gets this.
	Missing          // the shard lacks series that it should have, so fail the request. Only a loss of committed entries causes this.
	Redirect         // learn the grids, discard all shards' replies, and route the whole selector again
)

// An Admission is a shard's decision about one request.
type Admission struct {
	Verdict Verdict
	Grids   []*Grid  // newer than the gateway's
	Hidden  []string // metrics that the request must pass over here, because other shards answer for them
}

// Add makes a the admission of a request that has a further part.
func (a *Admission) Add(part Admission) {
	a.Verdict = max(a.Verdict, part.Verdict)
	a.Grids = AppendGrids(a.Grids, part.Grids)
	for _, metric := range part.Hidden {
		if !slices.Contains(a.Hidden, metric) {
			a.Hidden = append(a.Hidden, metric)
		}
	}
}

// AppendGrids appends the grids that dst lacks.
func AppendGrids(dst, grids []*Grid) []*Grid {
	for _, g := range grids {
		if !slices.ContainsFunc(dst, func(known *Grid) bool { return known.Metric == g.Metric && known.Version == g.Version }) {
			dst = append(dst, g)
		}
	}
	return dst
}

// AdmitRead judges a read. The caller must read the samples that belong to this very State, or ask again afterwards.
func (s State) AdmitRead(ms []*labels.Matcher, pins []Pin) Admission { return s.admit(ms, pins, false) }

// AdmitDeletion judges one selector of a deletion, as the entry is applied.
func (s State) AdmitDeletion(ms []*labels.Matcher, pins []Pin) Admission {
	return s.admit(ms, pins, true)
}

// AdmitDefine judges a write that names its series by labels, as the entry is applied.
func (s State) AdmitDefine(metric string, pins []Pin) (a Admission) {
	pin := pinOf(pins, metric)
	pin.Member = true // also under the layout, since the gateway has placed the series here
	m := s.get(metric)
	if isSalvaging := m.stage == gathering || m.stage == gathered; !isSalvaging || versionOf(m.grid) != pin.Version {
		a.add(m, pin, true)
	}
	return a
}

// AdmitRef judges a write by a ref that the store knows. It needs no pin, since a ref comes from a define and ends with DropMetric.
func (s State) AdmitRef(metric string) Verdict {
	switch s.get(metric).stage {
	case serving, gathering, gathered:
		return Proceed
	case released, kept: // The ref counts as unknown, and the define that follows gets the grid.
		return Redirect
	}
	return Wait
}

func (s State) admit(ms []*labels.Matcher, pins []Pin, modifies bool) (a Admission) {
	for _, m := range s.metrics {
		if cluster.AllowsMetric(ms, m.name) {
			a.add(m, pinOf(pins, m.name), modifies)
		}
	}
	for _, pin := range pins {
		_, judged := s.search(pin.Metric)
		if !judged && cluster.AllowsMetric(ms, pin.Metric) {
			a.add(metricState{name: pin.Metric}, pin, modifies)
		}
	}
	return a
}

func (a *Admission) add(m metricState, pin Pin, modifies bool) {
	verdict := Proceed
	switch {
	case versionOf(m.grid).Generation > pin.Version.Generation:
		verdict = Redirect
		a.Grids = append(a.Grids, m.grid)
	case m.holds(pin.Version):
		if modifies && m.stage != serving {
			verdict = Wait
		}
	case pin.Member:
		verdict = Missing
	default:
		a.Hidden = append(a.Hidden, m.name)
	}
	a.Verdict = max(a.Verdict, verdict)
}

// holds reports whether the shard's series of the metric are just those that a version gives it, and are complete.
func (m *metricState) holds(v Version) bool {
	switch m.stage {
	case serving, frozen:
		return versionOf(m.grid) == v
	case ready:
		return m.move.To.Version == v
	}
	return false
}

func pinOf(pins []Pin, metric string) Pin {
	if i := slices.IndexFunc(pins, func(p Pin) bool { return p.Metric == metric }); i >= 0 {
		return pins[i]
	}
	return Pin{Metric: metric}
}
