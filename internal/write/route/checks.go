package route

import (
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/keys"
)

// groupSeries consecutive series of a request share a check in each frame. One new series sends its whole group round again,
// so no two requests share one. A larger group would have too many ambiguous keys to try.
const groupSeries = 1 << 10

// checks has what each entry of a keyed round adds to the check of each group. See package keys.
type checks struct {
	firstGroup []uint32 // by part, and then the number of groups
	shares     []checkShare

	// Of the entry that is being built.
	shard              cluster.ShardID
	from               int // its first in shares
	floats, histograms sequence
}

type checkShare struct {
	group uint32
	sum   uint64
}

// sequence follows an entry's samples of one kind.
type sequence struct {
	place int // of the next
	ref   batch.Ref
	tail  uint64
}

func (c *checks) reset(parts []part) {
	c.firstGroup, c.shares = append(c.firstGroup[:0], 0), c.shares[:0]
	for i, p := range parts {
		c.firstGroup = append(c.firstGroup, c.firstGroup[i]+uint32(len(p.series)+groupSeries-1)/groupSeries)
	}
}

func (c *checks) beginEntry(shard cluster.ShardID) {
	c.shard = shard
	c.from = len(c.shares)
	c.floats = sequence{ref: noRef}
	c.histograms = sequence{place: keys.FirstHistogram, ref: noRef}
}

// add returns the ref of a sample that goes by key.
func (c *checks) add(seq *sequence, part, series uint32, key batch.SeriesKey) batch.Ref {
	group := c.firstGroup[part] + series/groupSeries
	ref := batch.KeyedRef(key.Short, group)
	// The node counts a run of one ref once. If that is two series, the second term makes the check fail, as it must.
	if ref != seq.ref || key.Tail != seq.tail {
		if n := len(c.shares); n == c.from || c.shares[n-1].group != group {
			c.shares = append(c.shares, checkShare{group: group})
		}
		c.shares[len(c.shares)-1].sum += keys.Term(key.Tail, uint32(c.shard), seq.place)
	}
	*seq = sequence{seq.place + 1, ref, key.Tail}
	return ref
}

// pass counts a sample that goes with its labels.
func (seq *sequence) pass() { *seq = sequence{place: seq.place + 1, ref: noRef} }

// checksOf returns the checks of a frame with some shards' entries.
func (r *writeBatch) checksOf(dst []uint64, shards []cluster.ShardID) []uint64 {
	c := &r.checks
	dst = append(dst[:0], make([]uint64, c.firstGroup[len(c.firstGroup)-1])...)
	for _, id := range shards {
		shares := r.parcel(id).shares
		for _, share := range c.shares[shares.from:shares.to] {
			dst[share.group] += share.sum
		}
	}
	return dst
}
