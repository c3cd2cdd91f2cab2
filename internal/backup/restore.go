package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
)

// Restore loads what the backup in dir holds in span, for the tenants of the job's requests.
// It writes nothing if any of that is past retention. A part that is
// missing or damaged is left out, and named in the error once all the others are stored.
func (j *Job) Restore(ctx context.Context, dir string, span Span) (Loaded, error) {
	j.allTenants = true
	m, err := Open(dir)
	if err != nil {
		m = salvage(ctx, dir)
		if m == nil {
			return Loaded{}, err
		}
	}
	samples, _ := m.Size()
	l, err := j.newLoader(ctx, span, samples)
	if err != nil {
		return Loaded{}, err
	}
	l.isOwnBackup = m.Cluster == l.cluster.ID()
	o, err := l.findOwners(ctx, dir, m)
	if err != nil {
		return Loaded{}, err
	}
	old, err := newReading(dir, m, &o).count(ctx, l.tooOld())
	if err = cmp.Or(err, l.refuse(old)); err != nil {
		return Loaded{}, err
	}
	if o.target.IsSeveral() {
		return l.restoreEach(ctx, dir, o)
	}
	if err := l.restoreQuotas(ctx, m, o); err != nil {
		return Loaded{}, err
	}
	var r *reading
	begin := func(bool) filler {
		r = newReading(dir, m, &o)
		r.withNotes = true
		r.withoutRepairs = l.cluster.Level < level.Grown
		return func(ctx context.Context, to sink) error {
			if !m.Listed {
				return r.fill(ctx, unpadder{to})
			}
			return r.fill(ctx, to)
		}
	}
	err = l.load(ctx, func(read func(part) error) error { return read(part{span: AllTime, lanes: lanes, begin: begin}) })
	if err != nil {
		return l.result, fmt.Errorf("the restore is unfinished, and safe to run again: %w", err)
	}
	return l.result, errors.Join(m.lost, r.damage(), l.restoreRules(ctx, dir, m, o))
}

// restoreEach restores several tenants in turn, since a write is for one.
func (l *loader) restoreEach(ctx context.Context, dir string, o owners) (all Loaded, err error) {
	if l.tenant != "" {
		return all, fault.Invalid("nothing was written: a proxy has replaced the tenant %s by several", l.tenant)
	}
	defer func() { l.tenant = "" }()
	all = l.result
	for _, id := range slices.Sorted(maps.Values(o.to)) {
		l.tenant = o.target.NameOf(id)
		one, failed := l.Restore(ctx, dir, l.span)
		err = errors.Join(err, failed)
		all.add(one)
	}
	return all, err
}

// Read checks the backup in dir and hands all that it holds to sink. It needs no cluster.
func Read(ctx context.Context, dir string, m *Manifest, sink frame.Sink) error {
	r := newReading(dir, m, nil)
	if err := r.fill(ctx, sink); err != nil {
		return err
	}
	_, err := readRules(dir, m)
	return errors.Join(r.damage(), err)
}

// reading deals out the parts of a backup.
type reading struct {
	dir            string
	m              *Manifest
	owners         *owners // nil to read all, under the names that it has
	withNotes      bool
	withoutRepairs bool
	taken          atomic.Int64
	damaged        []error // by part
}

func newReading(dir string, m *Manifest, o *owners) *reading {
	return &reading{dir: dir, m: m, owners: o, damaged: make([]error, len(m.Parts))}
}

// fill reads parts into sink until none is left. A whole part is checked before any of it is used.
func (r *reading) fill(ctx context.Context, sink frame.Sink) error {
	if r.owners != nil {
		sink = renamer{sink, r.owners}
	}
	decoder := frame.NewDecoder()
	decoder.WithNotes = r.withNotes
	decoder.WithoutRepairs = r.withoutRepairs
	decode := func(f frame.Frame) error { return decoder.Decode(f, sink) }
	for i := int(r.taken.Add(1) - 1); i < len(r.m.Parts); i = int(r.taken.Add(1) - 1) {
		path := partPath(r.dir, i)
		found, err := scan(ctx, path, nil)
		if err == nil && found != r.m.Parts[i] {
			err = errors.New("it is not the file that the manifest describes")
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err != nil {
			r.damaged[i] = fmt.Errorf("%s (%d samples): %w", path, r.m.Parts[i].Samples, err)
		} else if _, err := scan(ctx, path, decode); err != nil {
			return err
		}
	}
	return nil
}

// count reads all parts for their samples in span, since a manifest does not give their times.
func (r *reading) count(ctx context.Context, span Span) (all excess, err error) {
	if span.From > span.To {
		return all, nil
	}
	var found [lanes]excess
	group, ctx := errgroup.WithContext(ctx)
	for i := range found {
		found[i].span = span
		group.Go(func() error { return r.fill(ctx, &found[i]) })
	}
	err = group.Wait()
	for _, e := range found {
		all.note(e.samples, e.oldest)
	}
	return all, err
}

func (r *reading) damage() error {
	all := slices.DeleteFunc(r.damaged, func(err error) bool { return err == nil })
	if len(all) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d parts are damaged or missing, and were left out: %w", len(all), len(r.m.Parts), errors.Join(all...))
}
