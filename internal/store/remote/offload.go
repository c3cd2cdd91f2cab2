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
	rests    []*shardfile.File // what stays local of the inputs that are divided
	inMemory bool              // of samples and rests
}

// size is what the offer takes of its workspace.
func (o *offer) size() int64 {
	size := o.samples.Size()
	for _, f := range o.rests {
		size += f.Size()
	}
	return size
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
// the old parts of wide ones, of remote ones that are due to merge, and of those that still have deleted samples in the bucket.
// Only a primary calls it. A file that fails does not hold up the others.
func (k *Keeper) PrepareOffload(ctx context.Context) error {
	k.offloading.Lock()
	defer k.offloading.Unlock()
	files, p, err := k.shard.Files()
	if err != nil || p.Horizon.Index == 0 || k.shard.Deleting() {
		return k.wrap(err)
	}
	files = shardfile.UpTo(files, p.Position.Index)
	offers := slices.DeleteFunc(k.currentOffers(files), func(o *offer) bool { return o.stub.Newest() < p.Floor })
	var (
		taken []*shardfile.File
		size  int64
	)
	for _, o := range offers {
		taken = append(taken, o.inputs...)
		size += o.size()
	}
	for size < shardfile.MaxBytes && ctx.Err() == nil {
		inputs := k.pickOffload(files, taken, &p)
		if len(inputs) == 0 {
			break
		}
		w, inputs, failed := k.reserveOffer(inputs, &p)
		taken = append(taken, inputs...)
		if failed != nil {
			err = errors.Join(err, failed)
			continue
		}
		o, failed := k.makeOffer(ctx, w, inputs, files, &p)
		if o != nil {
			offers = append(offers, o)
			size += o.size()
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

// pickOffload returns the files to make a remote file of next, if any.
func (k *Keeper) pickOffload(files, taken []*shardfile.File, p *Published) []*shardfile.File {
	isFree := func(f *shardfile.File) bool {
		return f.Newest() >= p.Floor && !slices.Contains(taken, f) && f.RecentDamage() == nil
	}
	isDue := func(f *shardfile.File) bool {
		_, isDivided := k.dividedAt(f, p)
		return isFree(f) && !f.Remote() && (isDivided || covers(p.Horizon, f.Holding().Stretch))
	}
	span := shardfile.MergeSpan(files, p.Floor)
	if i := slices.IndexFunc(files, isDue); i >= 0 && k.tier.LocalRetention() > 0 {
		return files[i : i+max(len(shardfile.LongestRun(files[i:], span, isDue)), 1)]
	}
	if run := shardfile.PickMerge(shardfile.RemoteOf(files), span, k.tier.disk.FileBudget(), isFree); len(run) > 0 {
		return run
	}
	if i := slices.IndexFunc(files, func(f *shardfile.File) bool { return isFree(f) && f.Masked() }); i >= 0 {
		return files[i : i+1]
	}
	return nil
}

// makeOffer takes some of a checkpoint's files. It returns nil if all that could leave of them has expired.
func (k *Keeper) makeOffer(ctx context.Context, w workspace, inputs, files []*shardfile.File, p *Published) (*offer, error) {
	o := &offer{inMemory: w.inMemory > 0}
	var leaving []*shardfile.File
	for _, f := range inputs {
		old := f
		if at, isDivided := k.dividedAt(f, p); isDivided {
			var (
				rest *shardfile.File
				err  error
			)
			if old, rest, err = w.divide(ctx, f, p.Floor, at); err != nil {
				return nil, err
			}
			if old.Empty() {
				if err := k.dropExpired(ctx, f); err != nil {
					return nil, err
				}
				continue
			}
			o.rests = append(o.rests, rest)
		}
		o.inputs = append(o.inputs, f)
		leaving = append(leaving, old)
	}
	if len(leaving) == 0 {
		return nil, nil
	}
	var err error
	o.stub, o.samples, err = k.makeRemote(ctx, w, leaving, p.Floor, k.tier.disk.AllCold(leaving, files))
	if err != nil {
		return nil, err
	}
	return o, nil
}

// makeRemote merges some files into a stub and the samples of its object.
func (k *Keeper) makeRemote(ctx context.Context, w workspace, inputs []*shardfile.File, floor int64, dense bool) (*shardfile.File, *segment.Segment, error) {
	var segments []*segment.Segment
	for _, f := range inputs {
		seg, err := k.wholeSegment(ctx, f)
		if err != nil {
			return nil, nil, err
		}
		segments = append(segments, seg)
	}
	var draft *segment.Draft
	hash := sha256.New()
	samples, err := w.spool(shardfile.WholeSize(inputs), func(out io.Writer) (err error) {
		draft, err = segment.MergeForBucket(ctx, io.MultiWriter(out, hash), segments, k.tier.disk.MergeOptions(floor, dense))
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	object := objects.Object{Hash: [sha256.Size]byte(hash.Sum(nil)), Size: samples.Size()}
	stub, err := k.tier.spoolUnnamed(func(out io.Writer) error { return draft.WriteStub(ctx, out, samples, object.Append(nil)) })
	return shardfile.Merged(inputs, stub), samples, err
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

// withOffers returns some files with each offer's stub and rests in the place of its inputs.
func withOffers(files []*shardfile.File, offers []*offer) []*shardfile.File {
	files = slices.Clone(files)
	for _, o := range offers {
		at := slices.Index(files, o.inputs[0])
		files = slices.Insert(files, at, append([]*shardfile.File{o.stub}, o.rests...)...)
		files = slices.DeleteFunc(files, func(f *shardfile.File) bool { return slices.Contains(o.inputs, f) })
	}
	return files
}
