package gather

import (
	"cmp"
	"math"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
)

// This file turns the equally healthy replicas of each shard, which pick.go lists, into one node for each shard. For
// example, if shard 1 is on nodes A and B, and shard 2 on B and C, a small read sends one frame to B. A wide read asks two
// different nodes, to use the cores of both.

// A choice is a shard that must be asked for, and the equally good nodes that could be asked.
type choice struct {
	job, shard int // indexes into the round's jobs and the job's shards
	wide       bool
	sticky     bool // it keeps to the node that its seed prefers
	seed       uint64
	options    []int // indexes into the candidates
	node       int   // the option that assign has picked
}

// A candidate is a node that could be asked for some choice.
type candidate struct {
	peer       *peer
	zone       int
	busy       int32
	preference float64
	lag        time.Duration
	load       int  // the wide choices that it has been given
	votes      int  // the open choices that it could take
	taken      bool // a frame goes there anyway
	call       *call
}

// compare orders nodes that are otherwise equal: the less busy first, and then by preference.
func (c *candidate) compare(o *candidate) int {
	return cmp.Or(cmp.Compare(c.busy, o.busy), cmp.Compare(o.preference, c.preference))
}

// preference is a weighted rendezvous score, where higher is better. It depends on the seed, so the same query keeps to the
// same nodes. Over all seeds, a node wins in proportion to its weight, which falls with its CPU use and its lag.
func (p *peer) preference(seed uint64, now time.Duration) float64 {
	draw := (float64(cluster.Affinity(seed).Rank(p.hash)>>12) + 0.5) / (1 << 52)
	return math.Log(draw) / (cluster.ReadShare(p.cpu.Load()) * p.lag.share(now))
}

// candidatesOf lists the nodes that some choice could use. It rewrites each choice's options from indexes into r.peers to
// indexes into that list.
func candidatesOf(choices []choice, r *routes, now time.Duration) []candidate {
	peers := r.peers
	all, numbers := make([]candidate, 0, min(2*len(choices), len(peers), 32)), make([]uint16, len(peers))
	for _, c := range choices {
		for k, node := range c.options {
			p := peers[node]
			if numbers[node] == 0 {
				all = append(all, candidate{peer: p, zone: r.zones[node], busy: p.asked.Load() / wideWeight, lag: p.lag.get(now), preference: p.preference(c.seed, now)})
				numbers[node] = uint16(len(all))
			}
			c.options[k] = int(numbers[node]) - 1
		}
	}
	return all
}

// stickyUntil is how busy a node may be before its sticky choices look elsewhere. A dashboard's first load stays under it.
const stickyUntil = 8

// assign picks a node for each choice. Wide choices are spread evenly, to use every replica's cores. The rest that are not
// sticky take as few more nodes as a greedy cover finds, since for them the messages cost more than the work.
func assign(choices []choice, nodes []candidate) {
	var wide, open []*choice
	for i := range choices {
		switch c := &choices[i]; {
		case c.wide:
			wide = append(wide, c)
		case c.sticky:
			rank := func(n int) uint64 { return cluster.Affinity(c.seed).Rank(nodes[n].peer.hash) }
			c.node = slices.MinFunc(c.options, func(a, b int) int {
				return cmp.Or(cmp.Compare(nodes[a].busy/stickyUntil, nodes[b].busy/stickyUntil), cmp.Compare(rank(b), rank(a)))
			})
			calmest := slices.MinFunc(c.options, func(a, b int) int { return cmp.Compare(nodes[a].lag, nodes[b].lag) })
			if isWorthLeaving(nodes[c.node].lag, nodes[calmest].lag, c.seed) {
				c.node = calmest
			}
			nodes[c.node].taken = true
		default:
			open = append(open, c)
			for _, n := range c.options {
				nodes[n].votes++
			}
		}
	}
	if len(wide) > 0 {
		spreadOut(wide, nodes)
	}
	worth := func(c *candidate) int {
		if c.taken && c.votes > 0 {
			return len(choices) + c.votes
		}
		return c.votes
	}
	for len(open) > 0 {
		best := open[0].options[0]
		for n := range nodes {
			if a, b := &nodes[n], &nodes[best]; cmp.Or(cmp.Compare(worth(b), worth(a)), a.compare(b)) < 0 {
				best = n
			}
		}
		open = slices.DeleteFunc(open, func(c *choice) bool {
			if !slices.Contains(c.options, best) {
				return false
			}
			c.node = best
			for _, n := range c.options {
				nodes[n].votes--
			}
			return true
		})
	}
}
