package sched

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/tenant"
)

const (
	// A key that is not asked for stays known for one to two periods. A period also ends once it has MaxKnown/2 keys.
	knownPeriod = 10 * time.Minute
	// MaxKnown is the most keys that Admission.Known returns.
	MaxKnown = 1 << 19
)

// A Key names a tenant's text or dashboard, alike in every gateway. Keys are saved and sent, so the hash must not change.
type Key uint64

// KeyOf returns the Key of a query's text.
func KeyOf(owner tenant.Scope, text string) Key {
	return Key(xxhash.Sum64String(string(owner))*31 + xxhash.Sum64String(text))
}

func dashboardKey(name string) Key { return ^Key(xxhash.Sum64String(name)) }

// knownKeys are the keys of what is established and in use. A gateway that starts is given those of its peers and of its last process.
// Without them it would take every open dashboard for a flood, and nothing becomes established in a flood.
type knownKeys struct {
	periodEnds atomic.Int64 // on the Admission's clock; it also names the period

	mu            sync.RWMutex
	recent, older map[Key]struct{}
}

func (k *knownKeys) has(key Key) bool {
	k.mu.RLock()
	defer k.mu.RUnlock()
	_, isRecent := k.recent[key]
	_, isOlder := k.older[key]
	return isRecent || isOlder
}

// keep notes that an established text or dashboard is in use. It takes the lock once a period for each.
func (k *knownKeys) keep(h *History, now time.Duration) {
	ends := k.periodEnds.Load()
	if h.key == 0 || (h.keptUntil.Load() == ends && int64(now) < ends) {
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.addLocked(h.key, now)
	h.keptUntil.Store(k.periodEnds.Load())
}

func (k *knownKeys) addLocked(key Key, now time.Duration) {
	if int64(now) >= k.periodEnds.Load() || len(k.recent) >= MaxKnown/2 {
		k.older, k.recent = k.recent, map[Key]struct{}{}
		k.periodEnds.Store(max(int64(now+knownPeriod), k.periodEnds.Load()+1))
	}
	k.recent[key] = struct{}{}
}

// Known returns the keys of the established texts and dashboards that are in use, in order.
func (a *Admission) Known() []Key {
	a.known.mu.RLock()
	keys := slices.AppendSeq(slices.Collect(maps.Keys(a.known.recent)), maps.Keys(a.known.older))
	a.known.mu.RUnlock()
	slices.Sort(keys)
	return slices.Compact(keys)
}

// Recall makes established what another gateway's Known, or an earlier process', has returned.
func (a *Admission) Recall(keys []Key) {
	now := a.now()
	a.known.mu.Lock()
	defer a.known.mu.Unlock()
	for _, key := range keys {
		a.known.addLocked(key, now)
	}
}

// isEstablished also takes over what has been recalled.
func (a *Admission) isEstablished(h *History) bool {
	if !h.established.Load() && a.known.has(h.key) {
		h.established.Store(true)
	}
	return h.established.Load()
}
