package host

import (
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/write/replica"
)

const (
	copiesAtOnce    = 16
	copyBytesPerSec = 64 << 20 // for all of a node's copies, so that rebuilding leaves the disk to live writes
	copyCallTimeout = 20 * time.Second
)

// copier throttles the copies that a node takes.
type copier struct {
	turns chan struct{}
	pace  *rate.Limiter
	warn  *rate.Limiter
}

func newCopier() copier {
	return copier{make(chan struct{}, copiesAtOnce), rate.NewLimiter(copyBytesPerSec, chunkBytes), rate.NewLimiter(rate.Every(time.Second), 1)}
}

// copyShard replaces a shard with a peer's checkpoint, and tells the protocol how that went.
func (h *Host) copyShard(clusterName string, id cluster.ShardID, from cluster.Member) {
	h.copies.turns <- struct{}{}
	defer func() { <-h.copies.turns }()
	s := h.slots.get(id)
	var pos cluster.Position
	err := h.download(clusterName, s, from)
	if err == nil {
		pos = s.held.Load().Position()
		h.metrics.copies.Inc()
	} else if h.copies.warn.Allow() && h.ctx.Err() == nil {
		h.cfg.Logger.Warn("cannot copy a shard; will try again", "shard", id, "from", from.ID, "err", err)
	}
	h.step(func(n *replica.Node) { n.Copied(id, pos, err == nil) })
}

func (h *Host) download(clusterName string, s *slot, from cluster.Member) error {
	reply, err := h.ask(from, exportMethod, binary.AppendUvarint(wire.AppendString([]byte{copyVersion}, clusterName), uint64(s.id)))
	if err != nil {
		return err
	}
	var m manifest
	if err := m.decode(reply); err != nil {
		return fmt.Errorf("manifest: %w", err)
	}
	im, err := h.cfg.Store.Import(s.id)
	if err != nil {
		return err
	}
	for i, f := range m.files {
		if err := h.downloadFile(im, from, &m, i); err != nil {
			im.Abort()
			return fmt.Errorf("file %s: %w", f.Name, err)
		}
	}
	s.files.Lock()
	defer s.files.Unlock()
	sh, err := im.Commit()
	if err != nil {
		return err
	}
	h.log.Forget(s.id)
	s.holdLocked(sh)
	return nil
}

func (h *Host) downloadFile(im *store.Import, from cluster.Member, m *manifest, i int) error {
	f := m.files[i]
	for offset := int64(0); offset == 0 || offset < f.Size; offset += chunkBytes {
		size := int(max(0, min(chunkBytes, f.Size-offset)))
		if err := h.copies.pace.WaitN(h.ctx, size); err != nil {
			return err
		}
		req := []byte{copyVersion}
		for _, u := range [...]uint64{m.session, uint64(i), uint64(offset)} {
			req = binary.AppendUvarint(req, u)
		}
		chunk, err := h.ask(from, chunkMethod, req)
		if err == nil {
			err = im.Write(f.Name, chunk)
		}
		if err != nil {
			return err
		}
		h.metrics.copiedBytes.Add(float64(len(chunk)))
	}
	return nil
}

// ask calls the source of a copy. It gives up early on one that has gone silent, since many copies may be queued for it.
func (h *Host) ask(from cluster.Member, method rpc.Method, req []byte) ([]byte, error) {
	alive := false
	h.step(func(n *replica.Node) { alive = n.Hears(from.ID) })
	if !alive {
		return nil, fmt.Errorf("node %s is silent", from.ID)
	}
	ctx, cancel := context.WithTimeout(h.ctx, copyCallTimeout)
	defer cancel()
	return h.cfg.Pool.Call(ctx, from.Address, method, req)
}
