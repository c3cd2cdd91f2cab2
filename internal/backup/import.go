package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
)

// Import loads what the blocks and data folders at paths hold in span, less what their tombstones delete, and only reads
// them. A path may be a bucket's URL. It writes nothing if any of that is past retention, or if the cluster has its targets under other labels.
// Each series gets those that it lacks, as it does from Prometheus' remote write: its block's, and those given.
// It passes over what an unfinished run has stored, unless Job.Restart is set.
func (j *Job) Import(ctx context.Context, paths []string, given map[string]string, span Span) (Loaded, error) {
	loaded, ledgers, err := j.importPaths(ctx, paths, given, span)
	if err == nil {
		forgetLedgers(ctx, ledgers)
	}
	return loaded, err
}

// importPaths is Import that leaves the ledgers in the cluster.
func (j *Job) importPaths(ctx context.Context, paths []string, given map[string]string, span Span) (_ Loaded, ledgers []*ledger, _ error) {
	scratch, err := os.MkdirTemp("", "tidemark-import")
	if err != nil {
		return Loaded{}, nil, err
	}
	defer os.RemoveAll(scratch)
	all, err := j.findBlocks(ctx, scratch, paths, span)
	if err != nil {
		return Loaded{}, nil, err
	}
	l, err := j.prepareImport(ctx, all, given, span)
	if err != nil {
		return Loaded{}, nil, err
	}
	keepsReplica, err := l.checkLabels(ctx, all.blocks, given)
	if err != nil {
		return Loaded{}, nil, err
	}
	l.result.LeftOut = all.leftOut
	blocks := slices.DeleteFunc(all.blocks, func(b Block) bool {
		if !b.overlaps(span) {
			l.note(Loaded{Skipped: int64(b.Stats.NumSamples), Floor: math.MinInt64})
		}
		return !b.overlaps(span)
	})
	for _, b := range blocks {
		if b.marked {
			l.result.Marked = append(l.result.Marked, b.Dir)
		}
	}
	for _, own := range bySource(blocks) {
		l.path = writePath
		if keepsReplica[own[0].source()] {
			l.path += keepReplica
		}
		l.twins = askAboutTwins
		if _, isSaid := given[replicaLabel]; isSaid || !slices.ContainsFunc(own, Block.isInOrder) {
			l.twins = mergeTwins
		}
		if err := l.importSource(ctx, own, own[0].external(given)); err != nil {
			return l.result, nil, fmt.Errorf("the import is unfinished, and the same command resumes it: %w", err)
		}
		ledgers = append(ledgers, l.ledger)
	}
	return l.result, ledgers, errors.Join(lostRecords(all.zeroed), lostBlocks(all.leftOut))
}

// prepareImport fails if the blocks cannot be imported whole.
func (j *Job) prepareImport(ctx context.Context, all found, given map[string]string, span Span) (*loader, error) {
	if len(all.blocks) == 0 {
		first := all.leftOut[0]
		return nil, fault.Invalid("nothing was written, since no block holds samples: %s %s", first.Name, first.Why)
	}
	if err := oneTenant(all.blocks, given); err != nil {
		return nil, err
	}
	var samples int64
	for _, b := range all.blocks {
		samples += int64(b.Stats.NumSamples)
		if !b.overlaps(span) {
			continue
		}
		if err := b.checkFiles(); err != nil {
			return nil, fmt.Errorf("nothing was written: %w", err)
		}
	}
	l, err := j.newLoader(ctx, span, samples)
	if err != nil {
		return nil, err
	}
	old := excess{span: l.tooOld()}
	for _, b := range all.blocks {
		if err := old.addBlock(ctx, b); err != nil {
			return nil, fmt.Errorf("nothing was written: %w", err)
		}
	}
	return l, l.refuse(old)
}

// checkLabels fails if the cluster has the targets of any source under other labels. It says for each whether the label that names
// its replica must be kept.
func (l *loader) checkLabels(ctx context.Context, blocks []Block, given map[string]string) (map[[2]string]bool, error) {
	c, err := l.newLabelCheck(ctx, given)
	if err != nil {
		return nil, fmt.Errorf("nothing was written: %w", err)
	}
	var all []*sighting
	keepsReplica := map[[2]string]bool{}
	for _, own := range bySource(blocks) {
		seen, err := c.sight(ctx, own)
		if err != nil {
			return nil, fmt.Errorf("nothing was written: %w", err)
		}
		all = append(all, seen)
		keepsReplica[own[0].source()] = seen.keepsReplica()
	}
	return keepsReplica, c.verdict(all)
}

// importSource loads the blocks of one Prometheus.
func (l *loader) importSource(ctx context.Context, blocks []Block, extra labels.Labels) (err error) {
	if l.ledger, err = l.openLedger(ctx, blocks[0], extra); err != nil {
		return err
	}
	defer l.ledger.keepSaving(ctx)()
	from := func(read func(part) error) error {
		for _, blocks := range overlapping(blocks) {
			g := newGroup(blocks, extra, l.ledger)
			err := read(g.part())
			g.close()
			if err != nil {
				return err
			}
		}
		return nil
	}
	if _, isUnnamed := streamOf(extra, l.cluster.ReplicaLabels); isUnnamed {
		return l.load(ctx, from)
	}
	return from(func(p part) error { return l.store(ctx, p, func(to sink) sink { return to }) })
}
