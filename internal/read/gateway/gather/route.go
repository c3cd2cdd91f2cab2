package gather

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// routes is a map with its names resolved. Nodes are indexes into peers.
type routes struct {
	m          *cluster.Map
	peers      []*peer
	ids        []cluster.ID
	down       []bool // in the controller's opinion
	recovering []bool // as in cluster.Map.Recovering
	zones      []int  // a node with none has its own
	shards     []route

	nodes, gateways int // that are up
}

type route struct {
	inSync []int
	warm   []int // of inSync, those that keep summaries
	cold   []int // those that have only begun to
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
	r := &routes{m: m, shards: make([]route, len(m.Shards)), nodes: m.CountLive(cluster.Node), gateways: m.CountLive(cluster.Gateway)}
	nodes, peers := map[cluster.ID]int{}, map[string]*peer{}
	zones := map[string]int{}
	recovering := m.Recovering()
	for id, member := range m.Members {
		p := g.peers[member.Address]
		if p == nil {
			p = &peer{name: string(id), addr: member.Address, hash: cluster.NodeHash(id)}
		}
		nodes[id], peers[p.addr] = len(r.peers), p
		if _, known := zones[member.Zone]; !known || member.Zone == "" {
			zones[member.Zone] = len(r.peers)
		}
		r.zones = append(r.zones, zones[member.Zone])
		r.peers = append(r.peers, p)
		r.ids = append(r.ids, id)
		r.down = append(r.down, member.State == cluster.Down)
		_, isRecovering := slices.BinarySearch(recovering, id)
		r.recovering = append(r.recovering, isRecovering)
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
			if slices.Contains(s.Cold, id) {
				r.cold = append(r.cold, node)
			} else if slices.Contains(s.Warm, id) {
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
