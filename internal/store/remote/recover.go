package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

// A stub's digests let any file be a donor for its lost object: one that has missed deletions, or one of a log that the shard has
// lost. A file is recovered only if each of its series matches, so no answer differs from what the object would have given.

// ErrTooFew means that what is left of a lost object is not all of it.
var ErrTooFew = errors.New("the files that are left lack some samples of a lost object")

// recoverFile replaces a remote file that has digests by a local one. The caller holds offloading.
func (k *Keeper) recoverFile(ctx context.Context, lost *shardfile.File, donors []*segment.Segment) error {
	cp, err := k.shard.Pin(false)
	if err != nil {
		return err
	}
	release, fits := k.tier.disk.Reserve([]*shardfile.File{lost})
	if !fits {
		return errNoRoom
	}
	defer release()
	x := &exchange{k: k, cp: cp, old: []*shardfile.File{lost}}
	defer x.discard()
	var lacking []segment.Key
	err = x.spool(&shardfile.File{Level: lost.Level, After: lost.After, Index: lost.Index}, func(out io.Writer) (err error) {
		lacking, err = lost.Recover(ctx, out, cp.recoveryOf(lost, donors))
		return err
	})
	if err != nil {
		return fmt.Errorf("cannot recover object %s: %s", lost.SamplesObject().Name(), err.Error()) // Damage to a donor is not the shard's.
	}
	if len(lacking) > 0 {
		return k.errLacking(lost, lacking)
	}
	return x.commit()
}

func (cp *Checkpoint) recoveryOf(lost *shardfile.File, donors []*segment.Segment) segment.Recovery {
	r := segment.Recovery{Donors: donors, Floor: cp.Floor}
	for _, f := range cp.Files {
		if f != lost && f.RecentDamage() == nil {
			r.Others = append(r.Others, f.Segment)
		}
	}
	for _, d := range slices.Backward(cp.Deletions) {
		isNew := d.Overlaps(lost.MinT, lost.MaxT) && !slices.Contains(r.Deleted, d.Range)
		coversAll := d.MinT <= lost.MinT && lost.MaxT <= d.MaxT // The stub has no series that it took.
		if isNew && !coversAll && len(r.Deleted) < segment.MostDoubts {
			r.Deleted = append(r.Deleted, d.Range)
		}
	}
	return r
}

// errLacking names one of the series that keep a file from being recovered.
func (k *Keeper) errLacking(lost *shardfile.File, lacking []segment.Key) error {
	example, err := k.shard.Example(lacking, lost.Range)
	const text = "%w, %s, in %d series such as %s; the rest is recovered once those series are deleted"
	return errors.Join(fmt.Errorf(text, ErrTooFew, lost.SamplesObject().Name(), len(lacking), example), err)
}

// Recover makes local files of those with lost objects, from an inventory that need not be of the shard's log.
func (k *Keeper) Recover(ctx context.Context, donor *Inventory) error {
	k.offloading.Lock()
	defer k.offloading.Unlock()
	files, _, err := k.shard.Files()
	for _, f := range files {
		if f.RecentDamage() != nil && f.HasDigests() {
			err = errors.Join(err, k.recoverFromSaved(ctx, f, donor))
		}
	}
	return k.wrap(err)
}

func (k *Keeper) recoverFromSaved(ctx context.Context, lost *shardfile.File, donor *Inventory) error {
	var donors []*segment.Segment
	for _, saved := range donor.files {
		if !saved.Samples.Overlaps(lost.MinT, lost.MaxT) {
			continue
		}
		if saved.object.Size+2*saved.samplesObject.Size > k.tier.disk.SpareBytes() {
			return errNoRoom
		}
		whole, err := k.tier.downloadWhole(ctx, k.objects(), saved)
		if err != nil {
			return err
		}
		donors = append(donors, whole)
	}
	return k.recoverFile(ctx, lost, donors)
}
