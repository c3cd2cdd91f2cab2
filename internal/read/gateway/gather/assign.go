package gather

import (
	"cmp"
	"math/bits"
	"slices"
)

// A choice is a shard that must be asked for, and the equally good nodes that could be asked.
type choice struct {
	job, shard int // indexes into the round's jobs and the job's shards
	wide       bool
	seed       uint64
	options    []int // indexes into the candidates
	node       int   // the outcome, which is one of them
}

// A candidate is a node that could be asked for some choice.
type candidate struct {
	peer       *peer
	busy       int32
	preference uint64
	load       int // the wide choices that it has been given
	votes      int // the open choices that it could take
	call       *call
}

// before orders nodes that are otherwise equal: the less busy first, and then by a hash of the first choice's seed. So the
// same query keeps to the same nodes while they are calm, and different ones share the load.
func (c *candidate) before(o *candidate) bool {
	return cmp.Or(cmp.Compare(c.busy, o.busy), cmp.Compare(o.preference, c.preference)) < 0
}

// candidatesOf lists the nodes among the options of choices, and turns those from indexes into peers to indexes into that list.
func candidatesOf(choices []choice, peers []*peer) []candidate {
	all, numbers := make([]candidate, 0, min(2*len(choices), len(peers), 32)), make([]uint16, len(peers))
	for _, c := range choices {
		for k, node := range c.options {
			if p := peers[node]; numbers[node] == 0 {
				hi, lo := bits.Mul64(p.hash^c.seed, 0x9e3779b97f4a7c15)
				all = append(all, candidate{peer: p, busy: p.asked.Load() / wideWeight, preference: hi ^ lo})
				numbers[node] = uint16(len(all))
			}
			c.options[k] = int(numbers[node]) - 1
		}
	}
	return all
}

// assign picks a node for each choice. Wide choices are spread evenly, to use every replica's cores. The others take
// as few more nodes as a greedy cover finds, since for them the messages cost more than the work.
func assign(choices []choice, nodes []candidate) {
	open := make([]*choice, 0, len(choices))
	for i := range choices {
		c := &choices[i]
		if !c.wide {
			open = append(open, c)
			for _, n := range c.options {
				nodes[n].votes++
			}
			continue
		}
		c.node = c.options[0]
		for _, n := range c.options[1:] {
			if a, b := &nodes[n], &nodes[c.node]; a.load < b.load || a.load == b.load && a.before(b) {
				c.node = n
			}
		}
		nodes[c.node].load++
	}
	for len(open) > 0 {
		best := open[0].options[0]
		for n := range nodes {
			if a, b := &nodes[n], &nodes[best]; a.votes > b.votes || a.votes == b.votes && a.before(b) {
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
