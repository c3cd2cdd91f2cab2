package wal

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

// Backlog describes the entries of a shard that come after some index, and so keep the log from being trimmed.
type Backlog struct {
	Entries int
	Bytes   int64 // written to the log, for any shard, since the first of them
	Idle    int64 // and since the last
}

// Backlog describes a shard's entries after an index.
func (l *Log) Backlog(shard cluster.ShardID, after uint64) Backlog {
	l.mu.RLock()
	defer l.mu.RUnlock()
	x := l.shards[shard]
	first, end := x.after(after)
	if first >= end {
		return Backlog{}
	}
	return Backlog{int(end - first), l.end - x.offset(first), l.end - x.offset(end-1)}
}

// Forget drops a shard's entries. They stay in the files until trimmed, and the next Open may find them again.
func (l *Log) Forget(shard cluster.ShardID) {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.shards, shard)
}

// Carry writes a shard's entries after an index again, at the end of the log. That frees the old segments from a shard
// which cannot be checkpointed.
func (l *Log) Carry(shard cluster.ShardID, after uint64) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	var records []Record
	err := l.Read(shard, after+1, after+uint64(l.Backlog(shard, after).Entries), func(r *Record) bool {
		r.Data = slices.Clone(r.Data)
		records = append(records, *r)
		return true
	})
	if err != nil {
		return err
	}
	return l.appendLocked(records)
}

// Trim deletes the oldest segments while they hold no entry after needed(shard). It spares those younger than keepFor,
// for peers to catch up from, unless the log is larger than keepBytes. It also makes the next segment ready, and calls must
// not overlap.
func (l *Log) Trim(needed func(cluster.ShardID) uint64, keepFor time.Duration, keepBytes int64) error {
	l.writing.Lock()
	l.maybeSealLocked()
	spent := l.detachLocked(needed, keepFor, keepBytes)
	l.writing.Unlock()
	var err error
	for _, seg := range spent {
		// One at a time, so that a crash cannot leave a hole.
		err = errors.Join(err, seg.onBoth((*os.File).Close), l.removeMirror(seg.start), os.Remove(l.path(seg.start)), wire.SyncDir(l.dir))
	}
	l.makeBlank()
	if err != nil {
		return fmt.Errorf("trim the write-ahead log: %w", err)
	}
	return nil
}

func (l *Log) detachLocked(needed func(cluster.ShardID) uint64, keepFor time.Duration, keepBytes int64) []*segment {
	l.mu.Lock()
	defer l.mu.Unlock()
	count := 0
	now := l.opts.Now()
	for _, seg := range l.segments {
		if seg == l.active || (now.Sub(seg.born) < keepFor && l.end-seg.start <= keepBytes) {
			break
		}
		count++
	}
	for id, x := range l.shards {
		if count == 0 {
			return nil
		}
		first, end := x.after(needed(id))
		for first < end && count > 0 && l.segments[count-1].end > x.offset(first) {
			count--
		}
	}
	if count == 0 {
		return nil
	}
	spent := l.segments[:count]
	l.segments = slices.Clone(l.segments[count:])
	for _, x := range l.shards {
		x.dropBefore(spent[count-1].end)
	}
	return spent
}
