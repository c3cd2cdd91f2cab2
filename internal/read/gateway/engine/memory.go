package engine

import (
	"context"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/memory/outlet"
	"harborline.example/tidemark/internal/read/gateway/cache"
	"harborline.example/tidemark/internal/sched"
)

const (
	// pointBytes is the size of a promql.FPoint.
	pointBytes = 16
	// An answer of up to atOnceBytes fits in a socket. A larger one also keeps a buffer of up to encodingBytes while it is sent.
	atOnceBytes, encodingBytes = 16 << 10, 256 << 10
	// largeTurns is how many large queries work at once.
	largeTurns = 2
)

// errFull means that a query would fit if others were not running.
var errFull = fault.Refused("large queries are using all of this gateway's memory")

// An account is the memory charged to one query. Only that query's goroutine uses it.
type account struct {
	e           *Engine
	bytes, peak int64
	inTurn      bool // it may use the quarter of the memory that is kept for the queries that have queued
}

func (a *account) limit() int64 { return a.e.cfg.Memory / 4 }

func (a *account) charge(bytes int) error {
	a.bytes += int64(bytes)
	a.peak = max(a.peak, a.bytes)
	all := a.e.running.Add(int64(bytes))
	limit := a.limit()
	if a.inTurn {
		all -= limit
	}
	isSmall := a.bytes <= limit/256
	switch {
	case a.bytes > limit:
		return fault.Limit("the query needs more than %d MiB on the gateway; aggregate, select fewer series or use a longer step", limit>>20)
	case all > 2*limit && !isSmall: // Small queries go on while large ones fill the memory.
		return errFull
	case bytes > 0 && a.e.running.Overdraws(isSmall || a.inTurn):
		return errFull
	}
	return nil
}

func (a *account) release() {
	a.e.running.Release(a.bytes)
	a.bytes = 0
	a.peak = 0
}

// largeQueue is where queries wait that did not fit in memory, alone or beside others. They hold none while they wait,
// except for what they have of their answers.
type largeQueue struct {
	turns  *sched.Cores // one for each slice that is being evaluated
	unsent *outlet.Pool // large answers that are on their way to clients
	brief  *outlet.Pool // and the smaller ones, which never wait for those
	pages  *memory.Pool // of streams
	loads  sync.Map     // from a cache.Key to a channel that is closed when its load ends
}

func answerPool(cfg Config) *outlet.Pool {
	return outlet.NewPool(cfg.Budget, "answers", memory.Existing(cfg.Memory/8))
}

// pagePool is sure of the two pages that one stream needs at full speed.
func pagePool(cfg Config) *memory.Pool {
	return cfg.Budget.Pool("pages", memory.Limits{Most: cfg.Memory / 8, Sure: cfg.Memory / 64})
}

// holdAnswer counts an answer until its client has it. If clients are slow, it waits for room. A large one waits in a turn, and
// so holds up the large queries behind it.
func (e *Engine) holdAnswer(ctx context.Context, req Request, res *Result) error {
	client := outlet.Of(ctx)
	if !req.Streamed || client == nil {
		return nil
	}
	bytes := int64(valueBytes(res.Value))
	for _, note := range slices.Concat(res.Warnings, res.Infos) {
		bytes += int64(len(note))
	}
	for _, l := range res.Trace.Leaves {
		bytes += int64(len(l.Expr))
	}
	if bytes <= e.cfg.Memory/1024 {
		if held := bytes + min(4*bytes, encodingBytes); bytes > atOnceBytes && !e.large.brief.TryHold(client, client, held) {
			return e.large.brief.Hold(ctx, client, client, held)
		}
		return nil
	}
	if e.large.unsent.TryHold(client, res, bytes) {
		return nil
	}
	turn := e.large.turns.BeginFor(req.scope, sched.Established) // It has all its memory already.
	defer turn.End()
	_ = turn.Wait(ctx) // It fails only with ctx, as the next does then.
	return e.large.unsent.Hold(ctx, client, res, bytes)
}

func valueBytes(v parser.Value) (bytes int) {
	switch v := v.(type) {
	case promql.Matrix:
		return answerBytes(v)
	case cache.LazyMatrix: // It keeps its entry, which the cache may drop.
		return v.Len() * v.Steps() * 8
	case promql.Vector:
		for _, s := range v {
			bytes += 64 + int(s.Metric.ByteSize())
			if s.H != nil {
				bytes += s.H.Size()
			}
		}
	}
	return bytes
}

// load waits until no other query is filling a cache entry, since that will leave little to do. Unless it fails, the
// caller must call done.
func (l *largeQueue) load(ctx context.Context, key cache.Key) (done func(), err error) {
	for mine := make(chan struct{}); ; {
		other, busy := l.loads.LoadOrStore(key, mine)
		if !busy {
			return func() {
				l.loads.Delete(key)
				close(mine)
			}, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
