package sim

import (
	"encoding/binary"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/write/replica"
	"harborline.example/tidemark/internal/write/wal"
)

// state is the store's contents after an entry. States are immutable and interned, so equal pointers mean equal data.
// nil is an empty store.
type state struct {
	prev  *state
	pos   cluster.Position
	value uint64 // 0 for the entry that opens an epoch

	began, redone uint32 // the epochs of the first entry, and of the last that redid a deletion
}

func (s *state) position() cluster.Position {
	if s == nil {
		return cluster.Position{}
	}
	return s.pos
}

// holds reports whether s is o or extends it.
func (s *state) holds(o *state) bool {
	for s.position().Index > o.position().Index {
		s = s.prev
	}
	return s == o
}

// ledger is the truth about one shard.
type ledger struct {
	givenUp cluster.Position // the last write that is gone for good
	losses  []uint32         // the epochs that were given up
	states  map[cluster.Position]*state
	acked   *state // the furthest that has been acknowledged

	ackedEpoch uint32 // the latest in which that has happened
}

const valueSize = 16

// apply returns the state after an entry, and checks that no other has had its position.
func (w *world) apply(shard cluster.ShardID, prev *state, pos cluster.Position, data []byte) *state {
	next, l := state{prev: prev, pos: pos}, &w.ledgers[shard]
	if len(data) == valueSize {
		next.value = binary.LittleEndian.Uint64(data)
	}
	next.began = pos.Epoch
	if prev != nil {
		next.began, next.redone = prev.began, prev.redone
	}
	if string(data) == lostDeletion {
		next.redone = pos.Epoch
	} else if next.value != 0 && l.undone(&next, pos.Epoch) {
		w.failf("shard %d: a write was logged at %v, before the lost deletions", shard, pos)
	}
	if pos.Index != prev.position().Index+1 {
		w.failf("shard %d: entry %v applied after %v", shard, pos, prev.position())
	}
	if l.states == nil {
		l.states = map[cluster.Position]*state{}
	}
	if l.states[pos] == nil {
		l.states[pos] = &next
		if w.onNewState != nil {
			w.onNewState(shard, &next)
		}
	} else if *l.states[pos] != next {
		w.failf("shard %d: position %v was reused", shard, pos)
	}
	return l.states[pos]
}

// disk is what survives a process.
type disk struct {
	records     []wal.Record
	unsynced    []wal.Record
	checkpoints []*state
	mapVersion  uint64
	seals       map[cluster.ShardID]replica.Seal // never modified
}

func newDisk(shards int) disk { return disk{checkpoints: make([]*state, shards)} }

func (d *disk) snapshot() disk {
	return disk{records: slices.Clone(d.records), checkpoints: slices.Clone(d.checkpoints), mapVersion: d.mapVersion, seals: d.seals}
}

// shardLog is one shard's part of the records, as package wal indexes it.
type shardLog []wal.Record

func (l shardLog) with(r wal.Record) shardLog {
	if len(l) > 0 && r.Pos.Index >= l[0].Pos.Index && r.Pos.Index <= l[len(l)-1].Pos.Index+1 {
		return append(l[:r.Pos.Index-l[0].Pos.Index], r)
	}
	return shardLog{r}
}

func (l shardLog) maybeAt(index uint64) (wal.Record, bool) {
	if len(l) == 0 || index < l[0].Pos.Index || index > l[len(l)-1].Pos.Index {
		return wal.Record{}, false
	}
	return l[index-l[0].Pos.Index], true
}

// recover reads one shard as a start-up would.
func (d *disk) recover(shard cluster.ShardID) (replica.Found, shardLog) {
	f := replica.Found{Shard: shard, Checkpoint: d.checkpoints[shard].position()}
	var log shardLog
	for _, r := range d.records {
		if r.Shard == shard && f.Add(r.Prev(), r.Pos.Epoch, r.Commit) {
			log = log.with(r)
		}
	}
	if !f.Anchor() {
		log = nil
	}
	return f, log
}

// has reports whether a state would survive a power cut now.
func (d *disk) has(shard cluster.ShardID, s *state) bool {
	for _, r := range slices.Backward(d.records) {
		if r.Shard == shard && r.Pos.Index <= s.pos.Index {
			if r.Pos == s.pos {
				return true
			}
			break
		}
	}
	return d.checkpoints[shard].holds(s)
}
