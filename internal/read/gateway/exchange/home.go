package exchange

import (
	"context"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/gateway/cache"
)

// probeGap is the least time for which a gateway is passed over, and the time between its probes.
const probeGap = 250 * time.Millisecond

// A ring is the gateways of one map that are not down, with this one always among them.
type ring struct {
	m     *cluster.Map
	self  uint64
	peers []*peer
}

// A peer is another gateway.
type peer struct {
	reading atomic.Pointer[reading] // of its clock, or nil

	addr string
	hash uint64

	fenced     atomic.Bool
	mu         sync.Mutex
	heardAt    time.Time // its last reply of any kind
	probeAt    time.Time // when the next probe is due, while it is fenced
	probeBegan time.Time // zero unless a probe is under way
}

func (p *peer) hear() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.heardAt = time.Now()
}

func (p *peer) fence() {
	if !p.fenced.Load() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.probeAt = time.Now().Add(probeGap)
		p.fenced.Store(true)
	}
}

// usable reports whether p may be asked. If not, it sees to a probe, for which no query waits.
func (x *Exchange) usable(p *peer) bool {
	if !p.fenced.Load() {
		return true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Now().After(p.probeAt) {
		x.startProbeLocked(p)
	}
	return false
}

func (x *Exchange) startProbeLocked(p *peer) {
	if p.probeBegan.IsZero() {
		p.probeBegan = time.Now()
		go x.probe(p)
	}
}

func (x *Exchange) probe(p *peer) {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	began := time.Now()
	_, err := x.cfg.Pool.Call(ctx, p.addr, fetchMethod, fetchRequest{}.append(x.header()))
	p.mu.Lock()
	defer p.mu.Unlock()
	p.probeAt = time.Now().Add(probeGap)
	p.probeBegan = time.Time{}
	if err != nil {
		return
	}
	p.heardAt = time.Now()
	if time.Since(began) < silentTimeouts*x.cfg.Timeout {
		p.fenced.Store(false)
	}
}

// IsHome reports whether this gateway is the home of key.
func (x *Exchange) IsHome(m *cluster.Map, key cache.Key) bool { return x.homeOf(m, key) == nil }

// homeOf returns the usable gateway with the highest score for key, or nil if that is this one.
func (x *Exchange) homeOf(m *cluster.Map, key cache.Key) (home *peer) {
	if x.cfg.Self == "" {
		return nil
	}
	r := x.ringOf(m)
	text := xxhash.Sum64String(key.Query)
	best := score(r.self, text)
	for _, p := range r.peers {
		if s := score(p.hash, text); s > best && x.usable(p) {
			home, best = p, s
		}
	}
	return home
}

func score(gateway, text uint64) uint64 {
	hi, lo := bits.Mul64(gateway^text, 0x9e3779b97f4a7c15)
	return (hi ^ lo) * 0xbf58476d1ce4e5b9
}

func (x *Exchange) ringOf(m *cluster.Map) *ring {
	if r := x.ring.Load(); r != nil && r.m == m {
		return r
	}
	x.ringMu.Lock()
	defer x.ringMu.Unlock()
	known := map[string]*peer{}
	if old := x.ring.Load(); old != nil {
		for _, p := range old.peers {
			known[p.addr] = p
		}
	}
	r := &ring{m: m, self: xxhash.Sum64String(string(x.cfg.Self))}
	for _, g := range m.WithRole(cluster.Gateway) {
		if g.ID == x.cfg.Self || g.State == cluster.Down {
			continue
		}
		p, hash := known[g.Address], xxhash.Sum64String(string(g.ID))
		if p == nil || p.hash != hash {
			p = &peer{addr: g.Address, hash: hash}
		}
		r.peers = append(r.peers, p)
	}
	x.ring.Store(r)
	return r
}
