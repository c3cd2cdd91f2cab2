package summary

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// Gateways send an expression's reads to one of a shard's warm replicas. The others stand by: they stay idle, and put a costly
// backfill off until the feed's next beat, when one pass over the samples serves all the summaries that have come meanwhile.
// journal/standby.md has the figures.
const (
	standbyBeat = 300_000
	// A part that stands by gets a hedged read now and then. After so many reads in a row, none more than a slow refresh
	// after the last, the preferred replica is taken to be out of reach.
	callsInARow, callGap = 3, 70_000
)

// rivals is this node and a shard's other warm replicas that may be read. During a handover nobody stands by, so there are none.
type rivals struct {
	shard  cluster.Shard // only its Division
	self   uint64
	others []rival
	// isRelieved says that gateways ask this node last, and that one of the others answers meanwhile.
	isRelieved bool
}

type rival struct {
	id   cluster.ID
	hash uint64
}

func rivalsOf(m *cluster.Map, id cluster.ShardID, self cluster.ID) *rivals {
	r, sh := &rivals{self: cluster.NodeHash(self)}, &m.Shards[id]
	if sh.Handover != nil {
		return r
	}
	r.shard.Division = sh.Division
	for _, node := range sh.Warm {
		if node != self && m.Live(node) && slices.Contains(sh.View.InSync, node) && !slices.Contains(sh.Cold, node) {
			r.others = append(r.others, rival{node, cluster.NodeHash(node)})
		}
	}
	r.isRelieved = len(r.others) > 0 && slices.Contains(sh.Cold, self)
	return r
}

func (r *rivals) outrank(s *summary) bool {
	return slices.ContainsFunc(r.others, func(other rival) bool {
		return s.affinity.Rank(other.hash) > s.affinity.Rank(r.self) && r.shard.Keeps(other.id, s.keptBy)
	})
}

// standsBy reports whether the part's reads go elsewhere.
func (p *part) standsBy(now int64) bool {
	called := p.calls.Load() >= callsInARow && now-p.lastCall.Load() <= callGap
	return !called && p.feed.shard.rivals.Load().outrank(p.summary)
}

// noteCall counts a read, answered or not. Those of one refresh count as one.
func (p *part) noteCall(now int64) {
	last := p.lastCall.Load()
	if now-last < pollEvery || !p.lastCall.CompareAndSwap(last, now) {
		return
	}
	if now-last > callGap {
		p.calls.Store(0)
	}
	p.calls.Store(min(p.calls.Load()+1, callsInARow))
}

// mayPutOffLocked lets a part that has just started wait for the beat. A shard that is opening needs all its summaries at once.
func (p *part) mayPutOffLocked(now int64) {
	if s := p.summary; p.seq > p.feed.shard.owed && p.series >= s.weigh(eagerSeries) {
		p.fillAt.Store(now + standbyBeat - (now+p.feed.phase*standbyBeat/wideIdleEvery)%standbyBeat)
	}
}

// spare reports whether nobody waits for the part's backfill.
func (p *part) spare() bool { return p.fillAt.Load() > 0 && p.standsBy(p.summary.clock.Load()) }

// putsOff reports whether the part's backfill must wait.
func (p *part) putsOff() bool { return p.summary.clock.Load() < p.fillAt.Load() && p.spare() }

// awaited takes the place of part.fillAt while a peer that is about to stop waits for the part.
const awaited = -1

// Relieve is Warm for a peer that is about to stop, and keeps asking. It starts the backfills that have been put off, and leaves
// out the shards that still lack those of recent windows, or their part of a handover. What the peer lacks too does not count.
func (k *Keeper) Relieve(lacks Lacks) (warm []cluster.ShardID) {
	k.workOnAll(func() { warm = k.relieve(lacks) })
	return warm
}

func (k *Keeper) relieve(lacks Lacks) []cluster.ShardID {
	const pause = 30_000 // between two peers' questions
	k.reportMu.Lock()
	defer k.reportMu.Unlock()
	st := k.state.Load()
	warm := slices.DeleteFunc(k.warmExcept(lacks), st.isTakingOver)
	now := st.clock.Load()
	if now-k.relieved > pause {
		for _, s := range st.summaries {
			k.reliefOwes = max(k.reliefOwes, s.seq)
		}
	}
	k.relieved = now
	for _, f := range st.feeds {
		if f.cold.Load() == 0 || !lacks.concerns(f.shard.id) {
			continue
		}
		for _, p := range f.snapshot(nil) {
			if !p.cold.Load() || lacks.has(f.shard.id, p.summary.id) {
				continue
			}
			// On a shard that is opening, what the peer has goes ahead of what it lacks.
			overtakes := p.seq <= f.shard.owed && !f.shard.warm.Load() && len(lacks[f.shard.id]) > 0
			if (p.seq <= k.reliefOwes && p.spare()) || (overtakes && p.fillAt.Load() != awaited) {
				p.fillAt.Store(awaited)
				k.queuePart(p)
			}
			if p.fillAt.Load() == awaited && p.summary.window.Span <= recent {
				warm = slices.DeleteFunc(warm, func(id cluster.ShardID) bool { return id == f.shard.id })
			}
		}
	}
	return warm
}
