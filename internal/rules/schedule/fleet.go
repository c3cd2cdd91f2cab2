package schedule

import (
	"cmp"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// Tick is how often Fleet.Tick must be called.
	Tick = 250 * time.Millisecond
	// pauseGap between two ticks means that the process was paused.
	pauseGap = 3 * Tick
	// syncedFor is how long one read of the saved state keeps a gateway Synced.
	syncedFor = 3 * time.Second
	// silentWhileIsolated is how long a gateway that reaches nobody leaves the alerts to others. Alertmanager holds them for twice that.
	silentWhileIsolated = 30 * time.Minute
)

// Standing says how well a gateway knows the saved state of the rules.
type Standing int

const (
	// Unsure is a gateway that has not read the saved state since it started, or has just been paused. It neither evaluates nor notifies.
	Unsure Standing = iota
	// Synced is a gateway that has just read the saved state.
	Synced
	// Unsynced is a gateway that cannot read the saved state. It goes on from its copy, unless it hears a Synced one.
	Unsynced
	// Isolated is an Unsynced gateway that hears neither a controller nor most gateways. The others have probably taken over.
	Isolated
)

// Reach is what a gateway can reach, besides the saved state.
type Reach struct {
	Hampered      bool `json:"hampered,omitempty"` // it lacks some shards that others may reach
	Alertmanagers int  `json:"alertmanagers,omitempty"`
}

// Fleet is one gateway's view of which gateway owns each group. Views need not agree: two owners cost only work, since
// saving an evaluation is a compare-and-set. Times are readings of a monotonic clock that starts at 0.
type Fleet struct {
	Reach Reach // this gateway's, which the caller keeps current

	self       uint64
	peers      map[string]*peer
	expected   int // gateways that should be running, with this one
	controller bool

	lastTick  time.Duration
	resumedAt time.Duration // the end of the last pause, or 0
	syncedAt  time.Duration // when the last successful read began
	synced    bool          // there has been such a read since resumedAt
	everRead  bool          // or at all
}

type peer struct {
	hash    uint64
	heardAt time.Duration
	synced  bool
	reach   Reach
}

// NewFleet returns the view of a gateway that has just started.
func NewFleet(self string) *Fleet {
	return &Fleet{self: xxhash.Sum64String(self), peers: map[string]*peer{}}
}

// Tick notes that the process runs. It takes the number of live gateways in the shard map, or 0 with no map, and whether a controller answers.
func (f *Fleet) Tick(now time.Duration, gateways int, controller bool) {
	if gap := now - f.lastTick; gap > pauseGap {
		f.resumedAt = now
		f.synced = false
		for _, p := range f.peers { // Nobody was listening, so the pause is not their silence.
			p.heardAt = min(p.heardAt+gap, now)
		}
	}
	f.lastTick = now
	f.expected = gateways
	f.controller = controller
	for id, p := range f.peers {
		if now-p.heardAt > time.Minute {
			delete(f.peers, id)
		}
	}
}

// Read notes a successful read of the saved state, by the time at which it began.
func (f *Fleet) Read(began time.Duration) {
	if began >= f.resumedAt {
		f.syncedAt = max(f.syncedAt, began)
		f.synced = true
		f.everRead = true
	}
}

// Heard notes an answer from another gateway.
func (f *Fleet) Heard(now time.Duration, id string, s Standing, reach Reach) {
	if s == Synced || s == Unsynced {
		f.peers[id] = &peer{hash: xxhash.Sum64String(id), heardAt: now, synced: s == Synced, reach: reach}
	}
}

// Standing returns this gateway's standing.
func (f *Fleet) Standing(now time.Duration) Standing {
	switch {
	case !f.everRead || now-f.lastTick > pauseGap:
		return Unsure
	case f.synced && now-f.syncedAt <= syncedFor:
		return Synced
	case now-f.resumedAt <= syncedFor:
		return Unsure
	case f.controller || f.hearsMost(now) || now-f.syncedAt > silentWhileIsolated:
		return Unsynced
	}
	return Isolated
}

// AllUnsynced reports whether the saved state is out of everybody's reach, and not just this gateway's.
func (f *Fleet) AllUnsynced(now time.Duration) bool {
	for _, p := range f.peers {
		if p.synced && now-p.heardAt <= syncedFor {
			return false
		}
	}
	return f.Standing(now) == Unsynced && f.hearsMost(now)
}

func (f *Fleet) hearsMost(now time.Duration) bool {
	heard := 1
	for _, p := range f.peers {
		if now-p.heardAt <= syncedFor {
			heard++
		}
	}
	return f.expected > 0 && 2*heard > f.expected
}

// Timeout returns how long the owner of a group with some interval may be silent before another takes over.
func Timeout(interval int64) time.Duration {
	return min(max(time.Duration(interval/2)*time.Millisecond, time.Second), 5*time.Second)
}

// Owns reports whether this gateway should evaluate a group. Of the gateways that it hears, the Synced ones come first,
// and then those that reach the most. Among equals the owner is chosen by rendezvous hash, so a failure moves only the
// failed gateway's groups.
func (f *Fleet) Owns(now time.Duration, group uint64, interval int64) bool {
	standing := f.Standing(now)
	if standing == Unsure || standing == Isolated {
		return false
	}
	own := rank(standing == Synced, f.Reach)
	for _, p := range f.peers {
		order := cmp.Or(cmp.Compare(rank(p.synced, p.reach), own), cmp.Compare(weight(p.hash, group), weight(f.self, group)))
		if order > 0 && now-p.heardAt <= Timeout(interval) {
			return false
		}
	}
	return true
}

// rank puts the saved state before the other shards, and those before any number of Alertmanagers.
func rank(synced bool, reach Reach) int {
	n := reach.Alertmanagers
	if !reach.Hampered {
		n += 1 << 16
	}
	if synced {
		n += 1 << 17
	}
	return n
}

// weight mixes two hashes with SplitMix64's finalizer.
func weight(gateway, group uint64) uint64 {
	x := gateway ^ group
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
