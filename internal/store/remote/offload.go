package remote

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"slices"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/wire"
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
func (k *Keeper) currentOffers(files []*shardfile.File) []*offer {
	offers := k.offers.Load()
	if offers == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(*offers), func(o *offer) bool { return !shardfile.ContainsAll(files, o.inputs) })
}

// PrepareOffload makes remote files for the next Snapshot, about shardfile.MaxBytes at a time: of the local files that the horizon covers, of
// remote ones that are due to merge, and of those that still have deleted samples in the bucket. Only a primary calls it.
// A file that fails does not hold up the others.
func (k *Keeper) PrepareOffload(ctx context.Context) error {
	k.offloading.Lock()
	defer k.offloading.Unlock()
	files, p, err := k.shard.Files()
	if err != nil || p.Horizon.Index == 0 || k.shard.Deleting() {
		return k.wrap(err)
	}
	files = shardfile.UpTo(files, p.Position.Index)
	offers := k.currentOffers(files)
	var (
		taken []*shardfile.File
		size  int64
	)
	for _, o := range offers {
		taken = append(taken, o.inputs...)
		size += o.samples.Size()
	}
	for size < shardfile.MaxBytes && ctx.Err() == nil {
		inputs := k.pickOffload(files, taken, &p)
		if len(inputs) == 0 {
			break
		}
		w, inputs, failed := k.tier.reserveOffer(inputs)
		taken = append(taken, inputs...)
		if failed != nil {
			err = errors.Join(err, failed)
			continue
		}
		o, failed := k.makeOffer(ctx, w, inputs, p.Floor, k.tier.disk.AllCold(inputs, files))
		if failed == nil {
			offers = append(offers, o)
			size += o.samples.Size()
			k.offers.Store(new(offers)) // so that its memory counts
		}
		w.release()
		if failed != nil {
			k.noteFailure(failed)
			err = errors.Join(err, failed)
		}
	}
	k.offers.Store(&offers)
	return k.wrap(err)
}

// noteFailure passes on what work on remote files has found damaged.
func (k *Keeper) noteFailure(err error) {
	k.noteDamagedObject(err)
	if errors.Is(err, block.ErrCorrupt) {
		k.shard.ReportDamage(err)
	}
}

// pickOffload returns the neighbouring files to make a remote file of next, if any.
func (k *Keeper) pickOffload(files, taken []*shardfile.File, p *Published) []*shardfile.File {
	isFree := func(f *shardfile.File) bool {
		return f.Newest() >= p.Floor && !slices.Contains(taken, f) && f.RecentDamage() == nil
	}
	isDue := func(f *shardfile.File) bool {
		return isFree(f) && !f.Remote() && covers(p.Horizon, f.Holding().Stretch)
	}
	span := shardfile.MergeSpan(files, p.Floor)
	if i := slices.IndexFunc(files, isDue); i >= 0 && k.tier.LocalRetention() > 0 {
		return files[i : i+max(len(shardfile.LongestRun(files[i:], span, isDue)), 1)]
	}
	if run := shardfile.PickMerge(files, span, k.tier.disk.FileBudget(), func(f *shardfile.File) bool { return isFree(f) && f.Remote() }); len(run) > 0 {
		return run
	}
	if i := slices.IndexFunc(files, func(f *shardfile.File) bool { return isFree(f) && f.Masked() }); i >= 0 {
		return files[i : i+1]
	}
	return nil
}

func (k *Keeper) makeOffer(ctx context.Context, w workspace, inputs []*shardfile.File, floor int64, dense bool) (*offer, error) {
	var segments []*segment.Segment
	for _, f := range inputs {
		seg, err := k.wholeSegment(ctx, f)
		if err != nil {
			return nil, err
		}
		segments = append(segments, seg)
	}
	var draft *segment.Draft
	hash := sha256.New()
	samples, err := w.spool(func(out io.Writer) (err error) {
		draft, err = segment.MergeForBucket(ctx, io.MultiWriter(out, hash), segments, k.tier.disk.MergeOptions(floor, dense))
		return err
	})
	if err != nil {
		return nil, err
	}
	object := objects.Object{Hash: [sha256.Size]byte(hash.Sum(nil)), Size: samples.Size()}
	stub, err := k.tier.spoolUnnamed(func(out io.Writer) error { return draft.WriteStub(ctx, out, samples, object.Append(nil)) })
	return &offer{inputs, shardfile.Merged(inputs, stub), samples, w.inMemory > 0}, err
}

// wholeSegment returns a file as an ordinary segment. For a remote file it downloads all the samples.
func (k *Keeper) wholeSegment(ctx context.Context, f *shardfile.File) (*segment.Segment, error) {
	if !f.Remote() {
		return f.Segment, nil
	}
	return k.tier.spoolUnnamed(func(out io.Writer) error { return k.tier.localize(ctx, k.objects(), f, out) })
}

// localize writes a remote file as an ordinary segment.
func (t *Tier) localize(ctx context.Context, from objects.OfShard, f *shardfile.File, out io.Writer) error {
	samples, err := t.spoolUnnamed(func(out io.Writer) error { return from.Download(ctx, f.SamplesObject(), out) })
	if err != nil {
		return err
	}
	return f.Localize(ctx, out, samples)
}

// spoolUnnamed is Disk.Spool for a segment that lasts only as long as its mapping.
func (t *Tier) spoolUnnamed(fill func(io.Writer) error) (*segment.Segment, error) {
	f, err := os.CreateTemp(t.disk.TmpDir(), "segment")
	if err != nil {
		return nil, err
	}
	defer os.Remove(f.Name())
	if err = errors.Join(fill(&wire.SyncingWriter{File: f}), f.Close()); err != nil {
		return nil, err
	}
	return t.disk.OpenSegment(f.Name())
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
