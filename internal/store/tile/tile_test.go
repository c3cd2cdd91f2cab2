package tile

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/tile/tiletest"
)

// eachWay runs f with the portable code, and with each kind of assembly that this processor can run.
func eachWay(f func()) {
	defer func(vector, wasWide bool) { lane.Vector, wide = vector, wasWide }(lane.Vector, wide)
	if wide {
		f()
	}
	wide = false
	if lane.Vector {
		f()
	}
	lane.Vector = false
	f()
}

// packed is a tile and what went into it.
type packed struct {
	data   []byte
	rows   []lane.Row
	absent []lane.Mask
	used   lane.Mask
}

func pack(p *Packer, rows []lane.Row, used lane.Mask, absent []lane.Mask) packed {
	return packed{slices.Clip(p.Append(nil, rows, used, absent)), rows, absent, used}
}

func (c *packed) want(row, l int) uint64 {
	if c.absent[row].Has(l) {
		return value.StaleNaN
	}
	return math.Float64bits(c.rows[row][l])
}

// values returns a lane's values, holes aside.
func (c *packed) values(l int) (vs []float64) {
	for j := range c.rows {
		if c.want(j, l) != value.StaleNaN {
			vs = append(vs, c.rows[j][l])
		}
	}
	return vs
}

func (c *packed) checkHeader(t *testing.T, got *Tile) {
	require.Equal(t, len(c.rows), got.Rows)
	for j := range c.rows {
		require.Equal(t, c.absent[j]|^c.used, got.Absent(j))
	}
	for l := range got.Used.All {
		vs := c.values(l)
		require.Equal(t, len(vs) < len(c.rows), got.Holed.Has(l))
		finite := !slices.ContainsFunc(vs, func(v float64) bool { return v-v != 0 })
		if got.Rises.Has(l) {
			require.True(t, finite && slices.IsSorted(vs))
		}
		if len(vs) == 0 {
			continue
		}
		require.Equal(t, math.Float64bits(vs[0]), math.Float64bits(got.First[l]))
		require.Equal(t, math.Float64bits(vs[len(vs)-1]), math.Float64bits(got.Last[l]))
		want, described := (&block.Samples{T: make([]int64, len(vs)), V: vs}).Stats(block.WantSum | block.WantDrops)
		if described && slices.IsSorted(vs) && !got.Holed.Has(l) {
			require.True(t, got.Rises.Has(l))
		}
		st, ok := got.Stats(l, block.WantSum|block.WantDrops)
		require.Equal(t, described && !got.Holed.Has(l) && len(want.Drops) <= 8, ok, "lane %d", l)
		if ok {
			require.InDelta(t, want.Lost, st.Lost, math.Abs(want.Sum)*1e-25)
			st.Lost = want.Lost
			require.Equal(t, want, st)
		}
	}
}

func (c *packed) checkRows(t *testing.T, r *rand.Rand) {
	var got Tile
	require.NoError(t, got.Open(c.data, lane.Mask(r.Uint32()|r.Uint32())))
	const start = 1000
	var rows []int32
	share := r.Float64() * 1.5
	for j := range c.rows {
		for draws := share; r.Float64() < draws; draws-- {
			rows = append(rows, start+int32(j))
		}
	}
	want := lane.Mask(r.Uint32() >> r.IntN(32))
	picked, all, one := make([]lane.Row, len(rows)), make([]lane.Row, len(c.rows)), make([]float64, len(rows))
	require.NoError(t, got.Pick(picked, rows, start, want))
	require.NoError(t, got.Read(all, 0, lane.Full))
	same := func(v float64, row, l int) {
		if math.Float64bits(v) != c.want(row, l) {
			t.Fatalf("row %d, lane %d: got %v, want %v (assembly: %v)", row, l, v, math.Float64frombits(c.want(row, l)), lane.Vector)
		}
	}
	for l := range got.Used.All {
		for j := range all {
			same(all[j][l], j, l)
		}
		require.NoError(t, got.PickLane(one, rows, start, l))
		for k, row := range rows {
			same(one[k], int(row-start), l)
			if want.Has(l) {
				same(picked[k][l], int(row-start), l)
			}
		}
	}
}

func (c *packed) check(t *testing.T, r *rand.Rand) *Tile {
	got := new(Tile)
	require.NoError(t, got.Open(c.data, lane.Full))
	c.checkHeader(t, got)
	eachWay(func() { c.checkRows(t, r) })
	return got
}

func randomTile(p *Packer, r *rand.Rand) packed {
	p.Dense = r.IntN(4) == 0
	rows, absent := tiletest.Rows(r, 1+r.IntN(MaxRows>>r.IntN(6)))
	return pack(p, rows, [...]lane.Mask{lane.Full, lane.Below(r.IntN(17)), lane.Mask(r.Uint32())}[r.IntN(3)], absent)
}

func TestRowsComeBackBitForBit(t *testing.T) {
	p := &Packer{WithStats: true}
	var inGroups, inColumns int
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 1))
		c := randomTile(p, r)
		got := c.check(t, r)
		inGroups += got.packed.Len()
		inColumns += got.columns.Len()
	}
	require.Greater(t, inGroups, 3000)
	require.Greater(t, inColumns, 3000)
}

// Each width meets each offset in a byte, in rows that start on a byte and in rows that do not.
func TestEveryWidthIsPacked(t *testing.T) {
	p, r := &Packer{WithStats: true}, rand.New(rand.NewPCG(1, 2))
	for widest := range maxWidth - 1 {
		for round := range 20 {
			rows := make([]lane.Row, 2*groupLen+round)
			for l := range lane.Count {
				limit := int64(2) << widest
				if round > 0 {
					limit >>= r.IntN(widest + 1)
				}
				for j := range rows {
					rows[j][l] = float64(1<<40 + r.Int64N(limit))
				}
				rows[0][l], rows[len(rows)-1][l] = 1<<40, 1<<40+1
			}
			c := pack(p, rows, lane.Full, make([]lane.Mask, len(rows)))
			got := c.check(t, r)
			require.GreaterOrEqual(t, got.packed.Len(), 8, "widest %d", widest)
		}
	}
}

// Random fields have sizes and magnitudes that no packer writes, where products overflow and conversions round.
func TestEachWayDecodesAnyFieldsAlike(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 4))
	for range 5000 {
		given := Tile{Rows: 1 + r.IntN(MaxRows)}
		for l := range lane.Count {
			f := &given.fields
			f.heads[l], f.firsts[l], f.changes[l], f.factors[l] = r.Uint64(), r.Uint64(), r.Uint64(), r.Uint64()
			if r.IntN(4) > 0 {
				f.heads[l] &^= placesMask
			}
			given.First[l], given.Last[l] = -1, -2
		}
		lanes, want := lane.Mask(r.Uint32()), lane.Mask(r.Uint32()&r.Uint32())
		var first []any
		eachWay(func() {
			x := given
			x.decodeFields(lanes, want)
			got := []any{x.Rises, x.packed, x.decimal, x.tables.widths, x.tables.center}
			for l := range (lanes & want).All {
				got = append(got, x.places[l], x.tables.rise[l], x.scaling.factor[l], x.scaling.first[l], x.scaling.scale[l])
			}
			for l := range (^lanes | want).All {
				got = append(got, x.First[l], x.Last[l])
			}
			if first == nil {
				first = got
			}
			require.Equal(t, fmt.Sprint(first), fmt.Sprint(got))
		})
	}
}

// A file has checksums for damage. This is about bytes that have the right checksum and make no sense.
func TestNonsenseIsReadSafely(t *testing.T) {
	p := &Packer{WithStats: true}
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 3))
		data := randomTile(p, r).data
		for range 1 + r.IntN(4) {
			data[r.IntN(min(len(data), 16<<r.IntN(8)))] = byte(r.Uint32())
		}
		readNonsense(data)
	}
}

func readNonsense(data []byte) {
	eachWay(func() {
		var got Tile
		if got.Open(data, lane.Full) != nil {
			return
		}
		got.checksum = checksum(got.body)
		_ = got.Read(make([]lane.Row, got.Rows), 0, lane.Full)
		for l := range got.Used.All {
			_ = got.ReadLane(make([]float64, got.Rows), 0, l)
			got.Stats(l, block.WantSum|block.WantDrops)
		}
	})
}

func TestADamagedBodyIsNoticed(t *testing.T) {
	rows, absent := tiletest.Rows(rand.New(rand.NewPCG(4, 4)), 40)
	data := new(Packer).Append(nil, rows, lane.Full, absent)
	for i := len(headerOf(data)); i < len(data); i++ {
		data[i] ^= 4
		var got Tile
		require.NoError(t, got.Open(data, lane.Full))
		require.ErrorIs(t, got.Read(rows, 0, lane.Full), block.ErrCorrupt)
		data[i] ^= 4
	}
}

// FuzzRows reads its input as changes from row to row, in units of the last decimal place.
func FuzzRows(f *testing.F) {
	f.Add([]byte("\x01\x02\x03\xff\x7f\x80\x80\x80\x10\x05\x00\x00\x09"), byte(2), byte(0))
	f.Add(slices.Repeat([]byte{7, 0xf0, 0x91, 3, 0}, 300), byte(15), byte(2))
	f.Fuzz(func(t *testing.T, changes []byte, lanes, places byte) {
		readNonsense(changes)
		var rows []lane.Row
		var sums [lane.Count]int64
		n := int(lanes%lane.Count) + 1
		for len(changes) > 0 && len(rows) < MaxRows {
			var row lane.Row
			for l := range n {
				change, size := binary.Varint(changes)
				changes = changes[min(max(size, 1), len(changes)):]
				sums[l] += change
				row[l] = float64(sums[l]) / block.Scale(places)
			}
			rows = append(rows, row)
		}
		if len(rows) > 0 {
			c := pack(&Packer{WithStats: true, Dense: lanes >= 128}, rows, lane.Below(n), make([]lane.Mask, len(rows)))
			c.check(t, rand.New(rand.NewPCG(1, 1)))
		}
	})
}

func counters(scale float64) []lane.Row {
	r, rows := rand.New(rand.NewPCG(1, 1)), make([]lane.Row, MaxRows)
	for j := range rows {
		for l := range lane.Count {
			rows[j][l] = float64(1e7+(j+1)*10*l+r.IntN(6*l+1)) / scale
		}
	}
	return rows
}

func BenchmarkTile(b *testing.B) {
	var ends []int32
	for j := range int32(MaxRows) {
		if j%15%2 == 0 {
			ends = append(ends, j)
		}
	}
	for _, c := range []struct {
		lanes int
		scale float64
	}{{16, 1}, {16, 100}, {4, 1}} {
		p, rows, used := &Packer{WithStats: true}, counters(c.scale), lane.Below(c.lanes)
		data := slices.Grow(p.Append(nil, rows, used, nil), overrun)
		out, column := make([]lane.Row, MaxRows), make([]float64, MaxRows)
		var t Tile
		run := func(name string, f func() error) {
			b.Run(fmt.Sprintf("lanes=%d/scale=%v/%s", c.lanes, c.scale, name), func(b *testing.B) {
				for b.Loop() {
					if t.Open(data, lane.Full) != nil || f() != nil {
						b.Fatal("cannot read")
					}
				}
				b.ReportMetric(float64(len(data))/float64(c.lanes*MaxRows), "B/sample")
			})
		}
		run("open", func() error { return nil })
		run("two", func() error { return t.Pick(out, ends[100:102], 0, used) })
		run("ends", func() error { return t.Pick(out, ends, 0, used) })
		wasWide := wide
		wide = false
		run("open_without_avx512", func() error { return nil })
		run("ends_without_avx512", func() error { return t.Pick(out, ends, 0, used) })
		wide = wasWide
		run("all", func() error { return t.Read(out, 0, used) })
		run("lane", func() error { return t.ReadLane(column, 0, 3) })
		run("pack", func() error { data = p.Append(data[:0], rows, used, nil); return nil })
	}
}
