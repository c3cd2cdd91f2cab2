package gather

import (
	"slices"
	"sync"
	"time"
)

const (
	// zoneSuspects nodes of one zone that fall silent together make the gateway probe the whole zone. Otherwise each of its nodes
	// would delay some queries before it was found out. Fewer may be one machine's.
	zoneSuspects = 5
	// zoneProbeGap is the least time between two such rounds of probes.
	zoneProbeGap = 5 * time.Second
)

// zoneProbes remembers when each zone was last probed.
type zoneProbes struct {
	mu sync.Mutex
	at map[string]time.Duration
}

// suspect probes a node that has left a call unanswered since some time, and its whole zone if others there do the same.
func (g *Gatherer) suspect(p *peer, since, now time.Duration) {
	if !g.probeIfQuiet(p, since, now) {
		return
	}
	routes := g.currentRoutes()
	node := slices.Index(routes.peers, p)
	if node < 0 {
		return
	}
	zone := routes.inZone[routes.zones[node]]
	silent := 0
	for _, other := range zone {
		if other.isSilent() {
			silent++
		}
	}
	if silent < zoneSuspects || !g.zoneProbes.claim(routes.m.Members[routes.ids[node]].Zone, now) {
		return
	}
	for _, other := range zone {
		g.probeIfQuiet(other, since, now)
	}
}

func (z *zoneProbes) claim(zone string, now time.Duration) bool {
	z.mu.Lock()
	defer z.mu.Unlock()
	if now-z.at[zone] < zoneProbeGap {
		return false
	}
	if z.at == nil {
		z.at = map[string]time.Duration{}
	}
	z.at[zone] = now
	return true
}
