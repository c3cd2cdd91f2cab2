package cache

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire"
)

func appendInts(b []byte, vs ...int64) []byte {
	for _, v := range vs {
		b = binary.AppendVarint(b, v)
	}
	return b
}

// Append encodes k.
func (k Key) Append(b []byte) []byte {
	b = wire.AppendString(wire.AppendString(b, k.Cluster), k.Query)
	b = append(appendInts(b, k.Step, k.Phase, k.Lookback, int64(k.Size)), k.Mode)
	b = binary.AppendUvarint(b, uint64(k.Route))
	return wire.AppendString(b, string(k.Tenants))
}

// ReadKey decodes what Key.Append wrote.
func ReadKey(r *wire.Reader) Key {
	k := Key{Cluster: r.String(), Query: r.String(), Step: r.Varint(), Phase: r.Varint(), Lookback: r.Varint(), Size: int(r.Varint()), Mode: r.Byte(), Route: cluster.RouteStamp(r.Uvarint())}
	k.Tenants = tenant.Scope(r.String())
	return k
}

// Append encodes e for another gateway. It leaves out the marks of shared rounds, which mean nothing there, and the
// bands, and the windows with where they start, which are larger than what they would save.
// The age of its positions is written as of the time at, which may be before they were taken.
func (e *Entry) Append(b []byte, at time.Time) []byte {
	b = e.Grid.Append(slices.Grow(b, int(e.SentBytes())))
	b = wire.AppendStrings(wire.AppendFloat(appendInts(b, e.Read.UnixMilli(), int64(at.Sub(e.Began)), e.timedFrom), e.ErrorBound), e.notes)
	b = binary.AppendUvarint(b, uint64(len(e.Sources)))
	for _, s := range e.Sources {
		b = appendInts(binary.AppendUvarint(b, uint64(s.Summary)), s.FloorSum, s.Series, s.Groups)
		b = binary.AppendUvarint(b, uint64(len(s.Positions)))
		for _, p := range s.Positions {
			b = p.Append(b)
		}
	}
	b = binary.AppendUvarint(b, uint64(len(e.columns)))
	for i := range e.columns {
		b = e.columns[i].append(b, e.Grid)
	}
	return b
}

func (c *cachedSeries) append(b []byte, g leaf.Grid) []byte {
	b = binary.AppendUvarint(wire.AppendLabels(b, c.labels), uint64(len(c.v)))
	if len(c.v) > 0 {
		b = binary.AppendUvarint(b, uint64(g.Search(c.start)))
	}
	for _, v := range c.v {
		b = wire.AppendFloat(b, v)
	}
	b = binary.AppendUvarint(b, uint64(len(c.histograms)))
	for _, p := range c.histograms {
		b = partial.AppendHistogram(binary.AppendUvarint(b, uint64(g.Search(p.T))), p.H)
	}
	return b
}

// ReadEntry decodes what Entry.Append wrote, which must be on the grid of key. The entry counts as shared.
// The time at must be no later than the one that Append was given, or the positions would pass for younger than they are.
func ReadEntry(r *wire.Reader, key Key, at time.Time) *Entry {
	e := &Entry{Grid: leaf.ReadGrid(r), Read: time.UnixMilli(r.Varint()), Began: at.Add(-time.Duration(r.Varint()))}
	e.timedFrom, e.ErrorBound, e.notes = r.Varint(), r.Float(), r.Strings()
	if g := e.Grid; g.N == 0 || g.Step <= 0 || g.Step != key.Step || leaf.Mod(g.Start, g.Step) != key.Phase {
		r.Failf("an entry that is not on the grid of its key")
	}
	e.Shared = e.Grid
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		s := Source{Summary: plan.ID(r.Uvarint()), FloorSum: r.Varint(), Series: r.Varint(), Groups: r.Varint()}
		s.Positions = make([]cluster.Position, r.Count())
		for i := range s.Positions {
			s.Positions[i] = cluster.ReadPosition(r)
		}
		e.Sources = append(e.Sources, s)
	}
	var floats [][]byte // of each column
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		c, raw := readColumn(r, e.Grid)
		floats = append(floats, raw)
		if len(e.columns) > 0 && labels.Compare(e.columns[len(e.columns)-1].labels, c.labels) >= 0 {
			r.Failf("series out of order")
		}
		e.columns = append(e.columns, c)
	}
	packLabels(e.columns)
	packFloats(e.columns, floats)
	return e
}

// packFloats decodes the floats of all columns into one piece of memory.
func packFloats(columns []cachedSeries, encoded [][]byte) {
	size := 0
	for _, raw := range encoded {
		size += len(raw) / 8
	}
	free := make([]float64, size)
	for i, raw := range encoded {
		n := len(raw) / 8
		v := free[:n:n]
		for k := range v {
			v[k] = math.Float64frombits(binary.LittleEndian.Uint64(raw[8*k:]))
		}
		columns[i].v = v
		free = free[n:]
	}
}

// readColumn leaves the column's floats encoded.
func readColumn(r *wire.Reader, g leaf.Grid) (_ cachedSeries, floats []byte) {
	// step reads the number of a step, which must be from lo to hi.
	step := func(lo, hi int) int {
		i := r.Uvarint()
		if i > math.MaxInt32 || int(i) < lo || int(i) > hi {
			r.Failf("step %d of %d", i, g.N)
			return lo
		}
		return int(i)
	}
	c := cachedSeries{labels: r.Labels(), start: g.Start}
	if n := r.Count(); n > 0 {
		c.start = g.At(step(0, g.N-n))
		floats = r.Take(8 * n)
	}
	for n, at := r.Count(), -1; n > 0 && r.Err() == nil; n-- {
		at = step(at+1, g.N-1)
		c.histograms = append(c.histograms, promql.HPoint{T: g.At(at), H: partial.ReadHistogram(r)})
	}
	return c, floats
}
