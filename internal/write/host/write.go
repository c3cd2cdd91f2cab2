package host

import (
	"context"
	"fmt"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/batch"
	"harborline.example/tidemark/internal/write/replica"
)

// call is one gateway frame on its way to a reply.
type call struct {
	unresolved int // under Host.mu
	done       chan struct{}
}

// pending is one entry of a call.
type pending struct {
	call   *call
	status batch.Status
	cause  string
	cut    *batch.Cut   // if the series limit took anything out
	result batch.Result // written by the apply, so it may be read only once the entry has committed
}

func (w *pending) resolve(status batch.Status, cause string) {
	w.status, w.cause = status, cause
	if w.call.unresolved--; w.call.unresolved == 0 {
		close(w.call.done)
	}
}

// write serves batch.WriteMethod.
func (h *Host) write(ctx context.Context, req []byte) ([]byte, error) {
	var frame batch.Frame
	if err := frame.Decode(req); err != nil {
		return nil, fault.Invalid("write frame: %v", err)
	}
	if len(frame) == 0 {
		return batch.Reply{}.Append(nil), nil
	}
	c := &call{unresolved: len(frame), done: make(chan struct{})}
	writes := make([]pending, len(frame))
	logFull := h.log.Size() > refuseLimit*h.limit.Load()
	for i, e := range frame {
		writes[i].call = c
		frame[i].Data = h.vet(e, &writes[i], logFull)
	}
	h.gather(len(req), func(n *replica.Node) {
		for i, e := range frame {
			if w := &writes[i]; w.cause != "" {
				w.resolve(batch.Refused, w.cause)
			} else {
				n.Submit(e.Shard, e.Data, w)
			}
		}
	})
	select {
	case <-c.done:
		return h.reply(writes).Append(nil), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-h.ctx.Done():
		return nil, fault.Refused("node %s is stopping", h.cfg.ID)
	}
}

// relay serves batch.RelayMethod. It calls only members of its map.
func (h *Host) relay(ctx context.Context, req []byte) ([]byte, error) {
	var r batch.Relay
	if err := r.Decode(req); err != nil {
		return nil, fault.Invalid("relayed frame: %v", err)
	}
	m := h.cfg.Control.Map()
	if m == nil || m.Members[r.To].Address == "" {
		return nil, fault.Refused("node %s knows of no %s", h.cfg.ID, r.To)
	}
	return h.cfg.Pool.Call(ctx, m.Members[r.To].Address, batch.WriteMethod, r.Frame)
}

func (h *Host) reply(writes []pending) batch.Reply {
	reply := make(batch.Reply, len(writes))
	for i := range writes {
		w := &writes[i]
		reply[i] = batch.Outcome{Status: w.status, Cause: w.cause}
		switch w.status {
		case batch.Committed:
			if reply[i].Result = w.result; w.cut != nil {
				reply[i].Result = w.cut.Restore(w.result, h.cfg.MaxSeries)
			}
		case batch.Refused:
			h.metrics.refused.Inc()
		}
	}
	return reply
}

// vet returns an entry as it may be logged, or sets the cause of its refusal. Whatever it lets into the log, every
// replica must be able to apply.
func (h *Host) vet(e batch.Entry, w *pending, logFull bool) (data []byte) {
	defines, err := batch.Check(e.Data)
	switch {
	case err != nil:
		w.cause = fmt.Sprintf("malformed entry: %v", err)
	case batch.IsSweep(e.Data):
		w.cause = "only a shard's primary may move its retention floor"
	case logFull:
		w.cause = fmt.Sprintf("node %s is behind with its checkpoints; retry shortly", h.cfg.ID)
	default:
		data, w.cut = h.series.vet(h.Held(e.Shard), e.Data, defines)
	}
	return data
}
