package summary

import (
	"math"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/store"
)

// ending is what is known of the last sample of a series that has gone quiet. To find it takes a look into the files,
// and every new summary meets all the series that ended within its span.
type ending struct {
	at      int64
	retired bool // no sample is later; otherwise stale says what the one at that time is
	stale   bool
}

// endings returns the memo's, or nil. Any news may be of a series that is back, and voids them.
func (sc *scratch) endings() map[store.ID]ending {
	m := sc.shared
	if m == nil {
		return nil
	}
	if told := m.feed.told.Load(); m.endings == nil || told != m.told {
		m.endings, m.told = map[store.ID]ending{}, told
	}
	return m.endings
}

// lastFrom returns the time of a retired member's last sample, or never if that is before from.
func (sc *scratch) lastFrom(m *member, from int64) (int64, error) {
	known, id := sc.endings(), sc.part.idLocked(m)
	if e := known[id]; e.retired && e.at < from {
		return never, nil
	} else if e.retired {
		return e.at, nil
	}
	last, err := lastIn(sc.part.store(), sc.part.bareLocked(m), from, math.MaxInt64, sc)
	if known != nil && last != never {
		known[id] = ending{at: last, retired: true}
	}
	return last, err
}

// endsStale reports whether a member's sample at m.seen is a stale marker.
func (sc *scratch) endsStale(m *member) (bool, error) {
	known, id := sc.endings(), sc.part.idLocked(m)
	if e, ok := known[id]; ok && !e.retired && e.at == m.seen {
		return e.stale, nil
	}
	err := sc.part.store().Load(sc.part.bareLocked(m), m.seen, m.seen, &sc.samples)
	stale := err == nil && len(sc.samples.V) == 1 && value.IsStaleNaN(sc.samples.V[0])
	if known != nil && err == nil {
		known[id] = ending{at: m.seen, stale: stale}
	}
	return stale, err
}
