package gather

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/cluster"
)

// routes is a map with its names resolved. Nodes are indexes into peers.
type routes struct {
	m      *cluster.Map
	peers  []*peer
	down   []bool // in the controller's opinion
	shards []route
}

type route struct {
	inSync []int
	warm   []int // of inSync, those that keep summaries
	others []int // wanted replicas that may have caught up since this map was made
}

// currentRoutes returns the routes of the source's map, which must be known.
func (g *Gatherer) currentRoutes() *routes {
	if r := g.routes.Load(); r != nil && r.m == g.cfg.Source.Map() {
		return r
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	m := g.cfg.Source.Map()
	if r := g.routes.Load(); r != nil && r.m == m {
		return r
	}
	r := &routes{m: m, shards: make([]route, len(m.Shards))}
	nodes, peers := map[cluster.ID]int{}, map[string]*peer{}
	for id, member := range m.Members {
		p := g.peers[member.Address]
		if p == nil {
			p = &peer{name: string(id), addr: member.Address, hash: xxhash.Sum64String(string(id))}
		}
		nodes[id], peers[p.addr] = len(r.peers), p
		r.peers, r.down = append(r.peers, p), append(r.down, member.State == cluster.Down)
	}
	for i, s := range m.Shards {
		r.shards[i] = routeOf(s, nodes)
	}
	g.peers = peers
	g.routes.Store(r)
	return r
}

func routeOf(s cluster.Shard, nodes map[cluster.ID]int) (r route) {
	for _, id := range s.View.InSync {
		if node, ok := nodes[id]; ok {
			r.inSync = append(r.inSync, node)
			if slices.Contains(s.Warm, id) {
				r.warm = append(r.warm, node)
			}
		}
	}
	for _, id := range s.Replicas {
		if node, ok := nodes[id]; ok && !slices.Contains(r.inSync, node) {
			r.others = append(r.others, node)
		}
	}
	return r
}

// A choice is a shard that must be asked for, and the equally good nodes that could be asked.
type choice struct {
	job, shard int // indexes into the round's jobs and the job's shards
	wide       bool
	options    []int
	node       int // the outcome
}

// assign picks a node for each choice. Wide choices are spread evenly, to use every replica's cores. The others take
// as few more nodes as a greedy cover finds, since for them the messages cost more than the work. Ties go to the node
// with the highest preference, so that the same query keeps to the same nodes and different ones share the load.
func assign(choices []choice, nodes int, preference func(node int) uint64) {
	load := make([]int, 2*nodes)
	load, votes := load[:nodes], load[nodes:]
	var open []*choice
	for i := range choices {
		c := &choices[i]
		if !c.wide {
			open = append(open, c)
			continue
		}
		c.node = c.options[0]
		for _, n := range c.options[1:] {
			if load[n] < load[c.node] || load[n] == load[c.node] && preference(n) > preference(c.node) {
				c.node = n
			}
		}
		load[c.node]++
	}
	for _, c := range open {
		for _, n := range c.options {
			votes[n]++
		}
	}
	for len(open) > 0 {
		best := open[0].options[0]
		for n, v := range votes {
			if v > votes[best] || v == votes[best] && preference(n) > preference(best) {
				best = n
			}
		}
		open = slices.DeleteFunc(open, func(c *choice) bool {
			if !slices.Contains(c.options, best) {
				return false
			}
			c.node = best
			for _, n := range c.options {
				votes[n]--
			}
			return true
		})
	}
}
