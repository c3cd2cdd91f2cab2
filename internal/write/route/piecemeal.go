package route

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
)

// A deletion writes its new files before the old ones go. If a disk has no room for all of them, it goes shard by shard, and
// if need be by halves of its time range. Each piece makes room for the next.
const (
	// roomReturns is how long after a piece its old files may take to go: they wait for a checkpoint, and then to be unmapped.
	roomReturns = 5 * time.Second
	// shortestPiece is about what the smallest file holds.
	shortestPiece = 10 * time.Minute
	// maxMisfits bounds the pieces in a row that are too large and cannot be halved. Each fills a disk for a moment.
	maxMisfits = 4
)

var errNoRoom = errors.New("cannot rewrite its files")

// piece is part of a deletion. Both bounds are inclusive.
type piece struct {
	shard      cluster.ShardID
	minT, maxT int64
}

// halves splits the part of a piece that lies between two times. It returns nil if that is too short.
func (p piece) halves(floor, now int64) []piece {
	from, to := max(p.minT, floor)/2, min(p.maxT, now)/2
	if to-from <= shortestPiece.Milliseconds()/2 {
		return nil
	}
	return []piece{{p.shard, p.minT, from + to}, {p.shard, from + to + 1, p.maxT}}
}

// deletePiecemeal takes the shards in the order in which nodes prepare them, so the files that are ready make room first.
func (w *Writer) deletePiecemeal(ctx context.Context, d batch.Deletion, e *erasure) error {
	entries := e.left
	var todo []piece
	for _, id := range slices.Sorted(maps.Keys(entries)) {
		todo = append(todo, piece{id, d.MinT, d.MaxT})
	}
	// The files of a try that has failed take a moment to go too.
	waitUntil := time.Now().Add(roomReturns)
	for misfits := 0; len(todo) > 0; {
		p, m := todo[0], w.cfg.Source.Map()
		d.MinT = p.minT
		d.MaxT = p.maxT
		entry := entries[p.shard]
		entry.Data = e.encode(d, p.shard)
		e.left = map[cluster.ShardID]*batch.Entry{p.shard: entry}
		e.light = map[cluster.ShardID]bool{}
		err := w.prepareDeletion(ctx, m, e)
		if err == nil {
			err = w.commitDeletion(ctx, e)
		}
		switch halves := p.halves(m.Floor, w.cfg.Now().UnixMilli()); {
		case err == nil:
			todo = todo[1:]
			if !e.light[p.shard] {
				waitUntil = time.Now().Add(roomReturns)
				misfits = 0
			}
		case !errors.Is(err, errNoRoom):
			return err
		case time.Now().Before(waitUntil):
			pulse.Sleep(ctx, roomReturns/10)
		case halves != nil:
			todo, waitUntil = slices.Replace(todo, 0, 1, halves...), time.Now().Add(roomReturns/5)
		case misfits < min(maxMisfits, len(todo)-1):
			todo, misfits, waitUntil = append(todo[1:], p), misfits+1, time.Now().Add(roomReturns/5)
		default:
			return fault.Refused("the deletion is not finished, because there is no room for what is left of one file; free some, and send it again: %w", err)
		}
	}
	return nil
}
