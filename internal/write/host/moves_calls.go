package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

var (
	// loadMethod is batch.WriteMethod for history and other large Loads.
	loadMethod = rpc.Method{Name: "move.load", Lane: rpc.Bulk}
	// sliceMethod carries a widen.CopyRequest to a source's primary, and returns a widen.CopyReply.
	sliceMethod = rpc.Method{Name: "move.copy", Lane: rpc.Write}
	// warmMethod carries a metric and some targets to a node that keeps their summaries. It returns whether those are covered.
	warmMethod = rpc.Method{Name: "move.warm", Lane: rpc.Write}
)

const (
	// A call ends at once when its shard gets another primary, so these only guard against a reply that is lost.
	stepTimeout, sliceTimeout = 10 * time.Second, 30 * time.Minute

	// warmWait is how long a node waits for its summaries before it replies, and so how often the targets catch up meanwhile.
	warmWait, warmPoll = time.Second, 20 * time.Millisecond
	// maxWarming is how long a move waits for summaries. Panels then read raw samples until those are covered.
	maxWarming = 15 * time.Minute
)

// carryOut returns the results of an errand's calls, unless ctx ends first.
func (h *Host) carryOut(ctx context.Context, calls []widen.Call, warmingSince time.Time, a *audit) []widen.Result {
	switch calls[0].Action {
	case widen.Copy:
		return h.askToCopy(ctx, widen.CopyRequestOf(calls))
	case widen.Warm:
		if calls[0].Rests {
			h.noteWait(calls[0].Move.To.Metric, "its last switch held up writes for too long, and they get time to catch up")
			pulse.Sleep(ctx, warmWait)
		}
		result := a.poll(ctx)
		if result.OK && !result.Pending {
			result.Pending = !h.maySwitch(ctx, calls[0].Move.To, warmingSince)
		}
		return slices.Repeat([]widen.Result{result}, len(calls))
	}
	if c := calls[0]; c.Entry.Step == widen.Gathered && !h.gatherSaved(ctx, c.Move, c.Shard) {
		return nil
	}
	frame := make(batch.Frame, len(calls))
	for i, c := range calls {
		frame[i] = batch.Entry{Shard: c.Shard, Data: batch.Step(c.Entry)}
	}
	results, _ := h.logSteps(ctx, batch.WriteMethod, frame) // A step that is refused for good cancels the move.
	if slices.ContainsFunc(results, func(r widen.Result) bool { return r.Pending }) {
		pulse.Sleep(ctx, moveTick)
	}
	return results
}

// logSteps has the primaries of some shards log the same kind of step, and returns the results once all have committed or ctx has
// ended. If one is refused for good, that result is not OK, and the error says why.
func (h *Host) logSteps(ctx context.Context, method rpc.Method, steps batch.Frame) ([]widen.Result, error) {
	first := batch.StepOf(steps[0].Data)
	h.reach("sending", first)
	s := &stepSender{h: h, ctx: ctx, method: method, steps: steps, results: make([]widen.Result, len(steps))}
	all := make([]int, len(steps))
	for i := range all {
		all[i] = i
	}
	s.send(all, retry{metric: first.Metric})
	err := s.sending.Wait()
	return s.results, err
}

// stepSender gives each node one frame at a time, so that a slow node holds up only its own shards.
type stepSender struct {
	h       *Host
	ctx     context.Context
	method  rpc.Method
	steps   batch.Frame
	results []widen.Result
	sending errgroup.Group
}

// send takes indexes into steps.
func (s *stepSender) send(some []int, sofar retry) {
	m := s.h.cfg.Control.Map()
	byNode := map[cluster.ID][]int{}
	for _, i := range some {
		node := primaryOf(m, s.steps[i].Shard)
		byNode[node] = append(byNode[node], i)
	}
	for node, own := range byNode {
		r := sofar
		s.sending.Go(func() error {
			failed, err := s.try(node, own)
			if len(failed) == 0 || !s.h.tryAgain(s.ctx, &r, err) {
				return err
			}
			s.send(failed, r)
			return nil
		})
	}
}

// try returns the steps that must be sent again, and why. An error with no steps is a refusal for good.
func (s *stepSender) try(node cluster.ID, some []int) (failed []int, err error) {
	var frame batch.Frame
	var shards []cluster.ShardID
	for _, i := range some {
		frame = append(frame, s.steps[i])
		shards = append(shards, s.steps[i].Shard)
	}
	var reply batch.Reply
	data, err := s.h.callPrimary(s.ctx, node, shards, s.method, frame.Append(nil), stepTimeout)
	if err != nil || reply.Decode(data) != nil || len(reply) != len(some) {
		return some, fmt.Errorf("shard %d does not answer: %w", shards[0], cmp.Or(err, wire.ErrMalformed))
	}
	for k, i := range some {
		o := &reply[k]
		if o.Status == batch.Committed {
			s.results[i] = o.Result.Step
			continue
		}
		err = fmt.Errorf("shard %d on %s has not taken a step: %s", shards[k], node, cmp.Or(o.Cause, "it has not committed"))
		if o.Cause == causeNoRoomForSeries || o.Cause == causeNoRoomForFiles {
			s.h.giveUpCall(batch.StepOf(s.steps[i].Data).Metric, err)
			return nil, err
		}
		failed = append(failed, i)
	}
	return failed, err
}

func primaryOf(m *cluster.Map, id cluster.ShardID) cluster.ID {
	if m == nil || int(id) >= len(m.Shards) {
		return ""
	}
	return m.Shards[id].View.Primary
}

var errNoPrimary = errors.New("the shard has no primary")

// callPrimary calls a node for as long as the map has it as the primary of all the shards.
func (h *Host) callPrimary(ctx context.Context, node cluster.ID, shards []cluster.ShardID, method rpc.Method, req []byte, timeout time.Duration) ([]byte, error) {
	if node == "" {
		return nil, errNoPrimary
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	go func() {
		defer cancel()
		for ctx.Err() == nil {
			changed, m := h.cfg.Control.Changed(), h.cfg.Control.Map()
			if slices.ContainsFunc(shards, func(id cluster.ShardID) bool { return primaryOf(m, id) != node }) {
				return
			}
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	}()
	return h.cfg.Pool.Call(ctx, h.cfg.Control.Map().Members[node].Address, method, req)
}

// askToCopy repeats a request until the source has served it, or ctx has ended.
func (h *Host) askToCopy(ctx context.Context, req widen.CopyRequest) []widen.Result {
	source, encoded := req.Shard(), req.Append(nil)
	results := make([]widen.Result, len(req.Targets))
	tries := retry{metric: req.Move.To.Metric}
	for {
		data, err := h.callPrimary(ctx, primaryOf(h.cfg.Control.Map(), source), []cluster.ShardID{source}, sliceMethod, encoded, sliceTimeout)
		r := wire.NewReader(data)
		reply := widen.ReadCopyReply(r)
		if err == nil && r.Done() == nil && len(reply) == len(results) {
			for i, p := range reply {
				results[i] = p.Result()
			}
			return results
		}
		if !h.tryAgain(ctx, &tries, fmt.Errorf("shard %d cannot copy it: %w", source, cmp.Or(err, wire.ErrMalformed))) {
			return results
		}
	}
}

// Warmth reports whether this node's summaries of a metric are covered on some targets of its move.
type Warmth func(metric string, targets []cluster.ShardID) bool

// SetWarmth makes moves wait for this node's summaries.
func (h *Host) SetWarmth(w Warmth) { h.mover.warmth.Store(&w) }

// maySwitch reports whether every replica of the targets has the history, and their summaries are covered. Without the first, a
// node that is away would keep the metric only on shards that have released it, and be of no use if the others were lost.
func (h *Host) maySwitch(ctx context.Context, to *widen.Grid, warmingSince time.Time) bool {
	if time.Since(warmingSince) < maxWarming && !h.areWarm(ctx, to) {
		if time.Since(warmingSince) > waitShownAfter {
			h.noteWait(to.Metric, "its summaries are not yet computed on the new shards")
		}
		return false
	}
	m := h.cfg.Control.Map()
	if slices.ContainsFunc(to.Shards, func(id cluster.ShardID) bool { return lacksReplica(&m.Shards[id]) }) {
		h.noteWait(to.Metric, "a replica of one of its new shards is down or out of sync")
		pulse.Sleep(ctx, warmWait)
		return false
	}
	return true
}

// areWarm asks every node to which gateways would send a target's reads from summaries.
func (h *Host) areWarm(ctx context.Context, to *widen.Grid) bool {
	m := h.cfg.Control.Map()
	byNode := map[cluster.ID][]cluster.ShardID{}
	for _, id := range to.Shards {
		sh := &m.Shards[id]
		for _, node := range sh.Warm {
			if m.Live(node) && sh.View.Has(node) && !slices.Contains(sh.Cold, node) {
				byNode[node] = append(byNode[node], id)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, 2*warmWait)
	defer cancel()
	var asking sync.WaitGroup
	var isCold atomic.Bool
	for node, targets := range byNode {
		asking.Go(func() {
			reply, err := h.cfg.Pool.Call(ctx, m.Members[node].Address, warmMethod, cluster.AppendShards(wire.AppendString(nil, to.Metric), targets))
			if err != nil {
				pulse.Sleep(ctx, lastRetry)
			}
			if !wire.NewReader(reply).Bool() {
				isCold.Store(true)
			}
		})
	}
	asking.Wait()
	return !isCold.Load()
}

// serveWarm serves warmMethod.
func (h *Host) serveWarm(ctx context.Context, req []byte) ([]byte, error) {
	r := wire.NewReader(req)
	metric, targets := r.String(), cluster.ReadShards(r)
	if err := r.Done(); err != nil {
		return nil, fault.Refused("question about summaries: %w", err)
	}
	rpc.Busy()
	h.reach("warming", widen.Entry{})
	for deadline := time.Now().Add(warmWait); ; {
		covers := h.mover.warmth.Load()
		isWarm := covers == nil || (*covers)(metric, targets)
		if isWarm || time.Now().After(deadline) || !pulse.Sleep(ctx, warmPoll) {
			return wire.AppendBool(nil, isWarm), nil
		}
	}
}
