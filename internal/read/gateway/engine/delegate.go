package engine

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"time"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/cache"
	"harborline.example/tidemark/internal/read/gateway/timing"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire"
)

const (
	// A query goes to its home if a step of its leaves has leastDelegated values, and its whole result no more than
	// delegatedSteps such steps. One gateway then keeps its windows and bands, and sees every refresh.
	leastDelegated, delegatedSteps = 6000, 8
	// A home that is alive may be cut off from the nodes, so after mostHomeWait the query is evaluated here. While nodes have a
	// backlog they are the likelier cause, and a second evaluation would only add to it.
	mostHomeWait = 2 * time.Second
)

// worthDelegating reports whether a query with an entry, which may be nil, reads much and answers little.
func (r *run) worthDelegating(e *cache.Entry) bool {
	if e == nil || r.req.delegated || r.req.whole.N > 0 || r.req.proven || r.memory.inTurn || !r.mayExchange(e) {
		return false
	}
	var values int64
	for i, s := range e.Sources {
		if op := r.q.Parts[i].Leaf.Op; (op == leaf.Quantile && r.q.Parts[i].Use.By == leaf.ByAnything) || op == leaf.Distinct {
			values += s.Series
		} else {
			values += s.Values()
		}
	}
	return values >= r.e.leastDelegated && e.SentBytes() <= 8*delegatedSteps*max(values, leastDelegated)
}

// delegate has the query's home evaluate it, as if the client had asked there. It returns nil if that has not answered.
func (r *run) delegate(ctx context.Context, key cache.Key, old *cache.Entry) *outcome {
	isRule := r.req.Rule && r.ticket.Class == sched.Rule
	req := binary.AppendUvarint(wire.AppendString(wire.AppendBool(key.Append(nil), isRule), r.dashboard), r.p.Version)
	req = binary.AppendVarint(binary.AppendVarint(req, r.req.Start), r.req.End)
	asked := time.Now()
	reply := r.e.exchange.Delegate(ctx, r.m, key, req, func(waited time.Duration) bool {
		return waited < mostHomeWait || !r.e.gatherer.Calm()
	})
	if len(reply) == 0 {
		return nil
	}
	in, out := wire.NewReader(reply), &outcome{q: r.q, delegated: true}
	entry := cache.ReadEntry(in, key, asked)
	spent := in.String()
	trace := in.Bytes()
	out.Warnings, out.Infos = in.Strings(), in.Strings()
	if in.Done() != nil || json.Unmarshal(trace, &out.Trace) != nil || len(out.Trace.Leaves) != len(r.q.Parts) {
		return nil
	}
	timing.Of(ctx).Adopt(timing.ParseHeader(spent), timing.Cache)
	for i, l := range out.Trace.Leaves {
		r.q.leaves[i].lastSource.Store(l.Summary)
		if l.Summary != 0 {
			r.q.leaves[i].lastHit.Store(r.now.UnixMilli())
			if s := r.p.Get(plan.ID(l.Summary)); s != nil {
				r.q.leaves[i].windows.add(s.Window)
			}
		}
	}
	out.Value = r.valueOf(entry)
	if !old.Outranks(entry, r.now) {
		r.e.results.Put(key, entry.ReadBy(r.now), false, r.now)
	}
	return out
}

// answerFor evaluates what another gateway's delegate has sent. It returns nil to leave that to the other, who then meets any error itself.
func (e *Engine) answerFor(ctx context.Context, req []byte) []byte {
	in := wire.NewReader(req)
	key := cache.ReadKey(in)
	asked := Request{Query: key.Query, Step: key.Step, Lookback: key.Lookback, Rule: in.Bool(), Dashboard: in.String(), TakesView: true, delegated: true}
	version := in.Uvarint()
	asked.Start, asked.End = in.Varint(), in.Varint()
	if m, p := e.cfg.Source.Map(), e.cfg.Source.Plan(); in.Done() != nil || m == nil || m.Cluster != key.Cluster || p == nil || p.Version < version {
		return nil
	}
	ctx = timing.Start(tenant.With(ctx, key.Tenants))
	res, err := e.Query(ctx, asked)
	if err != nil || res.entry == nil || res.key.Mode != key.Mode || res.key.Route != key.Route {
		return nil
	}
	trace, err := json.Marshal(res.Trace)
	if err != nil {
		return nil
	}
	watch := timing.Of(ctx)
	watch.Lap(timing.Evaluate)
	reply := wire.AppendBytes(wire.AppendString(res.entry.Append(nil, time.Now()), new(watch.Breakdown()).Header()), trace)
	return wire.AppendStrings(wire.AppendStrings(reply, res.Warnings), res.Infos)
}
