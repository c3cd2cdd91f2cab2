package remote

import (
	"context"
	"io"
	"io/fs"
	"slices"

	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

// A remote file whose object is lost can be made again from another copy of the shard, the donor, however its files differ.
// The donor must have every sample of the lost file, and none that this checkpoint never had or has deleted. What it has beyond
// the shard's sound files is then exactly what was lost.

// LostObjects returns the names of the remote files' objects that were lately found missing or damaged.
func (k *Keeper) LostObjects() (names []string) {
	files, _, _ := k.shard.Files()
	for _, f := range files {
		if f.RecentDamage() != nil {
			names = append(names, f.SamplesObject().Name())
		}
	}
	return names
}

// Objects returns the names of all remote files' objects.
func (k *Keeper) Objects() (names []string) {
	files, _, _ := k.shard.Files()
	for _, f := range shardfile.RemoteOf(files) {
		names = append(names, f.SamplesObject().Name())
	}
	return names
}

// NeedsObject reports whether a remote file has its samples in the named object.
func (k *Keeper) NeedsObject(name string) bool { return k.remoteFile(name) != nil }

// NoteMissing tells the shard of an object that a listing of the bucket lacks.
func (k *Keeper) NoteMissing(name string) { k.noteLost(name, fs.ErrNotExist) }

// NoteDamaged tells the shard of an object that has the wrong bytes.
func (k *Keeper) NoteDamaged(name string) { k.noteLost(name, objects.ErrDamaged) }

func (k *Keeper) noteLost(name string, cause error) {
	if f := k.remoteFile(name); f != nil {
		k.noteDamagedObject(f.SamplesObject().Unreadable(cause))
	}
}

func (k *Keeper) remoteFile(objectName string) *shardfile.File {
	files, _, _ := k.shard.Files()
	for _, f := range files {
		if f.Remote() && f.SamplesObject().Name() == objectName {
			return f
		}
	}
	return nil
}

// Rebuild makes local files of those with lost objects for which an inventory can be the donor, and reports whether there were any.
func (k *Keeper) Rebuild(ctx context.Context, donor *Inventory, reader objects.Reader) (rebuilt bool, _ error) {
	k.offloading.Lock()
	defer k.offloading.Unlock()
	cp, err := k.shard.Pin(false)
	if err != nil {
		return false, k.wrap(err)
	}
	lost := slices.DeleteFunc(slices.Clone(cp.Files), func(f *shardfile.File) bool { return f.RecentDamage() == nil || !cp.mayRebuild(f, donor) })
	if len(lost) == 0 {
		return false, nil
	}
	err = k.rebuild(cp, lost, func(r *rebuilding) error {
		for _, saved := range donor.files {
			if _, isNeeded := r.within(saved.Stretch); !isNeeded || (saved.Remote && cp.has(saved)) {
				continue
			}
			whole, err := k.tier.downloadWhole(ctx, objects.OfShard{Reader: reader, Shard: k.id}, saved)
			if err != nil {
				return err
			}
			if err := r.take(ctx, saved.Stretch, whole); err != nil {
				return err
			}
		}
		return nil
	})
	return err == nil, k.wrap(err)
}

// mayRebuild reports whether an inventory can be the donor for one of the checkpoint's files.
func (cp *Checkpoint) mayRebuild(f *shardfile.File, donor *Inventory) bool {
	lost := savedFile{Holding: f.Holding()}
	hasAll := !donor.names(f) && f.Index <= donor.Position.Index && donor.Floor <= max(cp.Floor, f.MinT)
	hasLater := func(saved savedFile) bool { return saved.Meets(lost.Stretch) && saved.Index > cp.Position.Index }
	return hasAll && cp.sharesRemovals(donor, lost) && !slices.ContainsFunc(donor.files, hasLater)
}

// downloadWhole returns a saved file as an ordinary segment.
func (t *Tier) downloadWhole(ctx context.Context, from objects.OfShard, saved savedFile) (*segment.Segment, error) {
	seg, err := t.spoolUnnamed(func(out io.Writer) error { return from.Download(ctx, saved.object, out) })
	if err != nil || !saved.Remote {
		return seg, err
	}
	return t.spoolUnnamed(func(out io.Writer) error { return t.localize(ctx, from, &shardfile.File{Segment: seg}, out) })
}

// rebuilding is an exchange whose old files have lost their objects.
type rebuilding struct {
	exchange
	sound   map[*shardfile.File]*segment.Segment // those of the other files that have been needed, as ordinary segments
	samples int64                                // taken so far
}

// rebuild replaces some remote files by their catalogs, and by the samples that fill takes.
func (k *Keeper) rebuild(cp *Checkpoint, lost []*shardfile.File, fill func(*rebuilding) error) error {
	release, fits := k.tier.disk.Reserve(slices.Concat(lost, lost)) // a donor's files, and what is taken from them
	if !fits {
		return errNoRoom
	}
	defer release()
	r := &rebuilding{exchange: exchange{k: k, cp: cp, old: lost}, sound: map[*shardfile.File]*segment.Segment{}}
	defer r.discard()
	if err := fill(r); err != nil {
		k.noteDamagedObject(err) // If that is another file's, the next try rebuilds both.
		return err
	}
	for _, f := range lost {
		catalog := &shardfile.File{Level: f.Level, After: f.After, Index: f.Index}
		if err := r.spool(catalog, f.WriteCatalog); err != nil {
			return err
		}
	}
	return r.commit()
}

// within returns the least stretch that holds the lost files which meet another, if any do.
func (r *rebuilding) within(s shardfile.Stretch) (lost shardfile.Stretch, ok bool) {
	for _, f := range r.old {
		if own := f.Holding().Stretch; own.Meets(s) {
			if !ok {
				lost = own
			}
			lost = lost.Hull(own)
			ok = true
		}
	}
	return lost, ok
}

// take adds the lost samples that one file of a donor has.
func (r *rebuilding) take(ctx context.Context, from shardfile.Stretch, whole *segment.Segment) error {
	lost, ok := r.within(from)
	if !ok {
		return nil
	}
	from.Samples = segment.Range{MinT: max(lost.Samples.MinT, from.Samples.MinT, r.cp.Floor), MaxT: min(lost.Samples.MaxT, from.Samples.MaxT)}
	from.Retired = segment.NoTimes()
	if from.Samples.MinT > from.Samples.MaxT {
		return nil
	}
	var known []*segment.Segment
	for _, added := range r.added {
		known = append(known, added.File.Segment)
	}
	for _, f := range r.cp.Files {
		if slices.Contains(r.old, f) || !f.Holding().Meets(from) {
			continue
		}
		if r.sound[f] == nil {
			seg, err := r.k.wholeSegment(ctx, f)
			if err != nil {
				return err
			}
			r.sound[f] = seg
		}
		known = append(known, r.sound[f])
	}
	part := &shardfile.File{Level: r.old[0].Level, After: max(from.After, lost.After), Index: min(from.Index, lost.Index)}
	if err := r.spool(part, func(out io.Writer) error {
		return whole.ExtractWith(ctx, out, from.Samples, known, segment.Revision{Within: segment.NoTimes()})
	}); err != nil {
		return err
	}
	r.samples += part.Samples
	return nil
}
