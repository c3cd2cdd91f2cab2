package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/contain"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/wire"
)

const (
	// copyTurn is how long a source goes on from slice to slice before it reports to the driver.
	copyTurn = 2 * time.Second
	// firstCommitPoll is short, since writes may be waiting.
	firstCommitPoll = 500 * time.Microsecond
)

var (
	errUncommitted = errors.New("what was read for a copy has not committed")
	// errOvertaken means that a target is not where the sender thought, or has left the move. Its Progress says which.
	errOvertaken = errors.New("a target did not take a Load")
)

// serveSlice serves sliceMethod.
func (h *Host) serveSlice(ctx context.Context, data []byte) ([]byte, error) {
	r := wire.NewReader(data)
	req := widen.ReadCopyRequest(r)
	if err := r.Done(); err != nil {
		return nil, fault.Refused("request to copy: %w", err)
	}
	sh, _, ok := h.BeginRead(req.Shard())
	if !ok {
		return nil, fault.Refused("node %s is not in sync in shard %d", h.cfg.ID, req.Shard())
	}
	rpc.Busy()
	for _, targets := range inStep(req.Targets) {
		c := &metricCopy{h: h, ctx: ctx, req: req, source: sh, targets: targets}
		err := h.readForMove(req.Shard(), c.run)
		switch {
		case objects.IsLasting(err) && !req.Move.Salvages: // No retry helps, and other metrics need the move's place.
			h.giveUpCall(req.Move.To.Metric, err)
			targets[0].Failed = true
		case err != nil && !errors.Is(err, errOvertaken):
			return nil, fault.Refused("%w", err)
		}
	}
	return widen.CopyReply(req.Targets).Append(nil), nil
}

// readForMove runs work that changes nothing on this node. A panic in it would otherwise end each of the shard's primaries in turn.
func (h *Host) readForMove(id cluster.ShardID, read func() error) (err error) {
	if panicked := h.mover.guard.Run(h.cfg.Logger, func() { err = read() }); panicked != nil {
		return panicked
	}
	if errors.Is(err, store.ErrCorrupt) {
		h.Damaged(id, err)
	}
	return err
}

// takeTurn waits for a turn at reading history.
func (m *mover) takeTurn(ctx context.Context) (end func(), _ error) {
	select {
	case m.copying <- struct{}{}:
		return func() { <-m.copying }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// inStep groups the targets that need the same slice. Only after a failure is there more than one group. The one that is furthest
// behind comes first, since the store forgets what was written before a slice that it has been asked for.
func inStep(targets []widen.Progress) (groups [][]*widen.Progress) {
	for i := range targets {
		p := &targets[i]
		k := slices.IndexFunc(groups, func(g []*widen.Progress) bool { return g[0].Cursor.Whole() == p.Cursor.Whole() })
		if k < 0 {
			k, groups = len(groups), append(groups, nil)
		}
		groups[k] = append(groups[k], p)
	}
	slices.SortFunc(groups, func(a, b []*widen.Progress) int { return cmp.Compare(a[0].Cursor.Index, b[0].Cursor.Index) })
	return groups
}

// A metricCopy brings some targets forward from one source. It keeps their Progress up to date.
type metricCopy struct {
	h       *Host
	ctx     context.Context
	req     widen.CopyRequest
	source  *store.Shard
	isSaved bool // the source is a SavedCopy, all of which has committed
	targets []*widen.Progress
}

func (c *metricCopy) run() error {
	if c.targets[0].Cursor.Before != widen.EndOfTime { // History can wait, and would otherwise take a core for each source here.
		endTurn, err := c.h.mover.takeTurn(c.ctx)
		if err != nil {
			return err
		}
		defer endTurn()
	}
	for began := time.Now(); ; {
		err := c.copySlice()
		isCurrent := c.targets[0].Cursor.Before == widen.EndOfTime
		if err != nil || isCurrent || time.Since(began) > copyTurn {
			return err
		}
	}
}

func (c *metricCopy) copySlice() error {
	grid, from := c.req.Move.To, c.targets[0].Cursor.Whole()
	slice, err := c.source.NextSlice(grid.Metric, from)
	if err != nil {
		return err
	}
	load, ok := slice.NextLoad(c.req.Call(widen.Progress{Cursor: from}), slice.Before)
	if !ok {
		c.h.cfg.Logger.Warn("a metric cannot move, since some of what was copied may have been deleted or lost", "metric", grid.Metric, "source", c.req.Shard())
		c.targets[0].Failed = true
		return errOvertaken
	}
	var cells []int
	for _, p := range c.targets {
		cells = append(cells, p.Cell)
	}
	isHistory := from.Before != widen.EndOfTime
	var sending contain.Group // One part commits while the next is read.
	var unsent error
	defer sending.Wait() // also after a panic
	samples, err := slice.Copy(load.To, grid.Shape, cells, func(samples [][]byte) error {
		sending.Wait()
		if unsent != nil {
			return unsent
		}
		part := from
		part.Part = max(rand.Uint64(), 1)
		sending.Go(func() { unsent = c.send(samples, part, isHistory) })
		return nil
	})
	sending.Wait()
	if err := cmp.Or(unsent, err); err != nil {
		return err
	}
	return c.send(samples, load.To, isHistory)
}

// send gives each target its samples, and takes it to a cursor. A part goes only to those that have any.
func (c *metricCopy) send(samples [][]byte, to widen.Cursor, isHistory bool) error {
	var frame batch.Frame
	var sent []*widen.Progress
	size := 0
	for i, p := range c.targets {
		if len(samples[i]) == 0 && to.Part != 0 {
			continue
		}
		call := c.req.Call(*p)
		call.Entry.To = to
		call.Entry.Samples = samples[i]
		frame = append(frame, batch.Entry{Shard: call.Target, Data: batch.Step(call.Entry)})
		sent = append(sent, p)
		size += len(samples[i])
	}
	if !c.isSaved && !c.h.pollCommit(c.req.Shard(), c.source.Position(), firstCommitPoll) {
		return errUncommitted
	}
	method := batch.WriteMethod
	if isHistory || to.Part != 0 { // Senders' writes must not queue behind megabytes.
		method = loadMethod
	}
	if isHistory {
		if err := c.pace(size); err != nil {
			return err
		}
	}
	results, cause := c.h.logSteps(c.ctx, method, frame) // A target that refuses for good counts as Failed.
	if err := c.ctx.Err(); err != nil {
		return err
	}
	c.h.metrics.movedBytes.Add(float64(size))
	err := noteResults(sent, results, to)
	if err != nil && cause != nil {
		return fmt.Errorf("%w: %w", err, cause)
	}
	return err
}

// pace lets history take what live writes leave, together with the copies of shards.
func (c *metricCopy) pace(bytes int) (err error) {
	for ; bytes > 0 && err == nil; bytes -= store.ChunkBytes {
		err = c.h.copies.pace.Wait(c.ctx, min(bytes, store.ChunkBytes))
	}
	return err
}

func noteResults(sent []*widen.Progress, results []widen.Result, want widen.Cursor) (err error) {
	for i, p := range sent {
		p.Failed = !results[i].OK || len(results[i].Cursors) != 1
		if !p.Failed {
			p.Cursor = results[i].Cursors[0]
		}
		if p.Failed || p.Cursor != want {
			err = errOvertaken
		}
	}
	return err
}
