package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"slices"

	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

// errNoRoom puts off work on remote files.
var errNoRoom = errors.New("the disk has no room to spare for a remote file")

// offer is a remote file that snapshots list in the place of some of the shard's files. The shard itself changes only in Follow.
type offer struct {
	inputs   []*shardfile.File
	stub     *shardfile.File
	samples  *segment.Segment
	inMemory bool // of samples
}

// currentOffers returns the offers whose inputs are all among some files.
func (sh *Shard) currentOffers(files []*shardfile.File) []*offer {
	offers := sh.offers.Load()
	if offers == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(*offers), func(o *offer) bool { return !shardfile.ContainsAll(files, o.inputs) })
}

// PrepareOffload makes remote files for the next Snapshot, about maxFileBytes at a time: of the local files that the horizon covers, of
// remote ones that are due to merge, and of those that still have deleted samples in the bucket. Only a primary calls it.
// A file that fails does not hold up the others.
func (sh *Shard) PrepareOffload(ctx context.Context) error {
	sh.offloading.Lock()
	defer sh.offloading.Unlock()
	files, p, err := sh.view()
	if err != nil || p.horizon.Index == 0 || sh.Deleting() {
		return sh.wrap(err)
	}
	files = p.covered(files)
	offers := sh.currentOffers(files)
	var (
		taken []*shardfile.File
		size  int64
	)
	for _, o := range offers {
		taken = append(taken, o.inputs...)
		size += o.samples.Size()
	}
	for size < shardfile.MaxBytes && ctx.Err() == nil {
		inputs := sh.pickOffload(files, taken, &p)
		if len(inputs) == 0 {
			break
		}
		w, inputs, failed := sh.store.reserveOffer(inputs)
		taken = append(taken, inputs...)
		if failed != nil {
			err = errors.Join(err, failed)
			continue
		}
		o, failed := sh.makeOffer(ctx, w, inputs, p.floor, sh.store.allCold(inputs, files))
		if failed == nil {
			offers = append(offers, o)
			size += o.samples.Size()
			sh.offers.Store(new(offers)) // so that its memory counts
		}
		w.release()
		if failed != nil {
			sh.noteFailure(failed)
			err = errors.Join(err, failed)
		}
	}
	sh.offers.Store(&offers)
	return sh.wrap(err)
}

// noteFailure passes on what work on remote files has found damaged.
func (sh *Shard) noteFailure(err error) {
	sh.noteDamagedObject(err)
	if errors.Is(err, ErrCorrupt) {
		sh.store.report(sh, "offload", err)
	}
}

// pickOffload returns the neighbouring files to make a remote file of next, if any.
func (sh *Shard) pickOffload(files, taken []*shardfile.File, p *published) []*shardfile.File {
	isFree := func(f *shardfile.File) bool {
		return f.Newest() >= p.floor && !slices.Contains(taken, f) && f.RecentDamage() == nil
	}
	isDue := func(f *shardfile.File) bool {
		return isFree(f) && !f.Remote() && covers(p.horizon, f.Holding().Stretch)
	}
	span := shardfile.MergeSpan(files, p.floor)
	if i := slices.IndexFunc(files, isDue); i >= 0 && sh.store.localRetention() > 0 {
		return files[i : i+max(len(shardfile.LongestRun(files[i:], span, isDue)), 1)]
	}
	if run := shardfile.PickMerge(files, span, sh.store.fileBudget(), func(f *shardfile.File) bool { return isFree(f) && f.Remote() }); len(run) > 0 {
		return run
	}
	if i := slices.IndexFunc(files, func(f *shardfile.File) bool { return isFree(f) && f.Masked() }); i >= 0 {
		return files[i : i+1]
	}
	return nil
}

func (sh *Shard) makeOffer(ctx context.Context, w workspace, inputs []*shardfile.File, floor int64, dense bool) (*offer, error) {
	var segments []*segment.Segment
	for _, f := range inputs {
		seg, err := sh.wholeSegment(ctx, f)
		if err != nil {
			return nil, err
		}
		segments = append(segments, seg)
	}
	var draft *segment.Draft
	hash := sha256.New()
	samples, err := w.spool(func(out io.Writer) (err error) {
		draft, err = segment.MergeForBucket(ctx, io.MultiWriter(out, hash), segments, floor, dense)
		return err
	})
	if err != nil {
		return nil, err
	}
	object := objects.Object{[sha256.Size]byte(hash.Sum(nil)), samples.Size()}
	stub, err := sh.store.spoolUnnamed(func(out io.Writer) error { return draft.WriteStub(ctx, out, samples, object.Append(nil)) })
	return &offer{inputs, shardfile.Merged(inputs, stub), samples, w.inMemory > 0}, err
}

// wholeSegment returns a file as an ordinary segment. For a remote file it downloads all the samples.
func (sh *Shard) wholeSegment(ctx context.Context, f *shardfile.File) (*segment.Segment, error) {
	if !f.Remote() {
		return f.Segment, nil
	}
	return sh.store.spoolUnnamed(func(out io.Writer) error { return sh.store.localize(ctx, sh.objects(), f, out) })
}

// localize writes a remote file as an ordinary segment.
func (s *Store) localize(ctx context.Context, from objects.OfShard, f *shardfile.File, out io.Writer) error {
	samples, err := s.spoolUnnamed(func(out io.Writer) error { return from.Download(ctx, f.SamplesObject(), out) })
	if err != nil {
		return err
	}
	return f.Localize(ctx, out, samples)
}

// spoolUnnamed is spool for a segment that lasts only as long as its mapping.
func (s *Store) spoolUnnamed(fill func(io.Writer) error) (*segment.Segment, error) {
	f, err := os.CreateTemp(s.tmpDir(), "segment")
	if err != nil {
		return nil, err
	}
	defer os.Remove(f.Name())
	if err = errors.Join(fill(&shardfile.SyncingWriter{File: f}), f.Close()); err != nil {
		return nil, err
	}
	return s.openSegment(f.Name())
}

// withOffers returns some files with each offer's stub in the place of its inputs.
func withOffers(files []*shardfile.File, offers []*offer) []*shardfile.File {
	files = slices.Clone(files)
	for _, o := range offers {
		files[slices.Index(files, o.inputs[0])] = o.stub
		files = slices.DeleteFunc(files, func(f *shardfile.File) bool { return slices.Contains(o.inputs, f) })
	}
	return files
}
