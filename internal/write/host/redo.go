package host

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/replica"
)

// redoTimeout is for a gateway to read its record of deletions.
const redoTimeout = time.Minute

// runRedos gives the shards that go on after a loss the deletions that their logs have lost.
func (h *Host) runRedos() {
	for pulse.Sleep(h.ctx, pulse.Until(time.Second)) {
		var (
			m    *cluster.Map
			ends map[cluster.ShardID]cluster.Repair
		)
		h.step(func(n *replica.Node) { m, ends = h.m, n.Redos() })
		deletions, err := h.deletionsAfter(m, ends, h.Held)
		h.redoFailure.Store(&err)
		if err != nil || len(ends) == 0 {
			continue
		}
		h.step(func(n *replica.Node) {
			for id, end := range ends {
				n.Redo(id, end, deletions[id])
			}
		})
	}
}

// deletionsAfter needs the answer of every gateway that is not written off, since it may not have passed its own deletions on.
// held returns the copy whose log has one of the ends.
func (h *Host) deletionsAfter(m *cluster.Map, ends map[cluster.ShardID]cluster.Repair, held func(cluster.ShardID) *store.Shard) (map[cluster.ShardID][][]byte, error) {
	if len(ends) == 0 {
		return nil, nil
	}
	req, err := json.Marshal(batch.LogEnds{Cluster: m.Cluster, Ends: ends, Pinned: true})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(h.ctx, redoTimeout)
	defer cancel()
	for _, mb := range m.Missed() {
		if mb.Role == cluster.Gateway && !mb.WrittenOff {
			return nil, fmt.Errorf("%s is down", mb.ID)
		}
	}
	deletions := map[cluster.ShardID][][]byte{}
	for _, g := range m.WithRole(cluster.Gateway) {
		if g.WrittenOff {
			continue
		}
		if g.State == cluster.Down {
			return nil, fmt.Errorf("%s is down", g.ID)
		}
		var missed []batch.Missed
		reply, err := h.cfg.Pool.Call(ctx, g.Address, batch.MissedMethod, req)
		if err == nil {
			err = wire.DecodeJSON(reply, &missed)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", g.ID, err)
		}
		for _, d := range missed {
			if _, err := batch.Check(d.Entry); err != nil || !batch.Removes(d.Entry) {
				return nil, fmt.Errorf("%s has sent an entry that is no deletion", g.ID)
			}
			for _, id := range d.Shards {
				deletions[id] = append(deletions[id], d.Entry)
			}
			if err := appendPredated(deletions, m, ends, held, d); err != nil {
				return nil, err
			}
		}
	}
	for id, entries := range deletions { // Gateways have copies of each other's.
		slices.SortFunc(entries, bytes.Compare)
		deletions[id] = slices.CompactFunc(entries, bytes.Equal)
	}
	return deletions, nil
}
