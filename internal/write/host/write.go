package host

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/store"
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
	defer func(began time.Time) { h.cfg.Brake.NoteWrite(time.Since(began)) }(time.Now())
	c := &call{unresolved: len(frame), done: make(chan struct{})}
	writes := make([]pending, len(frame))
	gate := admission{host: h, logFull: h.log.Size() > refuseLimit*h.limit.Load()}
	for i, e := range frame {
		writes[i].call = c
		writes[i].status, writes[i].cause = gate.refusal(e)
	}
	h.gather(len(req), func(n *replica.Node) {
		for i, e := range frame {
			if w := &writes[i]; w.cause != "" {
				w.resolve(w.status, w.cause)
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
			reply[i].Result = w.result
		case batch.Refused, batch.Full:
			h.metrics.refused.Inc()
		}
	}
	return reply
}

// admission vets the entries of one frame. Whatever it lets into the log, every replica must be able to apply.
type admission struct {
	host    *Host
	logFull bool
	counted bool
	room    int64 // for new series
}

// refusal returns why an entry may not be logged, or "".
func (a *admission) refusal(e batch.Entry) (batch.Status, string) {
	defines, err := batch.Check(e.Data)
	if err != nil {
		return batch.Refused, fmt.Sprintf("malformed entry: %v", err)
	}
	if batch.IsSweep(e.Data) {
		return batch.Refused, "only a shard's primary may move its retention floor"
	}
	cfg := &a.host.cfg
	if a.logFull {
		return batch.Refused, fmt.Sprintf("node %s is behind with its checkpoints; retry shortly", cfg.ID)
	}
	if defines == 0 || cfg.MaxSeries == 0 {
		return 0, ""
	}
	if !a.counted {
		a.counted, a.room = true, max(0, cfg.MaxSeries-cfg.Store.Stats().Weight)
	}
	// A gateway that has restarted defines every series again, which must work on a full node.
	weight := int64(defines + len(e.Data)/store.WeightBytes) // at most
	if sh := a.host.Held(e.Shard); weight > a.room && sh != nil {
		weight = weighNew(sh, e.Data)
	}
	if weight > a.room {
		return batch.Full, fmt.Sprintf("node %s is at its limit of %d live series; add nodes or memory, or send fewer series", cfg.ID, cfg.MaxSeries)
	}
	a.room -= weight
	return 0, ""
}

// weighNew returns the weight of the series that a checked entry defines and that are not live.
func weighNew(sh *store.Shard, entry []byte) (weight int64) {
	var b batch.Batch
	if err := b.Decode(entry); err != nil {
		panic(fmt.Sprintf("an entry passed Check but not Decode: %v", err))
	}
	var matchers []*labels.Matcher
	var live []store.Series
	for _, lset := range b.Defines {
		matchers = matchers[:0]
		lset.Range(func(l labels.Label) {
			matchers = append(matchers, &labels.Matcher{Type: labels.MatchEqual, Name: l.Name, Value: l.Value})
		})
		live, _ = sh.Born(live[:0], matchers, 0)
		if !slices.ContainsFunc(live, func(s store.Series) bool { return labels.Equal(sh.Labels(s), lset) }) {
			weight += store.Weight(lset)
		}
	}
	return weight
}
