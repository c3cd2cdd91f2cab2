package route

import (
	"sync"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

// slowShards has a key for each cluster.ShardID that has held up a write, and has not passed a probe since.
type slowShards struct{ sync.Map }

func (s *slowShards) note(shards shardSet) {
	for id := range shards.all() {
		s.Store(id, true)
	}
}

// ProbeSlowShards returns nil once every shard that has held up a write has committed an empty entry. With no such shard it
// costs nothing. So a caller can follow an outage to its end, although senders back off and try only now and then.
func (w *Writer) ProbeSlowShards(deadline time.Time) error {
	var ids []cluster.ShardID
	for id := range w.slowShards.Range {
		ids = append(ids, id.(cluster.ShardID))
	}
	if len(ids) == 0 {
		return nil
	}
	carrier := &Request{layout: w.cfg.Source.Map(), began: time.Now(), deadline: deadline, parts: 1, done: make(chan error, 1)}
	r := w.rounds.Get().(*writeBatch)
	defer w.rounds.Put(r)
	r.build([]part{{Request: carrier}}, nil)
	for _, id := range ids {
		r.touchedBy(0).add(id)
		r.pending.add(id)
		p := r.parcel(id)
		p.entry = new(batch.Builder).Append(nil)
		p.fence = w.fences.current().of(id)
	}
	w.deliver(r, false)
	if err := <-carrier.done; err != nil {
		return err
	}
	for _, id := range ids {
		w.slowShards.Delete(id)
	}
	return nil
}

// ProbeAllShards is ProbeSlowShards for every shard.
func (w *Writer) ProbeAllShards(deadline time.Time) error {
	m := w.cfg.Source.Map()
	if !usable(m) {
		return errNoMap
	}
	for id := range cluster.ShardID(len(m.Shards)) {
		w.slowShards.Store(id, true)
	}
	return w.ProbeSlowShards(deadline)
}
