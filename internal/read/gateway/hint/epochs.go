package hint

import (
	"math"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

// Epochs tells whether a replica's reply is current, so that the replica need not ask its peers. The fault is a replica that was
// dropped from its view while its clock stood still. Its lease looks valid, and a gateway with an old map still asks it.
//
// A member of an epoch that has opened holds all that commits in that epoch or before. So a reply has every acknowledged write unless
// one was acknowledged in a later epoch than the reply's. A gateway adds each such epoch to the news before it acknowledges the first write.
// For one shard and a query:
//
//   - news from before a gap is of writes that had committed by then. A read that peers have confirmed since is of as late an epoch.
//     The shard is known from that read on;
//   - any later news was heard, once both logs have answered a request that was sent after the query arrived.
//
// A write can count as of an epoch that has not begun. Only a second process of one member could lack it and pass for the present epoch.
// A gateway tells of such an epoch again once it has begun, since it may then leave out a replica.
//
// A deletion or a metric's move changes a shard with no write to it. Each has news of its own, after which no shard is known.
//
// An Epochs is immutable. No clock has a part in it.
type Epochs struct {
	era    uint64 // rises whenever all shards become unknown
	shards []shardEpoch
}

type shardEpoch struct {
	least uint32 // that a reply must have
	known bool
}

func (e *Epochs) of(id cluster.ShardID) shardEpoch {
	if int(id) < len(e.shards) {
		return e.shards[id]
	}
	return shardEpoch{}
}

// WouldAdmit reports whether a read of a shard that is in some epoch can do without peers, unless further news comes.
func (e *Epochs) WouldAdmit(id cluster.ShardID, epoch uint32) bool {
	s := e.of(id)
	return s.known && epoch >= s.least
}

// Admits reports whether a reply that no peer has confirmed has every write that was acknowledged before its query arrived.
// before was taken first, then the news was asked for, and e was taken once both logs had been heard.
func (e *Epochs) Admits(before *Epochs, id cluster.ShardID, at cluster.Position) bool {
	return e.era == before.era && e.WouldAdmit(id, at.Epoch)
}

// Epochs returns what is known now.
func (x *Index) Epochs() *Epochs {
	if e := x.epochs.Load(); e != nil {
		return e
	}
	return new(Epochs)
}

// Learn takes the positions of replies that peers have confirmed. before was taken before they were asked for. A zero position is no reply.
func (x *Index) Learn(before *Epochs, ids []cluster.ShardID, positions []cluster.Position) {
	x.mu.Lock()
	defer x.mu.Unlock()
	draft := epochsDraft{Epochs: x.Epochs()}
	if draft.era != before.era {
		return
	}
	for i, id := range ids {
		if s := draft.of(id); !s.known && positions[i] != (cluster.Position{}) {
			draft.set(id, shardEpoch{least: max(s.least, positions[i].Epoch), known: true})
		}
	}
	x.epochs.Store(draft.Epochs)
}

// hearEpochsLocked takes news that has no gap before it.
func (x *Index) hearEpochsLocked(news []placement.Pod) {
	draft := epochsDraft{Epochs: x.Epochs()}
	for _, p := range news {
		shard, epoch, isEpoch := p.MaybeEpoch()
		switch id := cluster.ShardID(shard); {
		case isEpoch && shard <= math.MaxUint16 && epoch > draft.of(id).least:
			draft.set(id, shardEpoch{least: epoch, known: draft.of(id).known})
		case p == placement.NewsOfDeletion():
			draft.forgetAll()
		case p.IsAboutMove() && !x.moves[p]: // Every gateway tells of it, and the first is enough.
			if x.moves == nil {
				x.moves = map[placement.Pod]bool{}
			}
			x.moves[p] = true
			draft.forgetAll()
		}
	}
	x.epochs.Store(draft.Epochs)
}

// An epochsDraft copies an Epochs at the first change.
type epochsDraft struct {
	*Epochs
	copied bool
}

func (d *epochsDraft) set(id cluster.ShardID, s shardEpoch) {
	if !d.copied {
		d.Epochs = &Epochs{era: d.era, shards: slices.Clone(d.shards)}
		d.copied = true
	}
	d.shards = append(d.shards, make([]shardEpoch, max(0, int(id)+1-len(d.shards)))...)
	d.shards[id] = s
}

func (d *epochsDraft) forgetAll() {
	d.Epochs = &Epochs{era: d.era + 1}
	d.copied = true
}
