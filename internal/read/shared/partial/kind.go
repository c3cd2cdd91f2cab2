package partial

import (
	"strings"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
)

// Kind stands for the __type__ and __unit__ that some series share. Series of one metric and one kind stay apart when
// a function drops those labels with the name, so only a mix of kinds can collide.
type Kind uint64

// Any other value is a hash.
const (
	NoKind Kind = iota // of no series
	plainKind
	mixedKind
)

// KindOf returns the kind of one series.
func KindOf(lset labels.Labels) Kind {
	kind := lset.Get(model.MetricTypeLabel)
	unit := lset.Get(model.MetricUnitLabel)
	if kind == "" && unit == "" {
		return plainKind
	}
	return max(Kind(xxhash.Sum64String(kind)*31+xxhash.Sum64String(unit)), mixedKind)
}

func (k Kind) with(o Kind) Kind {
	if k == NoKind || o == NoKind || k == o {
		return max(k, o)
	}
	return mixedKind
}

// SharedKind gathers kinds from many goroutines. The zero value is NoKind.
type SharedKind struct{ kind atomic.Uint64 }

// Load returns the kind of all that was noted.
func (s *SharedKind) Load() Kind { return Kind(s.kind.Load()) }

// Note adds a kind.
func (s *SharedKind) Note(k Kind) {
	for old := s.Load(); old.with(k) != old; old = s.Load() {
		s.kind.CompareAndSwap(uint64(old), uint64(old.with(k)))
	}
}

// NoteKind records the kind of series that were read for the table, whether or not they gave it a value.
func (t *Table) NoteKind(k Kind) { t.kind = t.kind.with(k) }

// Kind returns the kind of all that was noted or merged.
func (t *Table) Kind() Kind { return t.kind }

// MayCollide reports whether series of mixed kinds lost their labels under an aggregation, a comparison or a subquery,
// any of which would hide that two of them met.
func (t *Table) MayCollide() bool {
	return t.kind == mixedKind && t.leaf.DropName && (t.leaf.Op != leaf.None || strings.ContainsAny(t.leaf.Series, "<=>:"))
}
