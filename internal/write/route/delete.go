package route

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
)

// removalsAtOnce bounds the shards of one primary that apply a deletion together. Each waits for the disk, and the node's
// writes wait for them.
const removalsAtOnce = 16

// erasure is a deletion on its way to the shards.
type erasure struct {
	route     cluster.Route
	directory cluster.Directory                // that gave the route, and the grids of redirects since
	moved     bool                             // so the route is out of date
	entries   map[cluster.ShardID]*batch.Entry // of all routes so far, with their fences
	left      map[cluster.ShardID]*batch.Entry // for each shard that has not committed it
	light     map[cluster.ShardID]bool         // where it will probably find nothing
	began     time.Time
	overtaken bool
	listed    bool // a shard has committed it whose metrics a gateway may have listed
	receipt   *receipt
	// openUntil is when no frame that went unanswered can be taken any more.
	openUntil time.Time
}

// deletionNotice is the longest that a write can have been at a gateway and still pass a deletion of its series: through a pause
// that is too short to be noticed, and then for senderWaits. The gateway's clock may run slower.
const deletionNotice = 2 * senderWaits * 21 / 20

// DeleteAfterNotice is Delete for a client's request. It first waits, so that the deletion bars every write that had reached a gateway
// before it was asked for. The sender of such a write may have given it up unnoticed, and have written elsewhere.
// The wait also lets the client's own hang-up arrive, if a proxy has held that back with the request.
func (w *Writer) DeleteAfterNotice(ctx context.Context, d batch.Deletion) error {
	since, paused := w.sinceWhen()
	if !paused && !pulse.Sleep(ctx, deletionNotice) {
		return fault.Refused("the deletion has not begun: %w", ctx.Err())
	}
	if paused || w.pausedAfter(since.at) {
		return ErrPaused
	}
	return w.Delete(ctx, d)
}

// Delete returns nil once a deletion has committed on every shard that it concerns. Nothing that was sent to them for a
// request that had ended by then can still take effect. After an error it may have committed on some, and must be
// repeated. It then spares whatever is written after Delete has returned, or batch.TicketTerm later if ctx has ended.
func (w *Writer) Delete(ctx context.Context, d batch.Deletion) error {
	scope, err := w.scopeOf(ctx)
	if err != nil {
		return err
	}
	if len(d.Selectors) > 0 {
		if d.Selectors, err = scope.SelectAny(d.Selectors); err != nil {
			return err
		}
	}
	m := w.cfg.Source.Map()
	if !usable(m) {
		return errNoMap
	}
	if err := w.readyPatterns(ctx, scope, m, &d); err != nil {
		return err
	}
	since, _ := w.sinceWhen()
	e := erasure{directory: mapAt(m, since).Directory(), entries: map[cluster.ShardID]*batch.Entry{}, began: since.at}
	e.receipt = w.openReceipt(m, d)
	defer w.shareReceipts()
	defer w.closeReceipt(e.receipt)
	defer w.witness.keep()
	for {
		e.routeAll(d, since.fences)
		err := w.deleteOnRoute(ctx, d, &e)
		if errors.Is(err, errMoved) {
			continue
		}
		if e.listed {
			err = cmp.Or(err, w.announce([]placement.Pod{placement.NewsOfDeletion()}, time.Now().Add(w.cfg.Timeout), "the deletion"))
		}
		return err
	}
}

// readyPatterns makes sure that every copy will select by a deletion's regular expressions what Prometheus does.
func (w *Writer) readyPatterns(ctx context.Context, scope tenant.Scope, m *cluster.Map, d *batch.Deletion) error {
	all := slices.Concat(d.Selectors...)
	if err := w.patterns.Ready(ctx, scope, sched.Fresh, all); err != nil {
		return err
	}
	if m.Level() >= level.Repaired {
		d.AsPrometheus = slices.ContainsFunc(all, func(m *labels.Matcher) bool { return pattern.IsRegexp(m.Type) })
	} else if !pattern.SuitsEarlier(all) {
		return fault.Invalid("the previous release could misread this regular expression, so it needs `tidemark upgrade finalize` first")
	}
	return nil
}

// errMoved ends a try at a deletion. The next begins again with all shards, since one that has taken the deletion may have
// passed over its copy of the metric that moved.
var errMoved = errors.New("a metric has moved to other shards")

// routeAll gives every shard of the selectors' route an entry.
func (e *erasure) routeAll(d batch.Deletion, fences fenceList) {
	e.route = widen.RouteOfDeletion(e.directory, d.Selectors)
	e.moved = false
	e.left = map[cluster.ShardID]*batch.Entry{}
	e.light = map[cluster.ShardID]bool{}
	unpinned := d.Append(nil)
	for _, id := range e.route.Shards {
		if e.entries[id] == nil {
			e.entries[id] = &batch.Entry{Shard: id, Fence: fences.of(id)}
		}
		e.left[id] = e.entries[id]
		e.left[id].Data = unpinned
		if len(e.route.Grids) > 0 {
			e.left[id].Data = e.encode(d, id)
		}
	}
}

func (e *erasure) encode(d batch.Deletion, shard cluster.ShardID) []byte {
	d.Pins = e.route.Pins(shard)
	d.AlsoFormer = len(d.Pins) > 0
	return d.Append(nil)
}

func (w *Writer) deleteOnRoute(ctx context.Context, d batch.Deletion, e *erasure) error {
	switch err := w.prepareDeletion(ctx, w.cfg.Source.Map(), e); {
	case errors.Is(err, errNoRoom):
		return w.deletePiecemeal(ctx, d, e)
	case err != nil:
		return err
	}
	return w.commitDeletion(ctx, e)
}

func (w *Writer) commitDeletion(ctx context.Context, e *erasure) error {
	for progressAt := time.Now(); len(e.left) > 0; {
		before := len(e.left)
		failure := w.commitSome(ctx, e)
		if e.moved && !e.overtaken {
			return errMoved
		}
		if len(e.left) < before {
			progressAt = time.Now()
		} else if failure != nil {
			w.cfg.Source.Refresh()
			pulse.Sleep(ctx, 250*time.Millisecond)
		}
		if len(e.left) > 0 && (e.overtaken || w.pausedAfter(e.began) || ctx.Err() != nil || time.Since(progressAt) >= w.cfg.Timeout) {
			pulse.Sleep(ctx, time.Until(e.openUntil))
			return fault.Refused("%d shards have not taken the deletion, so send it again: %v", len(e.left), w.whyStopped(ctx, e, failure))
		}
	}
	return nil
}

func (w *Writer) whyStopped(ctx context.Context, e *erasure, failure error) error {
	if w.pausedAfter(e.began) {
		return ErrPaused
	}
	return cmp.Or(failure, ctx.Err(), errOvertaken)
}

var errOvertaken = errors.New("another deletion came first")

// atOnce is how much later a deletion may take effect than another began, and still count as having come with it.
const atOnce = 250 * time.Millisecond

// mayPass reports whether the deletion may go on past another that took effect some time ago. Not if that came after it
// began: its client may have given up unnoticed, have run it again, and since have written what it would delete.
func (e *erasure) mayPass(age time.Duration) bool { return !cameAfter(age, atOnce, e.began) }

// refence follows a shard's answer that it has taken another deletion. If the primary had not applied that one yet, the entry keeps
// its fence, and the primary judges it at the next try.
func (e *erasure) refence(id cluster.ShardID, o *batch.Outcome) {
	switch {
	case e.mayPass(o.Result.FenceAge):
		e.left[id].Fence = o.Result.Fence
	case o.Oldest > e.left[id].Fence && e.mayPass(o.OldestAge): // The primary can judge the deletions since then.
		e.left[id].Fence = o.Oldest
	case o.Barred:
		e.overtaken = true
	}
}

// commitSome sends each primary one frame.
func (w *Writer) commitSome(ctx context.Context, e *erasure) (failure error) {
	m, frames, removals := w.cfg.Source.Map(), map[cluster.ID]batch.Frame{}, map[cluster.ID]int{}
	for id, entry := range e.left { // in any order, so that shards which are stuck do not keep out the rest
		node := m.Shards[id].View.Primary
		if !e.light[id] {
			removals[node]++
			if removals[node] > removalsAtOnce {
				continue
			}
		}
		frames[node] = append(frames[node], *entry)
	}
	w.callNodes(ctx, m, batch.WriteMethod, e.began, frames, func(node cluster.ID, f batch.Frame, data []byte, err error) {
		var reply batch.Reply
		if err == nil {
			err = reply.Decode(data)
		} else if f[0].Ticket != 0 {
			e.openUntil = time.Now().Add(batch.TicketTerm * 11 / 10) // The node's clock may run slower.
		}
		if err == nil && len(reply) == len(f) {
			w.witness.note(m, func(i int) cluster.ShardID { return f[i].Shard }, reply)
		}
		for i := range f {
			switch id := f[i].Shard; {
			case err != nil || i >= len(reply) || reply[i].Status != batch.Committed:
				failure = fmt.Errorf("node %q has not committed it for shard %d", node, id)
			case reply[i].Result.Fenced:
				e.refence(id, &reply[i])
				w.fences.learn(id, reply[i].Result.Fence)
			case reply[i].Result.Verdict != widen.Proceed:
				failure = fmt.Errorf("shard %d is moving a metric", id)
				w.followRedirect(e, reply[i].Result.Grids)
			default:
				e.listed = e.listed || !reply[i].Result.Unlisted
				w.receipts.note(e.receipt, f[i], reply[i].Position)
				e.left[id].Fence = reply[i].Position.Index // for its next piece
				w.fences.learn(id, e.left[id].Fence)
				delete(e.left, id)
			}
		}
	})
	return failure
}

func (w *Writer) followRedirect(e *erasure, grids []*cluster.Grid) {
	if slices.ContainsFunc(grids, e.directory.Lacks) {
		e.directory = e.directory.Learn(grids)
		e.moved = true
		w.atlas.Learn(w.cfg.Source.Map(), grids)
	}
}

// prepareDeletion has every replica rewrite its files, so that writes need not wait for that behind the entry. A replica
// that cannot be reached does its work when it applies the entry. One that finds nothing gets the entry all the same,
// since a write may be on its way into the log.
func (w *Writer) prepareDeletion(ctx context.Context, m *cluster.Map, e *erasure) (failure error) {
	frames, found := map[cluster.ID]batch.Frame{}, map[cluster.ShardID]byte{}
	for _, id := range slices.Sorted(maps.Keys(e.left)) {
		for _, node := range m.Shards[id].View.InSync {
			frames[node] = append(frames[node], *e.left[id])
		}
	}
	w.callNodes(ctx, m, batch.PrepareMethod, e.began, frames, func(node cluster.ID, f batch.Frame, reply []byte, err error) {
		if fault.KindOf(err) == fault.KindLimit {
			failure = fmt.Errorf("node %s %w: %v", node, errNoRoom, err.Error())
		}
		if fault.KindOf(err) == fault.KindInvalid {
			failure = fault.Refused("node %s cannot prepare the deletion: %v", node, err.Error())
		}
		for i := 0; err == nil && i < min(len(f), len(reply)); i++ {
			found[f[i].Shard] = max(found[f[i].Shard], reply[i])
		}
	})
	if ctx.Err() != nil {
		return fault.Refused("the deletion is not finished, and the nodes keep what they have prepared: send it again")
	}
	for id, what := range found {
		e.light[id] = what == batch.FoundNothing
	}
	return failure
}

// deletionCallBytes bounds one call to a node. Each shard's entry repeats all the selectors, which may be long.
const deletionCallBytes = 4 << 20

func entriesPerCall(f batch.Frame) int {
	longest := 1
	for i := range f {
		longest = max(longest, len(f[i].Data))
	}
	return max(1, deletionCallBytes/longest)
}

// callNodes sends each node its frame, a part at a time if it is large, and passes on the outcomes one at a time.
// A node that fails a write, or has no room, is spared the rest of its frame.
func (w *Writer) callNodes(ctx context.Context, m *cluster.Map, method rpc.Method, began time.Time, frames map[cluster.ID]batch.Frame,
	outcome func(cluster.ID, batch.Frame, []byte, error),
) {
	var (
		calls sync.WaitGroup
		mu    sync.Mutex
	)
	for node, f := range frames {
		calls.Go(func() {
			for part := range slices.Chunk(f, entriesPerCall(f)) {
				reply, err := w.callWithPart(ctx, m.Members[node], method, part, began)
				mu.Lock()
				outcome(node, part, reply, err)
				mu.Unlock()
				if err != nil && (method == batch.WriteMethod || fault.KindOf(err) == fault.KindLimit) {
					return
				}
			}
		})
	}
	calls.Wait()
}

// callWithPart gives each write a timeout of its own. One that is cut short may still commit, and its entries' next try would take it for another deletion.
func (w *Writer) callWithPart(ctx context.Context, to cluster.Member, method rpc.Method, part batch.Frame, began time.Time) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if method != batch.WriteMethod {
		return w.callNode(ctx, to, method, part)
	}
	ctx, cancel := context.WithTimeout(ctx, w.cfg.Timeout/3) // a primary may be paused
	defer cancel()
	if err := w.addTicket(ctx, to, part, began); err != nil {
		return nil, err
	}
	return w.callNode(ctx, to, method, part)
}

// addTicket limits the time in which a frame can take effect. One that is delayed would delete what was written meanwhile.
func (w *Writer) addTicket(ctx context.Context, to cluster.Member, f batch.Frame, began time.Time) error {
	reply, err := w.callNode(ctx, to, batch.TicketMethod, nil)
	if w.pausedAfter(began) {
		return ErrPaused
	}
	for i := range f {
		f[i].Ticket, _ = binary.Uvarint(reply)
	}
	return err
}

// callNode sends a frame, which may be nil. It stops waiting for a node that drops out while it prepares, which may take minutes.
func (w *Writer) callNode(ctx context.Context, to cluster.Member, method rpc.Method, f batch.Frame) ([]byte, error) {
	var req []byte
	if f != nil {
		req = f.Append(nil)
	}
	return w.callWhile(ctx, to, method, req, func(m *cluster.Map) bool { return method != batch.PrepareMethod || servesSome(m, to.ID, f) })
}

// callWhile calls a member, and waits for as long as the map shows that it is of use.
func (w *Writer) callWhile(ctx context.Context, to cluster.Member, method rpc.Method, req []byte, useful func(*cluster.Map) bool) ([]byte, error) {
	type result struct {
		reply []byte
		err   error
	}
	done := make(chan result, 1)
	defer w.cfg.Pool.Start(to.Address, method, req, nil, func(reply []byte, err error) { done <- result{slices.Clone(reply), err} })()
	for {
		changed := w.cfg.Source.Changed()
		if !useful(w.cfg.Source.Map()) {
			return nil, fmt.Errorf("%s is down or out of sync", to.ID)
		}
		select {
		case r := <-done:
			return r.reply, r.err
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// servesSome reports whether a node is up, and in sync for one of a frame's shards. One whose disk hangs stays up.
func servesSome(m *cluster.Map, node cluster.ID, f batch.Frame) bool {
	return m.Live(node) && slices.ContainsFunc(f, func(e batch.Entry) bool { return m.Shards[e.Shard].View.Has(node) })
}
