package host

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

// countMethod carries a countRequest to a shard's primary, and returns a widen.Tally. Both are JSON.
var countMethod = rpc.Method{Name: "move.count", Lane: rpc.Bulk}

type countRequest struct {
	Metric string          `json:"metric"`
	Shard  cluster.ShardID `json:"shard"`
	From   int64           `json:"from"`
	Until  int64           `json:"until"`
}

const (
	// auditTries allows for a round of copies that a failover has cut short, or a sample that replaces a marker between two counts.
	auditTries = 3
	// auditMargin leaves out the samples that may expire during an audit.
	auditMargin = time.Hour
	// countTimeout only guards against a reply that is lost. One call reads all history, after its turn has come.
	countTimeout = 12 * time.Hour
)

// An audit counts a metric's samples on the sources and then on the targets of its move, which switches only if none is missing or changed.
// It runs beside the rounds in which the targets warm up, and catch up.
type audit struct {
	cancel context.CancelFunc
	rounds chan struct{} // takes a value as a round begins, if the audit is waiting for one
	ended  chan struct{}
	err    error // once ended
}

func (h *Host) startAudit(move *widen.Move) *audit {
	ctx, cancel := context.WithCancel(h.ctx)
	a := &audit{cancel: cancel, rounds: make(chan struct{}), ended: make(chan struct{})}
	h.running.Go(func() {
		defer close(a.ended)
		req := countRequest{Metric: move.To.Metric, From: h.cfg.Control.Map().Floor + auditMargin.Milliseconds(), Until: h.cfg.Store.Now().UnixMilli()}
		a.err = h.compareCounts(ctx, move, req, a.rounds)
	})
	return a
}

// poll is called once in each round of the warm-up. It returns the Result of that round's Warm calls, as far as the audit goes.
func (a *audit) poll(ctx context.Context) widen.Result {
	select {
	case <-a.ended:
		return widen.Result{OK: a.err == nil}
	case a.rounds <- struct{}{}:
	case <-time.After(warmWait):
	case <-ctx.Done():
	}
	return widen.Result{OK: true, Pending: true}
}

func (h *Host) compareCounts(ctx context.Context, move *widen.Move, req countRequest, rounds <-chan struct{}) (flaw error) {
	for range auditTries {
		sources, err := h.countOn(ctx, move.Sources, req)
		if err != nil {
			return err
		}
		for range 3 { // The first round may have begun before the count ended. The second has ended when the third begins.
			select {
			case <-rounds:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		targets, err := h.countOn(ctx, move.To.Shards, req)
		if err != nil {
			return err
		}
		switch missing := targets.Lacks(sources); {
		case missing > 0:
			flaw = fmt.Errorf("its copy lacks at least %d samples", missing)
		case targets.Differs(sources):
			flaw = errors.New("its copy has other samples than its shards")
		default:
			return nil
		}
	}
	h.giveUpCall(req.Metric, flaw)
	return flaw
}

func (h *Host) countOn(ctx context.Context, shards []cluster.ShardID, req countRequest) (*widen.Tally, error) {
	total := &widen.Tally{From: req.From, Until: req.Until, Floor: math.MinInt64}
	var mu sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	for _, id := range shards {
		calls.Go(func() error {
			tally, err := h.askToCount(ctx, id, req)
			mu.Lock()
			defer mu.Unlock()
			total.Merge(&tally)
			return err
		})
	}
	return total, calls.Wait()
}

func (h *Host) askToCount(ctx context.Context, id cluster.ShardID, req countRequest) (tally widen.Tally, _ error) {
	req.Shard = id
	encoded, err := json.Marshal(req)
	if err != nil {
		return tally, err
	}
	tries := retry{metric: req.Metric}
	for {
		reply, err := h.callPrimary(ctx, primaryOf(h.cfg.Control.Map(), id), []cluster.ShardID{id}, countMethod, encoded, countTimeout)
		if err == nil {
			err = wire.DecodeJSON(reply, &tally)
		}
		if err == nil || !h.tryAgain(ctx, &tries, fmt.Errorf("shard %d cannot count its samples: %w", id, err)) {
			return tally, err
		}
	}
}

// serveCount serves countMethod.
func (h *Host) serveCount(ctx context.Context, data []byte) ([]byte, error) {
	var req countRequest
	if err := wire.DecodeJSON(data, &req); err != nil {
		return nil, fault.Refused("request to count: %w", err)
	}
	rpc.Busy()
	endTurn, err := h.mover.takeTurn(ctx)
	if err != nil {
		return nil, err
	}
	defer endTurn()
	sh, _, ok := h.BeginRead(req.Shard)
	if !ok {
		return nil, fault.Refused("node %s is not in sync in shard %d", h.cfg.ID, req.Shard)
	}
	var tally widen.Tally
	err = h.readForMove(req.Shard, func() (err error) {
		tally, err = sh.Count(ctx, req.Metric, req.From, req.Until)
		return err
	})
	if err == nil && !h.pollCommit(req.Shard, sh.Position(), firstCommitPoll) {
		err = errUncommitted
	}
	if err != nil {
		return nil, fault.Refused("%w", err)
	}
	return json.Marshal(tally)
}
