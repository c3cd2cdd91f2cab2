package gather

import (
	"cmp"
	"math"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// maxLinks bounds a writeChain.
const maxLinks = 1024

// Mark names the shared round that gave an answer. The zero value is none.
type Mark struct {
	chain *chainID
	round uint64
}

// chainID has a size, so that each has its own address.
type chainID struct{ _ byte }

// A writeChain tells each query of a shared round (view.go) the oldest timestamp written since that query's own last answer.
// The result cache needs that time to know which steps still hold. A round asks the shards only what was written since the
// round before, so the chain keeps the minimum over each suffix of the rounds.
//
// For example, rounds 1, 2 and 3 report the oldest timestamps 100, 40 and 120. The links are {2, 40} and {3, 120}. A query
// last answered by round 1 or 2 is told 40, and a query last answered by round 3 is told 120.
type writeChain struct {
	id        *chainID
	rounds    uint64
	positions []cluster.Position // the furthest that the last round read each shard at
	began     time.Time          // that round
	// links ascend in both fields. The oldest write of a round and all after it is in the first link not before it.
	links []link
}

type link struct {
	round  uint64
	oldest int64
}

// extend adds a round that was read with c.positions as Since.
func (c *writeChain) extend(unions []*union) Mark {
	var furthest []cluster.Position
	oldest := int64(math.MaxInt64)
	if c.positions == nil {
		c.id = new(chainID)
		oldest = math.MinInt64
	}
	for _, u := range unions {
		if u.answer.Summary == nil {
			continue
		}
		oldest = min(oldest, u.answer.Oldest)
		if furthest == nil {
			furthest = slices.Clone(u.answer.Positions)
		}
		for i, p := range u.answer.Positions {
			if p.Epoch != furthest[i].Epoch { // One of the two may be on a branch of the log that was cut off.
				oldest = math.MinInt64
			} else if p.Index > furthest[i].Index {
				furthest[i] = p
			}
		}
	}
	if furthest == nil {
		return Mark{}
	}
	c.positions = furthest
	c.rounds++
	c.add(link{c.rounds, oldest})
	return Mark{c.id, c.rounds}
}

func (c *writeChain) add(l link) {
	n := len(c.links)
	for n > 0 && c.links[n-1].oldest >= l.oldest {
		n--
	}
	c.links = append(c.links[:n], l)
	if len(c.links) > maxLinks {
		c.links[1].oldest, c.links = c.links[0].oldest, c.links[1:] // An older time is always safe.
	}
}

// oldestSince is no later than any sample written after the answer that has the mark. It counts the writes that the
// marked round itself reported, since only one of that round's reads reached the positions that the next asked about.
func (c *writeChain) oldestSince(m Mark) int64 {
	if m.chain == nil || m.chain != c.id {
		return math.MinInt64
	}
	i, _ := slices.BinarySearchFunc(c.links, m.round, func(l link, round uint64) int { return cmp.Compare(l.round, round) })
	return c.links[i].oldest
}
