package mixed

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/bench/oracle"
)

// state says whether a read must show a sample.
type state int

const (
	absent state = iota
	optional
	required
)

// fate is a sample with the writes that carried it and the deletions that covered it.
type fate struct {
	Sample
	asHistogram *histogram.FloatHistogram
	writes      []*Write
	deletions   []*Deletion
}

// stateIn is required if a write was acknowledged before the read, and no deletion can have taken effect between the two.
// It is absent if each write came after the read, or was followed by a deletion that succeeded before the read.
func (f *fate) stateIn(read *Exchange) state {
	best := absent
	for _, w := range f.writes {
		if w.Sent.After(read.Ended) {
			continue
		}
		s := optional
		if w.acknowledged() && w.Ended.Before(read.Sent) {
			s = required
		}
		for _, d := range f.deletions {
			s = min(s, d.leaves(w, read))
		}
		best = max(best, s)
	}
	return best
}

// sparesFrom returns the moment after which a write is safe from the deletion, even if that has failed.
func (d *Deletion) sparesFrom() time.Time {
	if d.Status == 0 {
		return d.Ended.Add(interruptedFor)
	}
	return d.Ended
}

// leaves returns the most that a read can be owed of a write, given this deletion.
func (d *Deletion) leaves(w *Write, read *Exchange) state {
	// A write that got no reply may still wait for a gateway to read it.
	wasOver := w.Status != 0 && w.Ended.Before(d.Sent)
	switch {
	case d.Sent.After(read.Ended) || w.Sent.After(d.sparesFrom()):
		return required
	case wasOver && d.OK() && d.Ended.Before(read.Sent):
		return absent
	}
	return optional
}

func (f *fate) String() string {
	var story strings.Builder
	fmt.Fprintf(&story, "value %d", f.V)
	for _, w := range f.writes {
		fmt.Fprintf(&story, "; written %v", &w.Exchange)
	}
	for _, d := range f.deletions {
		fmt.Fprintf(&story, "; deleted %v", &d.Exchange)
	}
	return story.String()
}

// stream is all that was ever sent for a Series, by time and then by value.
type stream struct {
	Series
	fates   []*fate
	standby *stream // of a pair's preferred replica
	// described is the first acknowledged write that had its metadata.
	described *Write
	deleted   bool
}

func (s *stream) between(from, to int64) []*fate {
	byTime := func(f *fate, t int64) int { return cmp.Compare(f.T, t) }
	first, _ := slices.BinarySearchFunc(s.fates, from, byTime)
	end, _ := slices.BinarySearchFunc(s.fates, to+1, byTime)
	return s.fates[first:end]
}

// model holds the streams by tenant.
type model map[string][]*stream

func newModel(r *Record) (model, error) {
	m := model{}
	streams := make([]*stream, len(r.Series))
	for i, s := range r.Series {
		streams[i] = &stream{Series: s}
		for _, other := range m[s.Tenant] {
			if s.Replica == standby && labels.Equal(other.Labels, s.Labels) {
				other.standby = streams[i]
			}
		}
		m[s.Tenant] = append(m[s.Tenant], streams[i])
	}
	addWrites(streams, r.Writes)
	for i := range r.Deletions {
		if err := m.addDeletion(&r.Deletions[i]); err != nil {
			return nil, err
		}
	}
	return m, nil
}

func addWrites(streams []*stream, writes []Write) {
	fates := map[Sample]*fate{}
	for i := range writes {
		w := &writes[i]
		for _, x := range w.Samples {
			s := streams[x.Series]
			if fates[x] == nil {
				fates[x] = &fate{Sample: x}
				if h := x.histogram(s.Kind); h != nil {
					fates[x].asHistogram = h.ToFloat(nil)
				}
				s.fates = append(s.fates, fates[x])
			}
			fates[x].writes = append(fates[x].writes, w)
			if s.described == nil && w.Protocol == remoteWrite2 && w.OK() {
				s.described = w
			}
		}
	}
	for _, s := range streams {
		slices.SortFunc(s.fates, func(a, b *fate) int { return cmp.Or(cmp.Compare(a.T, b.T), cmp.Compare(a.V, b.V)) })
	}
}

func (m model) addDeletion(d *Deletion) error {
	expr, err := oracle.Parse(d.Selector)
	if err != nil {
		return err
	}
	for _, s := range m.selected(d.Tenant, expr) {
		s.deleted = true
		for _, f := range s.between(d.From, d.To) {
			f.deletions = append(f.deletions, d)
		}
	}
	return nil
}

// selected returns a tenant's streams that any selector of an expression selects.
func (m model) selected(tenant string, expr parser.Expr) (streams []*stream) {
	selectors := parser.ExtractSelectors(expr)
	for _, s := range m[tenant] {
		if slices.ContainsFunc(selectors, func(selector []*labels.Matcher) bool { return oracle.Matches(s.Labels, selector) }) {
			streams = append(streams, s)
		}
	}
	return streams
}

// sighting is a sample that a certain read must or may show.
type sighting struct {
	*fate
	state state
}

// window is the times that a read reaches, both included. Samples before its floor may have expired.
type window struct{ from, to, floor int64 }

func (s *stream) sightings(read *Exchange, w window) (seen []sighting) {
	for _, f := range s.between(w.from, w.to) {
		x := sighting{f, f.stateIn(read)}
		if f.T < w.floor {
			x.state = min(x.state, optional)
		}
		if x.state != absent {
			seen = append(seen, x)
		}
	}
	return seen
}

// view is a series as a certain read must or may show it.
type view struct {
	*stream
	name    labels.Labels
	samples []sighting
}

// views returns the series that a read selects.
func (m model) views(r *Read, expr parser.Expr, w window) (views []view) {
	names := strings.Split(r.Tenant, "|")
	for _, tenant := range names {
		for _, s := range m.selected(tenant, expr) {
			v := view{stream: s, name: s.Labels}
			if len(names) > 1 {
				v.name = withLabel(v.name, tenantLabel, tenant)
			}
			switch {
			case r.EveryReplica:
				v.name = withLabel(v.name, replicaLabel, s.Replica)
				v.samples = s.sightings(&r.Exchange, w)
			case s.Replica == standby:
				continue
			case s.Replica == preferred:
				v.samples = s.sightingsOfPair(&r.Exchange, w)
			default:
				v.samples = s.sightings(&r.Exchange, w)
			}
			views = append(views, v)
		}
	}
	return views
}

func (s *stream) sightingsOfPair(read *Exchange, w window) []sighting {
	const reach = 20 * 60_000 // of the choice between replicas
	around := window{w.from - reach, w.to + reach, w.floor}
	both := s.sightings(read, around)
	both = append(both, chooseStandby(both, s.standby.sightings(read, around))...)
	both = slices.DeleteFunc(both, func(x sighting) bool { return x.T < w.from || x.T > w.to })
	slices.SortFunc(both, func(a, b sighting) int { return cmp.Compare(a.T, b.T) })
	return both
}
