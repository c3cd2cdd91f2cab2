package serve

import (
	"slices"
	"sync"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/moves"
)

// The panels of a dashboard come within milliseconds of each other, often through different gateways, and several read the same
// series: three quantiles of one histogram all have the leaf sum by (le) (rate(h_bucket[1m])). So an exact read waits for the result
// of a scan that is under way, if that leaf serves its own and no write since the scan began can have changed a step.

// scans has the exact reads that are under way.
type scans struct {
	mu      sync.Mutex
	running map[scanKey][]*sharedScan
}

type scanKey struct {
	metric, series string
	grid           leaf.Grid
	floor          int64
	class          sched.Class // An established panel must not wait for a scan that queues as a fresh one.
}

// A sharedScan is one exact read, which others may follow.
type sharedScan struct {
	leaf   *leaf.Leaf
	shards []scannedShard

	// These are guarded by scans.mu.
	followers int
	isStale   bool

	done chan struct{}
	// These are set before done is closed.
	ok    bool
	table []byte // encoded; empty if no series matched
	cost  scan.Cost
}

// A scannedShard is a shard as it was before its scan.
type scannedShard struct {
	shard     *store.Shard
	position  cluster.Position
	floor     int64
	admission moves.ReadAdmission
}

// join returns the newest scan that serves own. If there is none, it lists own and returns nil. stale, unless it is nil, is
// what the last call returned, and has missed a write.
func (s *scans) join(key scanKey, own, stale *sharedScan) *sharedScan {
	s.mu.Lock()
	defer s.mu.Unlock()
	if stale != nil {
		stale.followers--
		stale.isStale = true
	}
	for _, other := range slices.Backward(s.running[key]) {
		if !other.isStale && other.serves(own) {
			other.followers++
			return other
		}
	}
	if s.running == nil {
		s.running = map[scanKey][]*sharedScan{}
	}
	s.running[key] = append(s.running[key], own)
	return nil
}

// leave lets nobody else follow a scan, and reports whether anybody does.
func (s *scans) leave(key scanKey, own *sharedScan) (isFollowed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running[key] = slices.DeleteFunc(s.running[key], func(other *sharedScan) bool { return other == own })
	if len(s.running[key]) == 0 {
		delete(s.running, key)
	}
	return own.followers > 0
}

func (s *sharedScan) serves(later *sharedScan) bool {
	isSame := func(a, b scannedShard) bool {
		return a.shard == b.shard && a.floor == b.floor && a.admission.Equal(b.admission)
	}
	if !slices.EqualFunc(s.shards, later.shards, isSame) {
		return false
	}
	if s.leaf.Key() == later.leaf.Key() {
		return true
	}
	filter, ok := s.leaf.Serves(later.leaf)
	return ok && len(filter) == 0 && s.leaf.Op == leaf.Sum
}

// isCurrent reports whether the scan has all that the shards have now, as far as it matters to the steps up to a time.
func (s *sharedScan) isCurrent(through int64) bool {
	for _, sh := range s.shards {
		if oldest, ok := sh.shard.Oldest(s.leaf.Metric(), sh.position); !ok || oldest <= through {
			return false
		}
	}
	return true
}

// exactShared is exact, with one scan for the reads that meet.
func (q *query) exactShared(rd *shardapi.Read, sources []source) ([]*builder, error) {
	isPlain := rd.Kept == nil && rd.Join == nil && rd.Sieve == nil
	if !isPlain || rd.Grid.N == 0 || rd.Leaf.Op.PerSeries() {
		return q.exact(rd, sources)
	}
	own := &sharedScan{leaf: rd.Leaf.Exact(), shards: make([]scannedShard, len(sources)), done: make(chan struct{})}
	for i, src := range sources {
		own.shards[i] = scannedShard{src.Shard, src.attest.Position, src.attest.Floor, src.admission}
	}
	key := scanKey{own.leaf.Metric(), own.leaf.Series, rd.Grid, rd.Floor, q.class}
	other := q.scans.join(key, own, nil)
	for other != nil && !other.isCurrent(rd.Grid.End()) {
		other = q.scans.join(key, own, other)
	}
	if other == nil {
		return q.lead(key, own, rd, sources)
	}
	q.worker.End()
	select {
	case <-q.ctx.Done():
		return nil, q.ctx.Err()
	case <-other.done:
	}
	if err := q.worker.Wait(q.ctx); err != nil {
		return nil, err
	}
	if !other.ok { // It may have been cancelled, or have passed a limit that this read would not.
		return q.exact(rd, sources)
	}
	q.metrics.sharedScans.Inc()
	return q.resultOf(other, rd)
}

// lead does a scan, and hands the result to its followers.
func (q *query) lead(key scanKey, own *sharedScan, rd *shardapi.Read, sources []source) ([]*builder, error) {
	defer close(own.done)
	defer q.scans.leave(key, own) // after a panic
	before := q.held.used.Load()
	builders, err := q.exact(rd, sources)
	if !q.scans.leave(key, own) || err != nil {
		return builders, err
	}
	if q.held.used.Load()-before > largeResult {
		q.worker.End() // Merging it takes turns of its own.
	}
	for _, b := range builders {
		own.cost.Series += b.cost.Series
		own.cost.Samples += b.cost.Samples
	}
	if tables := tablesOf(builders, nil); len(tables) > 0 {
		own.table = partial.AppendMerged(nil, tables)
	}
	own.ok = true
	q.held.shrink(before)
	return q.resultOf(own, rd)
}

// resultOf turns a scan's result into that of a read which it serves.
func (q *query) resultOf(s *sharedScan, rd *shardapi.Read) ([]*builder, error) {
	table := partial.New(s.leaf, rd.Grid)
	if len(s.table) > 0 {
		if err := table.MergeEncoded(s.table); err != nil {
			return nil, err
		}
	}
	if l := rd.Leaf.Exact(); l.Key() != s.leaf.Key() {
		finer := table
		table = partial.New(l, rd.Grid)
		table.Merge(finer)
	}
	b := &builder{held: &q.held, tables: []pieceTable{{Table: table}}}
	return []*builder{b}, b.record(&b.tables[0], s.cost)
}
