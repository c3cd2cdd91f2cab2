package claims

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/evidence"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/writers"
)

// fewNeighbours samples cost less to read again than to keep.
const fewNeighbours = 256

// maxDense bounds the samples that an entry keeps.
const maxDense = 1 << 20

// denseSamples is all that a series has in a range. An entry keeps it, so that each of its late points need not decode them again.
type denseSamples struct {
	*block.Samples
	within segment.Range
}

func (d *denseSamples) add(t int64, v float64, h *histogram.FloatHistogram) {
	if i, found := slices.BinarySearch(d.T, t); !found && d.within.Overlaps(t, t) {
		d.Insert(i, t, v, h)
	}
}

func (c *claimant) Neighbours() (before, after writers.Point) {
	from, to := max(c.t-evidence.NeighbourReach, c.localFrom()), c.t+evidence.NeighbourReach
	near := c.samplesCovering(from, to)
	before.T, after.T = writers.None, writers.None
	i, found := slices.BinarySearch(near.T, c.t)
	if i > 0 && near.T[i-1] >= from {
		before = writers.Point{T: near.T[i-1], Level: near.V[i-1]}
	}
	if found {
		i++
	}
	if i < len(near.T) && near.T[i] <= to {
		after = writers.Point{T: near.T[i], Level: near.V[i]}
	}
	if !c.claim.Mended || !c.IsOld() {
		return before, after
	}
	earlier, later := c.evidence.Around(c.series.Key, c.t)
	if earlier != nil && !earlier.IsHistogram && earlier.T > before.T {
		before = writers.Point{T: earlier.T, Level: earlier.V}
	}
	if later != nil && !later.IsHistogram && (after.T == writers.None || later.T < after.T) {
		after = writers.Point{T: later.T, Level: later.V}
	}
	return before, after
}

func (c *claimant) IsOld() bool { return c.t < c.horizon }

// samplesCovering returns the current series' samples in at least [from, to].
func (c *claimant) samplesCovering(from, to int64) *denseSamples {
	slot := c.ref.Slot()
	if d := c.dense[slot]; d != nil && d.within.MinT <= from && to <= d.within.MaxT {
		return d
	}
	within := segment.Range{MinT: from, MaxT: to + evidence.NeighbourReach} // A gateway sends each series in order of time.
	d := &denseSamples{c.sh.ReadLocal(c.series.Key, within.MinT, within.MaxT), within}
	if len(d.T) > fewNeighbours {
		if c.dense == nil || c.denseSamples > maxDense {
			c.dense = map[uint32]*denseSamples{}
			c.denseSamples = 0
		}
		c.dense[slot] = d
		c.denseSamples += len(d.T)
	}
	return d
}
