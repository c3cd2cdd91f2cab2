package store

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/legacy"
	"harborline.example/tidemark/internal/store/moves"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/remote"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/tenant"
)

// A deletion takes its samples out of the files, so reads know nothing of it. It moves what is in memory to a file, rewrites
// the files that it touches, and swaps them in. The published checkpoint keeps the old ones until a later one replaces it.

// ErrDisk means that a deletion could not write its files. The shard is as it was, and the entry may be applied again.
var ErrDisk = errors.New("cannot write the files of a deletion")

// ErrOutdated means that a later checkpoint is needed: this one is from before a deletion, or from before the last that was saved.
var ErrOutdated = remote.ErrOutdated

// preparedFor is how long rewritten files wait for their entry. Compaction waits as long.
const preparedFor = 10 * time.Minute

// rewrite is the files that have been made for one deletion.
type rewrite struct {
	entry     [sha256.Size]byte   // a hash, since it may be long, and every shard may have it
	selectors [][]*labels.Matcher // which pass over the metrics that were hidden
	until     time.Time
	keys      []segment.Key               // whose samples the files are without
	files     map[*shardfile.File]spooled // by the file that they replace; without a segment if that is untouched
}

type spooled struct {
	path string
	seg  *segment.Segment
}

// PrepareDeletion does the slow part of a deletion's entry ahead of Apply, and changes no answer. It reports whether there
// may be anything to delete. What it has done is kept if ctx ends.
func (sh *Shard) PrepareDeletion(ctx context.Context, entry []byte) (found bool, err error) {
	var b batch.Batch
	if err := b.Decode(entry); err != nil || b.Deletion == nil {
		return false, sh.wrap(errors.Join(err, errors.New("the entry is no deletion")))
	}
	// While a metric moves, other shards may have its samples, so only the entry's verdict can tell.
	proceeds := func(d *batch.Deletion) bool { return moves.AdmitDeletion(sh.Moves(), d).Verdict == widen.Proceed }
	asSent := *b.Deletion
	asSent.Selectors = slices.Clone(asSent.Selectors)
	if !proceeds(b.Deletion) {
		return true, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(sh.ctx, cancel)()
	r, err := sh.matchAhead(ctx, b.Deletion)
	if !proceeds(&asSent) {
		return true, nil
	}
	if err != nil || len(r.Keys) == 0 {
		return sh.Deleting(), err // a deletion that has not committed can be undone
	}
	sh.compacting.Lock()
	defer sh.compacting.Unlock()
	if _, err = sh.Checkpoint(); err == nil {
		r, err = sh.matchAhead(ctx, b.Deletion) // with the series that were born meanwhile
	}
	if err == nil {
		err = sh.rewriteFiles(ctx, *b.Deletion, r)
	}
	if sh.ctx.Err() != nil || (err != nil && ctx.Err() == nil) {
		sh.discardRewrite()
	}
	return true, asDiskError(err)
}

func asDiskError(err error) error {
	if err == nil || errors.Is(err, ErrCorrupt) || errors.Is(err, ErrClosed) || errors.Is(err, context.Canceled) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDisk, err)
}

func (sh *Shard) removalOf(d *batch.Deletion) (*segment.Removal, error) {
	return sh.removalBy(sh.store.findings.begin(context.Background(), d.Selectors), d) // An entry cannot be given up.
}

func (sh *Shard) removalBy(t *trial, d *batch.Deletion) (*segment.Removal, error) {
	r := &segment.Removal{Range: segment.Range{MinT: d.MinT, MaxT: d.MaxT}}
	isKept := moves.KeptForOthers(sh.Moves(), sh.id)
	found, paired := map[segment.Key]bool{}, map[segment.Key]bool{} // Hundreds of selectors may overlap.
	metrics := map[string]bool{}
	for i := range t.searches {
		search := &t.searches[i]
		chosen := func(s *Series) bool {
			lset := s.Labels()
			if !t.chooses(search, lset) {
				return false
			}
			if name := lset.Get(segment.NameLabel); !metrics[name] {
				metrics[strings.Clone(name)] = true
				metrics[tenantMark(tenant.OfMetric(name))] = true
				metrics[anyTenantMark] = true
			}
			return true
		}
		picks := func(s *Series) bool { return !found[s.key] && (!d.OnlyKept || isKept(s.Labels())) && chosen(s) }
		takes := func(s *Series) bool {
			isPicked := picks(s)
			if isPicked {
				r.Taken.Add(s.key, s.Labels(), r.Range)
			}
			return isPicked
		}
		stored, err := keysWhere(sh.Selection(search.shared, d.MinT, d.MaxT).in(t), takes)
		if err != nil {
			return nil, err
		}
		for _, k := range stored {
			found[k] = true
		}
		if d.OnlyKept { // No such series is live.
			continue
		}
		held, err := sh.keysPaired(t, search.shared, chosen, d)
		if err != nil {
			return nil, err
		}
		for _, k := range held {
			paired[k] = true
		}
	}
	if len(paired) > 0 { // Their tentative samples are in no file.
		r.Taken = segment.Taken{}
	}
	r.Keys = slices.Collect(maps.Keys(paired))
	r.Metrics = segment.MetricSetOf(slices.Collect(maps.Keys(metrics))...)
	return r, sh.addSeries(r, slices.Collect(maps.Keys(found)))
}

// addSeries completes a removal with all the keys of some series.
func (sh *Shard) addSeries(r *segment.Removal, series []segment.Key) error {
	for _, k := range series {
		r.Keys = append(r.Keys, k, legacy.SourcesOf(k), legacy.LoadsOf(k))
		replicas, err := sh.namedReplicas(k, segment.AllTimes())
		if err != nil {
			return err
		}
		for _, replica := range replicas {
			r.Keys = append(r.Keys, pairs.StreamKey(k, replica))
		}
	}
	slices.SortFunc(r.Keys, segment.Key.Compare)
	r.Keys = slices.Compact(r.Keys)
	return nil
}

func keysWhere(sel *Selection, picks func(*Series) bool) (keys []segment.Key, err error) {
	var some []Series
	for more := true; more && err == nil; more = len(some) > 0 {
		some, err = sel.NextWith(some[:0], 1024, sel.trial.err)
		err = cmp.Or(err, sel.trial.err())
		for i := range some {
			if picks(&some[i]) {
				keys = append(keys, some[i].key)
			}
		}
	}
	return keys, err
}

// rewriteFiles completes sh.rewrite for the present files. The caller holds compacting.
func (sh *Shard) rewriteFiles(ctx context.Context, d batch.Deletion, r *segment.Removal) error {
	d.ID = 0 // a request that is made again goes on with the last one's files
	entry := sha256.Sum256(d.Append(nil))
	if sh.rewrite == nil || sh.rewrite.entry != entry {
		sh.discardRewrite()
		sh.rewrite = &rewrite{entry: entry, selectors: d.Selectors, files: map[*shardfile.File]spooled{}}
	}
	sh.deletionDue.Store(new(time.Now().Add(preparedFor)))
	defer func() {
		sh.rewrite.until = time.Now().Add(preparedFor)
		sh.deletionDue.Store(new(sh.rewrite.until))
	}()
	files, _, err := sh.view()
	if err == nil {
		err = sh.rewrite.extend(r)
	}
	var scratch Samples
	left := func(e segment.Entry) (span segment.Range, err error) {
		span = segment.NoTimes()
		for _, stream := range r.Variants(e.Key) {
			for i := 0; i < len(files) && err == nil; i++ {
				err = files[i].SpanWithout(stream, r, e.Range, &span, &scratch)
			}
		}
		if err != nil {
			return span, err
		}
		return withDelay(span, files, r.Variants(e.Key))
	}
	for _, f := range files {
		if _, done := sh.rewrite.files[f]; done || err != nil {
			continue
		}
		var (
			touched bool
			out     spooled
		)
		touched, err = f.Touches(r)
		if touched {
			out.path, out.seg, err = sh.store.spool(func(w io.Writer) error { return f.Without(ctx, w, r, left) })
		}
		if err = f.Wrap(err); err == nil {
			sh.rewrite.files[f] = out
		}
	}
	return sh.wrap(err)
}

// extend gives up the files that were made without knowing of some series of r, and may have its samples.
func (rw *rewrite) extend(r *segment.Removal) error {
	known := segment.Removal{Keys: rw.keys}
	added := &segment.Removal{Keys: slices.DeleteFunc(slices.Clone(r.Keys), known.Has), Range: r.Range}
	for f, out := range rw.files {
		if len(added.Keys) == 0 {
			break
		}
		if touched, err := f.Touches(added); err != nil {
			return f.Wrap(err)
		} else if touched {
			_ = os.RemoveAll(out.path) // or the next start will
			delete(rw.files, f)
		}
	}
	rw.keys = r.Keys
	return nil
}

// isOutdated reports whether the files have waited for too long, or a metric that they were made for has left. The shard
// redirects that deletion, and its next entry has other pins.
func (rw *rewrite) isOutdated(moves widen.State) bool {
	for _, metric := range moves.Metrics() {
		selects := func(ms []*labels.Matcher) bool { return cluster.AllowsMetric(ms, metric) }
		if moves.Released(metric) && slices.ContainsFunc(rw.selectors, selects) {
			return true
		}
	}
	return time.Now().After(rw.until)
}

// discardRewrite needs compacting.
func (sh *Shard) discardRewrite() {
	if sh.rewrite != nil {
		for _, out := range sh.rewrite.files {
			_ = os.RemoveAll(out.path) // or the next start will
		}
	}
	sh.rewrite = nil
	sh.deletionDue.Store(nil)
}

// mayCompact reports whether no deletion depends on the files as they are. The caller holds compacting.
func (sh *Shard) mayCompact() bool {
	if sh.rewrite != nil && sh.rewrite.isOutdated(sh.Moves()) {
		sh.discardRewrite()
	}
	return sh.rewrite == nil && !sh.Deleting()
}

// Deleting reports whether a deletion has been applied that no published checkpoint has yet. Until one has, the old files stay.
func (sh *Shard) Deleting() bool {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.deletions.Last() > sh.published.position.Index
}

// LastDeletion returns the index of the last entry that deleted samples, or 0.
func (sh *Shard) LastDeletion() uint64 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.deletions.LastSeen()
}

// LastRemoval returns the index of the last entry that may have led to samples leaving the files. It matches the files while disk is held.
func (sh *Shard) LastRemoval() uint64 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.lastRemoval()
}

func (st *state) lastRemoval() uint64 { return max(st.deletions.Last(), st.moves.DroppedAt) }

// Fence is what an entry's stamp must name for it to take effect.
func (sh *Shard) Fence() uint64 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.fence
}

// applyDeletion is Apply for a deletion.
func (sh *Shard) applyDeletion(pos cluster.Position, b *batch.Batch, res *batch.Result) error {
	if last := sh.Position(); pos.Index <= last.Index {
		return sh.wrap(fmt.Errorf("entry %v does not follow %v", pos, last))
	}
	d, fence := b.Deletion, sh.Fence()
	if b.Stamped { // Otherwise it has been acknowledged, and is being redone after a loss.
		a := moves.AdmitDeletion(sh.Moves(), d)
		res.Verdict = a.Verdict
		res.Grids = a.Grids
		if a.Verdict != widen.Proceed {
			return sh.passOver(pos)
		}
		fence, sh.fencedAt = pos.Index, time.Now()
	}
	r, err := sh.removalOf(d)
	if err != nil {
		return err
	}
	var isRepeat bool
	sh.reading(func() { isRepeat = sh.deletions.Has(d.ID) })
	if isRepeat || (len(r.Keys) == 0 && d.ID == 0) { // one with an identity is recorded even if it finds nothing
		sh.mu.Lock()
		defer sh.mu.Unlock()
		sh.history.Add(pos)
		sh.fence = fence
		if !isRepeat {
			sh.deleteBesideSamples(d)
		}
		return sh.wrap(sh.err)
	}
	return sh.remove(pos, *d, r, func(newest int64) {
		sh.fence = fence
		sh.noteDeleter(pos, d)
		removed := segment.Range{MinT: r.MinT, MaxT: min(r.MaxT, newest)}
		sh.deletions = sh.deletions.With(shardfile.Deletion{Index: pos.Index, ID: d.ID, Range: removed, Metrics: r.Metrics, Taken: r.Taken}, sh.floor)
		sh.deleteBesideSamples(d)
		if d.OnlyKept { // A suspicion may be about the shard's own series.
			return
		}
		for _, selector := range d.Selectors {
			sh.suspects.Delete(selector, d.MinT, d.MaxT)
		}
	})
}

// deleteBesideSamples applies a deletion to exemplars and to the copies of moves. The caller holds mu.
func (sh *Shard) deleteBesideSamples(d *batch.Deletion) {
	sh.deleteExemplars(d)
	sh.mover.NoteDeletion(d)
}

// passOver applies an entry that changes nothing.
func (sh *Shard) passOver(pos cluster.Position) error {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.history.Add(pos)
	return sh.wrap(sh.err)
}

// remove applies the entry at pos, which takes r out of the shard. record must add to sh.deletions. It runs under mu, and gets
// the newest time in the files.
func (sh *Shard) remove(pos cluster.Position, d batch.Deletion, r *segment.Removal, record func(newest int64)) error {
	sh.compacting.Lock()
	defer sh.compacting.Unlock()
	_, err := sh.Checkpoint()
	if err == nil {
		err = sh.rewriteFiles(sh.ctx, d, r)
	}
	if err == nil {
		err = sh.wrap(sh.narrowTaken(r))
	}
	if err == nil {
		err = sh.wrap(sh.swapIn(pos, &d, r, record))
	}
	if sh.ctx.Err() != nil && err != nil {
		err = sh.wrap(ErrClosed)
	}
	if err = asDiskError(err); !errors.Is(err, ErrDisk) {
		sh.discardRewrite()
	}
	return err
}

// swapIn puts the rewritten files in the place of the shard's, which hold all its samples.
func (sh *Shard) swapIn(pos cluster.Position, d *batch.Deletion, r *segment.Removal, record func(newest int64)) error {
	sh.disk.Lock()
	defer sh.disk.Unlock()
	old, p, err := sh.view()
	if err != nil {
		return err
	}
	var files []*shardfile.File
	newest := int64(math.MinInt64)
	for _, f := range old {
		out := sh.rewrite.files[f]
		newest = max(newest, f.Newest())
		if out.seg == nil {
			files = append(files, f)
		} else if out.seg.Samples > 0 || out.seg.Retired.MinT <= out.seg.Retired.MaxT {
			f = &shardfile.File{Segment: out.seg, Number: sh.nextFile, Level: f.Level, After: f.After, Index: f.Index}
			sh.nextFile = sh.nextFile + 1
			files = append(files, f)
			if err == nil {
				err = os.Link(out.path, filepath.Join(sh.dir, f.Name()))
			}
		}
	}
	spans, failed := sh.liveSpans(files, r)
	if err = errors.Join(err, failed); err != nil {
		return errors.Join(err, sh.removeFiles(files, old))
	}
	if !sh.Deleting() {
		sh.superseded = p.covered(old)
	}
	sh.remote.Attach(files)
	sh.adoptRewritten(pos, d, r, files, spans, newest, record)
	if err := sh.removeFiles(old, slices.Concat(files, sh.superseded)); err != nil {
		sh.store.log.Warn("cannot remove files that a deletion has replaced; the next start will", "shard", sh.id, "err", err)
	}
	return nil
}

// adoptRewritten is the part of swapIn that readers see. spans is as from liveSpans, and newest is the newest time in the old files.
func (sh *Shard) adoptRewritten(
	pos cluster.Position, d *batch.Deletion, r *segment.Removal, files []*shardfile.File, spans map[uint32]segment.Range, newest int64, record func(newest int64),
) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.history.Add(pos)
	sh.files = files
	sh.arena.SetTails(nil)
	sh.generation = sh.generation + 1
	record(newest)
	for slot, span := range spans {
		s := sh.live.at(slot)
		if max(sh.agreedFrom(s), r.MinT) <= s.newest && s.newest <= r.MaxT { // Copies agree on that, but not on a series' oldest time.
			sh.writers.Forget(slot)
		}
		keepsNewest := s.newest >= sh.floor && (s.newest < r.MinT || s.newest > r.MaxT)
		if keepsNewest && !s.is(replicated) { // That of a tentative sample stays on every replica.
			span.MinT = min(span.MinT, s.newest)
			span.MaxT = s.newest
		}
		if !keepsNewest {
			sh.arrivals.forget(slot)
		}
		oldest := span.MinT
		s.newest = span.MaxT
		s.gap = 0
		s.buffer.Forget()
		if sh.legacy.Has(slot) {
			tentative := sh.legacy.Delete(slot, r.MinT, r.MaxT)
			oldest = min(oldest, tentative.MinT)
			s.newest = max(s.newest, tentative.MaxT)
			sh.reviewExtra(slot)
		}
		sh.setOldest(slot, oldest)
		sh.touch(slot)
	}
	sh.live.findEarliest()
	sh.chooser.ForgetDeleted(d, r, newest)
	sh.recount(sh.Now())
}

// liveSpans returns, by slot, the ranges that the removal's live series have in some files.
func (sh *Shard) liveSpans(files []*shardfile.File, r *segment.Removal) (map[uint32]segment.Range, error) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	spans := map[uint32]segment.Range{}
	for _, k := range r.Keys {
		if slot, ok := sh.live.find(k); ok {
			span := segment.Range{MinT: math.MaxInt64, MaxT: noSamples}
			streams := []segment.Key{k}
			if sh.live.at(slot).is(replicated) {
				streams = r.Variants(k)
			}
			for _, stream := range streams {
				for _, f := range files {
					if err := f.Span(stream, &span); err != nil {
						return nil, f.Wrap(err)
					}
				}
			}
			span, err := withDelay(span, files, streams)
			if err != nil {
				return nil, err
			}
			spans[slot] = span
		}
	}
	return spans, nil
}

func histogramCount(h *histogram.FloatHistogram) float64 { return h.Count }

// withDelay returns a series' life, given the span of its streams' samples. If a replica's stale marker ends that, it may be shown later.
func withDelay(span segment.Range, files []*shardfile.File, streams []segment.Key) (segment.Range, error) {
	if len(streams) < 2 || span.MinT > span.MaxT {
		return span, nil
	}
	for _, stream := range streams {
		last := Samples{Reduce: histogramCount}
		err := shardfile.RequireLocal(files, stream, segment.Range{MinT: span.MaxT, MaxT: span.MaxT})
		if err == nil {
			err = shardfile.Load(files, stream, span.MaxT, span.MaxT, &last)
		}
		unknown := errors.Is(err, segment.ErrRemote)
		if err != nil && !unknown {
			return span, err
		}
		if unknown || slices.ContainsFunc(last.V, value.IsStaleNaN) {
			span.MaxT = span.Widened(dedup.LongestDelay).MaxT
			break
		}
	}
	return span, nil
}

// removeFiles deletes files from the shard's folder, unless they are kept. The caller holds disk.
func (sh *Shard) removeFiles(files, kept []*shardfile.File) (err error) {
	for _, f := range files {
		if !slices.Contains(kept, f) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(sh.dir, f.Name())))
		}
	}
	return err
}

// publishedFiles returns the files of the published checkpoint, given the present ones. The caller holds disk.
func (sh *Shard) publishedFiles(p *published, files []*shardfile.File) []*shardfile.File {
	if sh.Deleting() {
		return sh.superseded
	}
	return p.covered(files)
}

// follows reports whether the changes since a position are on record. Those of a deletion are not. The caller holds mu.
func (sh *Shard) follows(metric string, since cluster.Position) bool {
	return sh.err == nil && sh.history.Holds(since) && since.Index >= sh.lastDeletionFor(metric)
}
