package serve

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/kernel"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/tenant"
)

// bytesPerStep is about what evaluating and holding one step of one series takes.
const bytesPerStep = 32

// pooledScratch is what the usual panel's kernels take. Each core keeps that from one query to the next, so none is charged for it.
const pooledScratch = 256 << 10

// largeResult is the size in bytes from which merging may spread over cores.
const largeResult = 256 << 10

// read answers each leaf of a request. A leaf that fails does not fail the others.
func (q *query) read(req *shardapi.Request) (*shardapi.Response, error) {
	began := time.Now()
	var owner tenant.ID
	if len(req.Reads) > 0 {
		owner = req.Reads[0].Leaf.Tenant()
	}
	if err := q.begin(req.Class, owner); err != nil {
		return nil, err
	}
	defer q.worker.End()
	resp := &shardapi.Response{PlanVersion: q.plan.Version, Answers: make([]shardapi.Answer, len(req.Reads))}
	if req.PermitsStamp != 0 {
		q.permits = q.cfg.Peers.Permits()
		resp.SetPermits(q.permits, req.PermitsStamp)
	}
	for i := range req.Reads {
		if err := q.compile(req.Reads[i].Leaf); err != nil && q.ctx.Err() == nil {
			resp.Answers[i] = shardapi.Answer{Err: err}
			continue
		} else if err != nil {
			return nil, err
		}
		var err error
		panicked := q.guard.Run(q.cfg.Logger, func() { resp.Answers[i], err = q.answer(&req.Reads[i]) })
		if err = cmp.Or(panicked, err); err != nil {
			resp.Answers[i] = shardapi.Answer{Err: err}
		}
		if err := q.ctx.Err(); err != nil {
			return nil, err
		}
	}
	resp.Took, resp.Waited, resp.Worked = time.Since(began), q.worker.Waited(), q.worker.Worked()
	resp.Confirming = q.confirming
	if q.cfg.CPU != nil {
		resp.CPU = q.cfg.CPU()
	}
	for class := range sched.Queries {
		cores := q.cfg.Cores.PressureOf(class)
		capacity := q.memory.place.PressureOf(class)
		resp.Pressure[class] = sched.Pressure{Backlog: max(cores.Backlog, capacity.Backlog), Stretch: max(cores.Stretch, capacity.Stretch)}
	}
	return resp, nil
}

func (q *query) answer(rd *shardapi.Read) (a shardapi.Answer, err error) {
	began := time.Now()
	before := q.held.used.Load()
	read, path := q.exactShared, &q.metrics.exact
	q.metric = rd.Leaf.Metric()
	q.byNews = rd.ByNews
	q.isProbe = len(rd.Leaf.Matchers) == 0 && rd.Leaf.Reach == 1 && rd.Cover.End() == 0 // as from a gateway's /-/ready
	q.witnessed = rd.Witnessed && q.permits != nil
	q.held.urgent = rd.Summary != 0
	if q.held.urgent {
		read, path = q.summaryInTurn, &q.metrics.summary
	}
	for i := range rd.Shards {
		a.Uptime = max(a.Uptime, q.trust(&rd.Shards[i].Since, rd.Age))
	}
	var builders []*builder
	var pieces []*piece
	route := routingOf(rd.Pins, rd.Leaf.Matchers)
	a.Shards, err = q.attested(rd.Shards, route, func(sources []source) (err error) {
		if pieces, err = inPieces(rd, sources, func() (err error) {
			q.held.shrink(before)
			builders, err = read(rd, sources)
			return err
		}); err != nil {
			return err
		}
		// After the read, so that it tells of every write that the data reflects.
		a.Suspects = suspectsOf(sources, rd.Leaf.Matchers, rd.Cover.Start-rd.Leaf.Reach+1, rd.Cover.End())
		for _, src := range sources {
			oldest, ok := src.Oldest(rd.Leaf.Metric(), src.since)
			src.attest.Oldest = oldest
			if !ok {
				src.attest.Oldest = math.MinInt64
			}
		}
		return nil
	})
	if err != nil {
		return a, err
	}
	a.Grids = route.newer
	if q.held.used.Load()-before > largeResult {
		q.worker.End() // Merging it takes turns of its own.
	}
	for _, b := range builders {
		a.Series = a.Series + b.cost.Series
		a.Samples = a.Samples + b.cost.Samples
	}
	if tables := tablesOf(builders, nil); len(tables) > 0 && rd.Use.By != leaf.ByAnything {
		a.Table, a.Spans = partial.AppendWhole(tables, rd.Use)
	} else if len(tables) > 0 {
		a.Table = partial.AppendMerged(nil, tables)
	}
	bytes := len(a.Table) + len(a.Spans)
	for _, p := range pieces {
		p.Fill(tablesOf(builders, p))
		a.Pieces = append(a.Pieces, p.Piece)
		bytes = bytes + len(p.Known) + len(p.Table)
	}
	q.held.shrink(min(before+int64(bytes), q.held.used.Load()))
	path.observe(time.Since(began), a.Samples)
	return a, nil
}

// builder is one worker's share of a leaf's result.
type builder struct {
	tables []pieceTable
	cost   scan.Cost
	held   *allowance
}

// A pieceTable is a builder's table for one piece, or for all shards if that is nil.
type pieceTable struct {
	*partial.Table
	piece   *piece
	bytes   int           // charged to the builder's allowance
	scanner *scan.Scanner // on the exact path
}

func (b *builder) tableOf(src *source, newTable func() *partial.Table) *pieceTable {
	i := slices.IndexFunc(b.tables, func(t pieceTable) bool { return t.piece == src.piece })
	if i < 0 {
		i, b.tables = len(b.tables), append(b.tables, pieceTable{Table: newTable().Patch(src.patch()), piece: src.piece})
	}
	return &b.tables[i]
}

// tablesOf returns the tables of a piece that have anything to tell.
func tablesOf(builders []*builder, p *piece) (tables []*partial.Table) {
	for _, b := range builders {
		for _, t := range b.tables {
			if t.piece != p {
				continue
			}
			if t := t.Sifted().Joined(); t.Len() > 0 || t.Kind() != partial.NoKind {
				tables = append(tables, t)
			}
		}
	}
	return tables
}

// record accounts for work that has been added to one of b's tables.
func (b *builder) record(t *pieceTable, cost scan.Cost) error {
	b.cost.Series += cost.Series
	b.cost.Samples += cost.Samples
	t.Spill()
	was := t.bytes
	t.bytes = t.Bytes()
	return b.held.grow(int64(t.bytes - was))
}

// build runs a job whose workers each fill a table of their own. Those can all hold the same groups, so a job that passes
// its memory limit runs again with one worker: whether a query fits must not depend on the cores.
func (q *query) build(newJob func() *job, newTable func() *partial.Table, sources []source,
	fill func(context.Context, *pieceTable, *source, *store.Picked) (scan.Cost, error),
) (builders []*builder, err error) {
	newWorker := func() work {
		b := &builder{held: &q.held}
		builders = append(builders, b)
		return func(ctx context.Context, src *source, picked *store.Picked) error {
			t := b.tableOf(src, newTable)
			cost, err := fill(ctx, t, src, picked)
			if err != nil {
				return err
			}
			return b.record(t, cost)
		}
	}
	for before, alone := q.held.used.Load(), false; ; builders, alone = nil, true {
		j := newJob()
		j.newWorker = newWorker
		j.alone = alone
		if err = q.run(j, sources); err == nil {
			return builders, nil
		} else if alone || len(builders) == 1 || !errors.Is(err, errTooLarge) {
			return nil, err // Their memory is about to count as free.
		}
		q.held.shrink(before)
	}
}

func (q *query) exact(rd *shardapi.Read, sources []source) ([]*builder, error) {
	l, g := rd.Leaf.Exact(), rd.Grid
	if g.N == 0 {
		return nil, nil
	}
	program, err := kernel.Compile(l)
	if err != nil {
		return nil, err
	}
	scratch := max(program.ScratchBytes(g)-pooledScratch, int64(g.N)*bytesPerStep)
	newJob := func() *job {
		return &job{steps: g.N, scratch: scratch, selectFrom: func(src *source) selection {
			sel := scan.Selection(src.Shard, src.visibleLeaf(l), g).InSlices()
			readsSample := rd.Sieve.AfterSample() != rd.Sieve
			if readsSample || g.N > kernel.MaxRowSteps {
				return bySeries{sel}
			}
			return sel
		}}
	}
	return q.build(newJob, func() *partial.Table {
		return partial.New(l, g).ForReply().Join(rd.Join).Sift(rd.Sieve.AfterSample())
	}, sources,
		func(ctx context.Context, t *pieceTable, src *source, picked *store.Picked) (scan.Cost, error) {
			if t.scanner == nil {
				t.scanner = &scan.Scanner{Floor: rd.Floor}
			}
			picked.Series = partial.Sample(rd.Sieve, picked.Series)
			return t.scanner.Add(ctx, t.Table, src.Shard, picked, l, g, q.held.grow)
		})
}

func (q *query) summary(rd *shardapi.Read, sources []source) ([]*builder, error) {
	var read SummaryReader
	if q.cfg.Summaries != nil && q.plan.Has(rd.Summary) {
		read = q.cfg.Summaries.Reader(rd)
	}
	if read == nil {
		for _, src := range sources {
			src.attest.Status = shardapi.NoSummary
		}
		return nil, nil
	}
	if err := q.held.grow(int64(rd.Grid.N) * bytesPerStep); err != nil {
		return nil, err
	}
	return q.build(func() *job { return &job{} }, func() *partial.Table {
		return partial.New(rd.Leaf, rd.Grid).ForReply().Join(rd.Join).Sift(rd.Sieve)
	}, sources,
		func(ctx context.Context, t *pieceTable, src *source, _ *store.Picked) (scan.Cost, error) {
			if src.hidesAny() { // A summary with no metric's name holds all that the shard has.
				src.attest.Status = shardapi.NoSummary
				return scan.Cost{}, nil
			}
			return read(WithCharge(ctx, q.held.grow), t.Table, src.Shard, src.attest)
		})
}
