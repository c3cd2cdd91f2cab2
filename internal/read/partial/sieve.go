package partial

import (
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/wire"
)

const (
	// firstOneIn is how sparse the first sample is, and lastOneIn how dense the second may be.
	firstOneIn, lastOneIn = 64, 4
	// missRisk is the chance that any band of a read misses its quantile, if no sample is written meanwhile.
	missRisk = 0.05
	// roundCost is what another round costs, and bandCost what a band costs on one shard, both as values sent.
	roundCost, bandCost = 1 << 20, 4
	// maxBands bounds the groups times steps of a Sieve.
	maxBands = 1 << 20
)

// ErrBand means that a quantile was outside its band. Read again with the Sieve's Retry.
var ErrBand = errors.New("a quantile is outside its band")

// A Sieve lets a large quantile be exact without all its values leaving the shards. The first Sieve of a read asks for a
// random sample. From that the next has a narrow Band for each group and step, and shards send a Tally of each.
//
// A sample is only advice. The replies to a Sieve of bands hold the whole answer, or show that they do not. So writes
// between the rounds, and other replicas or sources, can cost a round but cannot change a result.
//
// A nil Sieve lets all values through.
type Sieve struct {
	oneIn int // above 1 if it asks for a sample
	// bands has the Lo and Hi of each step, by the hash of a group's labels. Two groups may safely share an entry.
	bands   map[uint64][]float64
	encoded []byte // the bands
	retried bool
	missed  atomic.Bool
}

// everything is the band of a step whose values are all sent as usual.
func everything() Band { return Band{math.Inf(-1), math.Inf(1)} }

// NewSieve returns the first Sieve of a read.
func NewSieve() *Sieve { return &Sieve{oneIn: firstOneIn} }

// Samples reports whether s asks for a sample. The replies then give no result, but the next Sieve.
func (s *Sieve) Samples() bool { return s != nil && s.oneIn > 1 }

// Sample keeps, in place, the series that s asks for. A table that is given only those needs no Sieve.
func Sample[S any](s *Sieve, series []S) []S {
	if !s.Samples() {
		return series
	}
	kept, p := series[:0], newPicker(s.oneIn)
	p.each(len(series), func(i int) { kept = append(kept, series[i]) })
	return kept
}

// A picker chooses each item of a stream with the same chance. A stride would fall in step with the order of series.
type picker struct {
	scale float64
	skip  int
}

func newPicker(oneIn int) picker {
	p := picker{scale: -1 / math.Log1p(-1/float64(oneIn))}
	p.skip = p.gap()
	return p
}

func (p *picker) gap() int { return int(rand.ExpFloat64() * p.scale) }

// each calls f for the chosen ones of the next n items.
func (p *picker) each(n int, f func(i int)) {
	for ; p.skip < n; p.skip += 1 + p.gap() {
		f(p.skip)
	}
	p.skip -= n
}

func (s *Sieve) bandsOf(group labels.Labels) []float64 {
	if s == nil {
		return nil
	}
	return s.bands[group.Hash()]
}

func bandAt(bands []float64, step int) Band {
	if bands == nil {
		return everything()
	}
	return Band{bands[2*step], bands[2*step+1]}
}

func setBand(bands []float64, step int, b Band) { bands[2*step], bands[2*step+1] = b.Lo, b.Hi }

// Retry returns the Sieve to use after ErrBand. The first time, that is s without the bands that missed.
func (s *Sieve) Retry() *Sieve {
	if s.retried {
		return nil
	}
	return &Sieve{bands: s.bands, retried: true}
}

// NextSieve turns the replies to a Sieve that Samples into the one to ask with next. So many shards will get it.
func (r *Replies) NextSieve(shards int) (*Sieve, error) {
	groups, ok := r.groups()
	if !ok {
		return nil, errMalformed
	}
	steps := r.head.grid.N
	pl := bandPlan{q: r.head.leaf.Param, oneIn: r.sieve.oneIn, shards: shards, surprise: math.Log(2 * float64(len(groups)*steps) / missRisk)}
	next := &Sieve{bands: map[uint64][]float64{}}
	src, sum := scratchCells.Get().(*cells), scratchCells.Get().(*cells)
	defer src.release()
	defer sum.release()
	for _, g := range groups {
		c := r.merge(g, src, sum)
		if c == nil {
			return nil, errMalformed
		}
		if bands := pl.bandsOf(c, steps); bands != nil && (len(next.bands)+1)*steps <= maxBands {
			next.bands[g.labels.Hash()] = bands
		}
	}
	if oneIn := pl.bestOneIn(); r.sieve.oneIn == firstOneIn && oneIn < firstOneIn {
		return &Sieve{oneIn: oneIn}, nil
	}
	if len(next.bands) == 0 {
		return nil, nil
	}
	return next, nil
}

// A bandPlan makes bands from a sample, and reckons whether a denser one would pay.
type bandPlan struct {
	q             float64
	oneIn, shards int
	surprise      float64     // minus the logarithm of the chance that one end of one band misses
	sizes         map[int]int // how many steps have a sample of each size
}

// margin is the share of a sample of n by which a band reaches to each side. It is Bernstein's bound.
func (pl *bandPlan) margin(n float64) float64 {
	return (pl.surprise/3 + math.Sqrt(pl.surprise*pl.surprise/9+2*pl.surprise*n*pl.q*(1-pl.q))) / n
}

// cost is what a band takes to send and lets through, at a step with so many values.
func (pl *bandPlan) cost(values float64, oneIn int) float64 {
	margin := pl.margin(values / float64(oneIn))
	return float64(bandCost*pl.shards) + values*(min(pl.q+margin, 1)-max(pl.q-margin, 0))
}

// bandsOf returns nil if no step of a group is worth a band. The last step never gets one, since its values may be
// changing fast.
func (pl *bandPlan) bandsOf(c *cells, steps int) (bands []float64) {
	if pl.sizes == nil {
		pl.sizes = map[int]int{}
	}
	c.eachObject(identity(steps-1), func(at overlap, obj object) {
		d := obj.(*distribution)
		if len(d.knots) > 0 { // Some shard has a sketch, which is small as it is.
			return
		}
		pl.sizes[len(d.values)]++
		if values := float64(len(d.values) * pl.oneIn); pl.cost(values, pl.oneIn) >= values {
			return
		}
		for len(bands) < 2*steps {
			bands = append(bands, everything().Lo, everything().Hi)
		}
		setBand(bands, at.dst, BandAround(pl.q, pl.margin(float64(len(d.values))), d.values))
	})
	return bands
}

// bestOneIn returns the density of sample, this one included, with which the fewest values are left to send.
func (pl *bandPlan) bestOneIn() (best int) {
	least := math.Inf(1)
	for oneIn := pl.oneIn; oneIn >= lastOneIn; oneIn /= 2 {
		sent, all := 0.0, 0.0
		for size, steps := range pl.sizes {
			values := float64(size * pl.oneIn)
			sent, all = sent+float64(steps)*min(pl.cost(values, oneIn), values), all+float64(steps)*values
		}
		if oneIn < pl.oneIn { // The shards must also evaluate the sample, which is about as dear as sending it.
			sent += roundCost + 2*all/float64(oneIn)
		}
		if sent < least {
			best, least = oneIn, sent
		}
	}
	return best
}

// Append encodes s. It is a write.
func (s *Sieve) Append(b []byte) []byte {
	if s.encoded == nil {
		s.encoded = binary.AppendUvarint(nil, uint64(len(s.bands)))
		for hash, bands := range s.bands {
			s.encoded = appendColumn(appendColumn(binary.AppendUvarint(s.encoded, hash), bands, 2), bands[1:], 2)
		}
	}
	return wire.AppendBytes(binary.AppendUvarint(b, uint64(s.oneIn)), s.encoded)
}

// ReadSieve decodes what Append wrote, for a leaf on g. The Sieve counts only if r has not failed.
func ReadSieve(r *wire.Reader, l *leaf.Leaf, g leaf.Grid) *Sieve {
	s, d := &Sieve{oneIn: int(min(r.Uvarint(), firstOneIn)), bands: map[uint64][]float64{}}, decoder{b: r.Bytes()}
	if l == nil || l.Op != leaf.Quantile || g.N == 0 {
		r.Failf("a sieve for a read that is no quantile")
		return nil
	}
	for n := d.upTo(maxBands / g.N); n > 0 && !d.failed; n-- {
		hash, bands := d.uvarint(), make([]float64, 2*g.N)
		d.column(g.N, 0, bands, 2)
		d.column(g.N, 0, bands[1:], 2)
		s.bands[hash] = bands
	}
	if d.failed || d.left() > 0 {
		r.Failf("a sieve is malformed")
	}
	return s
}
