package partial

import (
	"math"

	"harborline.example/tidemark/internal/read/shared/fan"
)

// This file chooses the next round of a Sieve (sieve.go) from the replies to a sample or a census. For each group and step,
// it finds a band that very likely holds the quantile, and estimates how many values the band would let through. A step gets
// a band only if that costs less than sending all its values. A census comes next only if narrowing the bands saves more
// than its round costs.

const (
	// missRisk bounds the chance that any band which is made from a sample misses its quantile.
	missRisk = 0.05
	// The newest steps get no band, since samples are still arriving for them.
	liveSteps = 2

	// These are costs, as so many values sent. A band costs bandCost for each table that it is applied to. A few large
	// nodes fill about as many as many small ones, since each core has its own.
	bandCost, leastTables = 5, 24
	// A census takes a round, which costs censusCost. Each node also evaluates its values once more, scannedFor in the time that
	// one takes to be sent and merged.
	censusCost, scannedFor = 1 << 20, 6
)

// advice holds the bands that the replies of an early round suggest for some groups.
type advice struct {
	tally, census  map[uint64][]float64 // the bands for either round
	saving, values float64              // the values that a census would save, and the values in all
	malformed      bool
}

// NextSieve returns the Sieve for the next round, or nil if no band pays. r must hold the replies to a Sieve that Advises.
func (r *Replies) NextSieve() (*Sieve, error) {
	groups, ok := r.groups()
	if !ok {
		return nil, errMalformed
	}
	tally, census := &Sieve{round: tallyRound, bands: map[uint64][]float64{}}, &Sieve{round: censusRound, bands: map[uint64][]float64{}}
	saving, values := 0.0, 0.0
	for _, a := range fan.Map(len(groups), r.nanosEach(), func(lo, hi int) advice { return r.advise(groups[lo:hi], len(groups)) }) {
		if a.malformed {
			return nil, errMalformed
		}
		tally.take(a.tally, r.head.grid.N)
		census.take(a.census, r.head.grid.N)
		saving, values = saving+a.saving, values+a.values
	}
	switch {
	case saving > r.censusCost*(1+values/float64(max(len(r.arrived.tables), 1)*scannedFor*censusCost)):
		return census, nil
	case len(tally.bands) > 0:
		return tally, nil
	}
	return nil, nil
}

// take adds the bands of some groups, as far as they fit.
func (s *Sieve) take(groups map[uint64][]float64, steps int) {
	for hash, bands := range groups {
		if (len(s.bands)+1)*steps <= maxBands {
			s.bands[hash] = bands
		}
	}
}

// advise finds the bands of some groups. of is the number of all groups, among which missRisk is divided.
func (r *Replies) advise(groups []encodedGroup, of int) advice {
	a := advice{tally: map[uint64][]float64{}, census: map[uint64][]float64{}}
	q, steps, overhead := r.head.leaf.Param, r.head.grid.N, float64(bandCost*max(len(r.arrived.tables), r.leastTables))
	surprise := math.Log(2 * float64(of*steps) / missRisk)
	src, sum := scratchCells.Get().(*cells), scratchCells.Get().(*cells)
	defer src.release()
	defer sum.release()
	for _, g := range groups {
		c := r.arrived.merge(&r.head, g, src, sum)
		a.malformed = c == nil
		if a.malformed {
			break
		}
		hash := g.labels.Hash()
		counted := r.sieve.bandsOf(g.labels)
		set := func(in map[uint64][]float64, step int, b Band) {
			if in[hash] == nil {
				in[hash] = openBands(steps)
			}
			setBand(in[hash], step, b)
		}
		c.eachObject(identity(max(steps-liveSteps, 0)), func(at overlap, obj object) {
			d, step := obj.(*distribution), at.dst
			if b := bandAt(counted, step); d.census != nil && b != everything() {
				set(a.tally, step, d.census.narrow(b, q))
			}
			if len(d.values) == 0 || len(d.knots) > 0 { // The latter is a shard's sketch, which is small as it is.
				return
			}
			n := float64(len(d.values))
			values, margin := n*sampleOneIn, bernstein(q, n, surprise)
			a.values += values
			sent := min(overhead+values*(min(q+margin, 1)-max(q-margin, 0)), values)
			if sent < values {
				set(a.tally, step, BandAround(q, margin, d.values))
			}
			// A census leaves a slice or two of a band that is somewhat narrower.
			if narrowed := 2*overhead + sent/censusSlices; narrowed < values {
				set(a.census, step, censusBand(q, d.values))
				a.saving += sent - narrowed
			}
		})
	}
	return a
}

// bernstein returns by what share of a sample of n the rank of the q-quantile may be off. The chance that it is further
// off to one side is under exp(-surprise).
func bernstein(q, n, surprise float64) float64 {
	return (surprise/3 + math.Sqrt(surprise*surprise/9+2*surprise*n*q*(1-q))) / n
}

func openBands(steps int) []float64 {
	bands := make([]float64, 2*steps)
	for step := range steps {
		setBand(bands, step, everything())
	}
	return bands
}
