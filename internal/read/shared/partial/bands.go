package partial

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
)

const (
	// bandSteps of a result get bands. Late samples seldom reach further back.
	bandSteps = 48
	// leastSpared values of a step pay for sending its band to the nodes, and their counts back.
	leastSpared = 32
	// A sample gives bands to groups from about sampledGroup values on. It is worth its round if it spares sampleCost.
	sampledGroup, sampleCost = 1024, 1 << 19
)

// Bands remembers a Band around the quantile of each group, at the last steps of a result. Late series seldom move a
// quantile out of its band. So a refresh can begin with the last round of a Sieve (sieve.go), and skip the sample. It is
// immutable.
type Bands struct {
	grid  leaf.Grid
	bands map[uint64][]float64 // as in a Sieve
	// By step, large counts the values in groups of sampledGroup or more. banded counts those whose group has a band here.
	large, banded []int
}

func newBands(g leaf.Grid) *Bands {
	g = g.Slice(max(g.N-bandSteps, 0), g.N)
	return &Bands{grid: g, bands: map[uint64][]float64{}, large: make([]int, g.N), banded: make([]int, g.N)}
}

// Bytes estimates the memory that b holds. b may be nil.
func (b *Bands) Bytes() int {
	if b == nil {
		return 0
	}
	return (len(b.bands) + 1) * (64 + 16*b.grid.N)
}

func (b *Bands) merge(o *Bands) {
	for hash, bands := range o.bands {
		b.bands[hash] = bands
	}
	for i := range b.large {
		b.large[i], b.banded[i] = b.large[i]+o.large[i], b.banded[i]+o.banded[i]
	}
}

// Sieve returns the Sieve for the final round of a read of g, which is nil if no band applies. ok is false if so many values
// lack a band that the read should begin with a sample. b may be nil.
func (b *Bands) Sieve(g leaf.Grid) (_ *Sieve, ok bool) {
	if b == nil {
		return nil, false
	}
	o := align(g, b.grid)
	unspared := (g.N - liveSteps) * b.large[len(b.large)-1]
	for k := range o.n {
		unspared -= b.banded[o.srcAt(k)]
	}
	if unspared > sampleCost || len(b.bands) == 0 || o.n == 0 {
		return nil, unspared <= sampleCost
	}
	s := &Sieve{round: tallyRound, bands: map[uint64][]float64{}}
	for hash, old := range b.bands {
		if (len(s.bands)+1)*g.N > maxBands {
			break
		}
		bands := openBands(g.N)
		for k := range o.n {
			setBand(bands, o.dstAt(k), bandAt(old, o.srcAt(k)))
		}
		s.bands[hash] = bands
	}
	return s, true
}

// note finds the band of one step, whose values came through old. It may use and grow *scratch.
func (b *Bands) note(group labels.Labels, t int64, q float64, d *distribution, old Band, scratch *[]float64) {
	step := b.grid.Search(t)
	n := len(d.values) + d.knots.count(roundedDown)
	if t < b.grid.Start || !d.knots.exact() {
		return
	}
	if n >= sampledGroup {
		b.large[step] += n
	}
	// One series in a hundred may be late, and those of one source tend to move the same way.
	margin := 3 + n/50 + int(math.Sqrt(float64(n)))/2
	if n < 2*margin+leastSpared || step == b.grid.N-1 || !(q >= 0 && q <= 1) {
		return
	}
	*scratch = append((*scratch)[:0], d.values...)
	nans, ks := moveNaNs(*scratch), d.knots
	values := (*scratch)[nans:]
	if len(ks) > 0 && ks[0].key == keyNaN {
		ks, nans = ks[1:], nans+int(ks[0].down)
	}
	rank, _ := rankOf(q, n)
	// edge returns the value so many ranks away. If old has hidden that, its own edge will do while it is not close.
	edge := func(away int, old float64) float64 {
		none := math.Inf(away)
		at := func(rank int) float64 {
			if rank < nans || rank >= n {
				return none
			}
			return ks.at(rank-nans, values, roundedDown)
		}
		if v := at(rank + away); v != none {
			return v
		} else if at(rank+away/4) != none {
			return old
		}
		return none
	}
	band := Band{edge(-margin, old.Lo), edge(margin+1, old.Hi)}
	if band == everything() {
		return
	}
	hash := group.Hash()
	if b.bands[hash] == nil {
		b.bands[hash] = openBands(b.grid.N)
	}
	setBand(b.bands[hash], step, band.rounded())
	if n >= sampledGroup {
		b.banded[step] += n
	}
}

// rounded returns a band that is a little wider, and whose ends take few bits. Whole numbers do as they are, and may be common values.
func (b Band) rounded() Band {
	width := b.Hi - b.Lo
	if math.IsInf(width, 0) {
		width = min(math.Abs(b.Lo), math.Abs(b.Hi)) / 64
	}
	if !(width > 1e-300 && width < 1e300) || (b.Lo == math.Floor(b.Lo) && b.Hi == math.Floor(b.Hi)) {
		return b
	}
	unit := math.Ldexp(1, math.Ilogb(width)-3)
	return Band{math.Floor(b.Lo/unit) * unit, math.Ceil(b.Hi/unit) * unit}
}
