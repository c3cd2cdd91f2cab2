package route

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/wire"
)

// 0.4.0 sent a deletion only to a widened metric's present shards, so a former one could go back to before the move unnoticed, with the
// deleted series. A gateway therefore logs an empty entry on those shards, and keeps its positions in a supplement to the receipt.
// It does so only while the map has the move. So a log that ends before such a position, and before the move, has no sample
// that was written after the deletion.

const (
	supplementEvery = 5 * time.Second
	// supplementSuffix replaces receiptSuffix in the receipt's name. So one gateway's supplement serves all.
	supplementSuffix = "_former" + receiptSuffix
)

func supplementName(receipt string) string {
	return strings.TrimSuffix(receipt, receiptSuffix) + supplementSuffix
}

func (w *Writer) keepSupplementingReceipts() {
	needNone := map[string]bool{}
	for pulse.Sleep(w.ctx, pulse.Until(supplementEvery)) {
		w.supplementReceipts(needNone)
	}
}

// supplementReceipts makes one try for the receipts that lack a supplement. It keeps in needNone the names of those not to read again.
func (w *Writer) supplementReceipts(needNone map[string]bool) {
	m := w.cfg.Source.Map()
	if !usable(m) {
		return
	}
	ctx, cancel := context.WithTimeout(w.ctx, w.cfg.Timeout)
	defer cancel()
	maps.DeleteFunc(needNone, func(name string, _ bool) bool { return w.receipts.lacks(name) })
	var supplements []*receipt
	for _, name := range w.receipts.unsupplemented(needNone) {
		r, err := w.findReceipt(ctx, name)
		if err != nil {
			needNone[name] = errors.Is(err, fs.ErrNotExist) || wire.IsDamage(err)
		} else if s := supplementOf(name, r, m); len(s.Pieces) > 0 {
			supplements = append(supplements, s)
		} else {
			needNone[name] = true
		}
	}
	reached := shardPositions{}
	for _, s := range supplements {
		for _, p := range s.Pieces {
			maps.Copy(reached, p.Former)
		}
	}
	if len(reached) == 0 || !sameGrids(w.cfg.Source.Map().Grids, m.Grids) {
		return
	}
	w.logNothing(reached)
	for _, s := range supplements {
		if s.fill(reached) && w.receipts.lacks(s.name) {
			w.receipts.hold(s, m.Floor)
			w.closeReceipt(s)
		}
	}
}

// unsupplemented returns the names of the receipts that have no supplement, except some.
func (rs *receipts) unsupplemented(except map[string]bool) (names []string) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	for name := range rs.closed {
		if _, has := rs.closed[supplementName(name)]; !has && !except[name] && !strings.HasSuffix(name, supplementSuffix) {
			names = append(names, name)
		}
	}
	return names
}

// supplementOf returns what a receipt lacks, with all positions zero.
func supplementOf(name string, r *receipt, m *cluster.Map) *receipt {
	s := &receipt{Cluster: r.Cluster, name: supplementName(name)}
	s.until, _ = receiptUntil(name)
	if r.Cluster != m.Cluster || s.until < m.Floor {
		return s
	}
	dir := m.Directory()
	isMember := func(pin cluster.Pin) bool { return pin.Member }
	isUndone := func(pin cluster.Pin) bool { // A later grid does not tell whether it came after this one.
		g := dir.GridOf(pin.Metric)
		return g == nil || g.Version != pin.Version
	}
	for _, p := range r.Pieces {
		var b batch.Batch
		if len(p.At) == 0 || b.Decode(p.Entry) != nil || b.Deletion == nil || b.Deletion.AlsoFormer {
			continue
		}
		if !slices.ContainsFunc(b.Pins, isMember) || slices.ContainsFunc(b.Pins, isUndone) {
			continue
		}
		former := shardPositions{}
		for _, id := range widen.RouteOfDeletion(dir, b.Deletion.Selectors).Shards {
			former[id] = cluster.Position{}
		}
		s.Pieces = append(s.Pieces, receiptPiece{Entry: p.Entry, Former: former})
	}
	return s
}

// fill gives a supplement its positions, and reports whether it has them all.
func (r *receipt) fill(reached shardPositions) bool {
	for _, p := range r.Pieces {
		for id := range p.Former {
			if reached[id] == (cluster.Position{}) {
				return false
			}
			p.Former[id] = reached[id]
		}
	}
	return true
}

// logNothing sends an empty entry to some shards. It sets the positions of those that commit it, and witnesses them.
func (w *Writer) logNothing(at shardPositions) {
	defer w.witness.keep()
	m, since, frames := w.cfg.Source.Map(), w.Arrived(), map[cluster.ID]batch.Frame{}
	empty := new(batch.Builder).Append(nil)
	for id := range at {
		node := m.Shards[id].View.Primary
		frames[node] = append(frames[node], batch.Entry{Shard: id, Fence: since.fences.of(id), Data: empty})
	}
	w.callNodes(w.ctx, m, batch.WriteMethod, since.at, frames, func(_ cluster.ID, f batch.Frame, data []byte, err error) {
		var reply batch.Reply
		if err != nil || reply.Decode(data) != nil || len(reply) != len(f) {
			return
		}
		w.witness.note(m, func(i int) cluster.ShardID { return f[i].Shard }, reply)
		for i := range reply {
			if reply[i].Status == batch.Committed {
				at[f[i].Shard] = reply[i].Position
			}
		}
	})
}
