package remote

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
)

// covers reports whether a horizon lets all of a stretch be remote.
func covers(h batch.Horizon, s shardfile.Stretch) bool {
	return s.Index <= h.Index && s.Newest() < h.Time
}

// errOvertaken means that the shard's files changed while others were made of them. The next Follow begins again.
var errOvertaken = errors.New("the files have changed meanwhile")

// WantsInventory reports whether Follow may have anything to do. With soon, local files are waiting to leave the disk, or deleted
// samples the bucket, or an object is lost.
func (k *Keeper) WantsInventory() (wants, soon bool) {
	files, p, _ := k.shard.Files()
	soon = k.hasKept.Load()
	for _, f := range files {
		wants = wants || f.Remote()
		// The horizon covers the primary's files, and so perhaps only a part of this one.
		beginsWithin := f.After < p.Horizon.Index && min(f.MinT, f.Newest()) < p.Horizon.Time
		isLost := f.LostAt.Load() > 0 || f.RecentDamage() != nil
		soon = soon || f.Masked() || isLost || (!f.Remote() && beginsWithin)
	}
	return wants || soon, soon
}

// Follow makes the shard's remote files those of its latest saved inventory, as far as its published checkpoint allows. It changes
// no answer, and holds no lock that reads or writes need while it uses the bucket.
//
// A sample leaves a file only once this replica has read it back from an object that the inventory names. A remote file that the
// inventory does not name becomes local again, since its object will be deleted. A backup puts that off while it has yet to
// adopt some file. A primary cannot, since its next snapshot may name no such object.
func (k *Keeper) Follow(ctx context.Context, inv *Inventory, isPrimary bool) error {
	if wants, _ := k.WantsInventory(); inv == nil || (!wants && len(inv.Remote()) == 0) {
		return nil
	}
	k.offloading.Lock()
	defer k.offloading.Unlock()
	complete, err := k.adoptAll(ctx, inv)
	if objects.IsLasting(err) || !isPrimary { // The next snapshot must not name that object again, and a backup saves none.
		k.offers.Store(nil)
	}
	if complete || isPrimary {
		err = errors.Join(err, k.recallUnnamed(ctx, inv))
	}
	err = errors.Join(err, k.releaseKept(ctx))
	if errors.Is(err, block.ErrCorrupt) {
		k.shard.ReportDamage(err)
	}
	files, _, _ := k.shard.Files()
	k.offers.Store(new(k.currentOffers(files)))
	return k.wrap(err)
}

// adoptAll reports whether the shard now has all of the inventory's remote files.
func (k *Keeper) adoptAll(ctx context.Context, inv *Inventory) (complete bool, err error) {
	complete = true
	for _, saved := range inv.files {
		if !saved.Remote {
			continue
		}
		cp, closed := k.shard.Pin(false)
		if closed != nil {
			return false, closed
		}
		if cp.has(saved) {
			continue
		}
		failed := errOvertaken
		if cp.mayAdopt(inv, saved) {
			failed = k.adoptRemote(ctx, cp, inv, saved)
		}
		complete = complete && failed == nil
		if failed != nil && !errors.Is(failed, errOvertaken) {
			err = errors.Join(err, failed)
			if !objects.IsLasting(failed) && !errors.Is(failed, errNoRoom) { // A later file may make room.
				return false, err
			}
		}
	}
	return complete, err
}

// has reports whether the checkpoint has a remote file, or no use for it.
func (cp *Checkpoint) has(saved savedFile) bool {
	return saved.Newest() < cp.Floor || slices.ContainsFunc(cp.Files, func(f *shardfile.File) bool { return f.SamplesObject() == saved.samplesObject })
}

// mayAdopt reports whether all that a remote file holds belongs to the checkpoint, and may be remote there.
func (cp *Checkpoint) mayAdopt(inv *Inventory, saved savedFile) bool {
	return cp.sharesRemovals(inv, saved) && covers(cp.Horizon, saved.Stretch)
}

// sharesRemovals reports whether an inventory is of the checkpoint's log, and both have lost the same samples of a file's extent.
func (cp *Checkpoint) sharesRemovals(inv *Inventory, saved savedFile) bool {
	sameDeletions := inv.deleted <= cp.Position.Index && !cp.outdates(saved, inv.Position.Index) && !cp.Deleting
	sameMoves := inv.purged && inv.dropped == cp.Dropped
	return sameDeletions && sameMoves && cp.History.Holds(inv.Position)
}

// adoptRemote adds a remote file to the shard, and takes what it holds out of the others.
func (k *Keeper) adoptRemote(ctx context.Context, cp *Checkpoint, inv *Inventory, saved savedFile) error {
	x := &exchange{k: k, cp: cp, inv: inv}
	defer x.discard()
	stub := &shardfile.File{Level: saved.Level, After: saved.After, Index: saved.Index}
	if err := x.spool(stub, func(out io.Writer) error { return k.objects().Download(ctx, saved.object, out) }); err != nil {
		return err
	}
	named := []*shardfile.File{stub}
	for _, f := range cp.Files {
		if inv.names(f) {
			named = append(named, f)
		} else if saved.Meets(f.Holding().Stretch) {
			x.old = append(x.old, f)
		}
	}
	known, release, err := x.readBack(ctx, stub)
	if err != nil {
		return err
	}
	defer release()
	remoteThrough := uint64(0)
	if !slices.ContainsFunc(inv.files, func(o savedFile) bool { return o.Remote && o != saved && !cp.has(o) }) {
		remoteThrough = inv.remoteThrough()
	}
	for _, f := range x.old {
		rest, err := x.subtract(ctx, f, []*segment.Segment{known}, named)
		if err != nil {
			return err
		}
		// Without this it would seem to share entries with the remote files for ever, which makes reads and copies slower.
		if rest.Index > remoteThrough && rest.MinT >= inv.Floor {
			rest.After = max(rest.After, remoteThrough)
		}
	}
	return x.commit()
}

// readBack downloads the samples of a remote file. It reserves the room for them, and for those of the old files that are remote.
func (x *exchange) readBack(ctx context.Context, f *shardfile.File) (samples *segment.Segment, release func(), err error) {
	download := func(out io.Writer) error { return x.k.objects().Download(ctx, f.SamplesObject(), out) }
	oldRemote := shardfile.RemoteOf(x.old)
	for _, o := range x.k.currentOffers(x.cp.Files) {
		if o.stub.Checksum == f.Checksum && o.stub.SamplesObject() == f.SamplesObject() && len(oldRemote) == 0 {
			return o.samples, func() {}, download(io.Discard) // The hash shows that the bucket has the offer's bytes.
		}
	}
	w, err := x.k.tier.reserveWorkspace(append(oldRemote, f), len(oldRemote) == 0 && !f.Masked())
	if err != nil {
		return nil, nil, err
	}
	if f.Masked() {
		samples, err = x.k.wholeSegment(ctx, f)
	} else {
		samples, err = w.spool(f.WholeSize(), download)
	}
	if err != nil {
		w.release()
	}
	return samples, w.release, err
}

// recallUnnamed makes local files of the remote ones that an inventory does not name, unless they are about to expire.
func (k *Keeper) recallUnnamed(ctx context.Context, inv *Inventory) error {
	for {
		cp, err := k.shard.Pin(false)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(cp.Files, func(f *shardfile.File) bool {
			return f.Remote() && !inv.names(f) && f.Newest() >= max(inv.Floor, cp.Floor)
		})
		if i < 0 || cp.Deleting {
			return nil
		}
		x := &exchange{k: k, cp: cp, inv: inv, old: cp.Files[i : i+1]}
		if _, err = x.subtract(ctx, cp.Files[i], nil, nil); err == nil {
			err = x.commit()
		}
		x.discard()
		if errors.Is(err, errOvertaken) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// exchange replaces some of a checkpoint's files by others with the same content.
type exchange struct {
	k     *Keeper
	cp    *Checkpoint
	inv   *Inventory
	old   []*shardfile.File
	added []shardfile.Spooled
}

// spool gives f a segment, and adds it unless that is empty.
func (x *exchange) spool(f *shardfile.File, fill func(io.Writer) error) error {
	path, seg, err := x.k.tier.disk.Spool(fill)
	if err != nil {
		return err
	}
	f.Segment = seg
	if f.Empty() && !f.Remote() {
		return os.Remove(path)
	}
	x.added = append(x.added, shardfile.Spooled{Path: path, File: f})
	return nil
}

// subtract adds and returns what a file has beyond some samples, and beyond the catalogs of some remote files.
func (x *exchange) subtract(ctx context.Context, f *shardfile.File, known []*segment.Segment, remote []*shardfile.File) (*shardfile.File, error) {
	whole, err := x.k.wholeSegment(ctx, f)
	if objects.IsLasting(err) {
		return nil, x.lost(f, err)
	}
	if err != nil {
		return nil, err
	}
	retained := segment.Range{MinT: x.cp.Floor, MaxT: math.MaxInt64}
	listings, release := unlisted(f, remote, retained)
	defer release()
	rest := &shardfile.File{Level: f.Level, After: f.After, Index: f.Index}
	return rest, f.Wrap(x.spool(rest, func(out io.Writer) error { return whole.ExtractWith(ctx, out, retained, known, listings) }))
}

// lost returns the error for a remote file whose object is missing or damaged, and which the inventory does not name. If the
// inventory was saved after that was first found, a peer has the samples, and this copy is damaged. Otherwise the bucket may be
// what has gone back. All replicas then lack the object, and must go on serving the rest.
func (x *exchange) lost(f *shardfile.File, err error) error {
	x.k.noteDamagedObject(err)
	f.LostAt.CompareAndSwap(0, x.k.shard.Position().Index)
	if x.inv.Position.Index > f.LostAt.Load() && x.cp.History.Holds(x.inv.Position) {
		return f.Wrap(fmt.Errorf("%w: %s", block.ErrCorrupt, err.Error()))
	}
	return err
}

// unlisted chooses those of a file's retired series whose lives some others do not list in full. Each takes in what the others
// list of it, so it may come after them.
func unlisted(f *shardfile.File, others []*shardfile.File, retained segment.Range) (_ segment.Revision, release func()) {
	others = slices.DeleteFunc(slices.Clone(others), func(other *shardfile.File) bool { return !other.Holding().SharesEntries(f.Holding().Stretch) })
	lookups := make([]segment.Lookup, len(others))
	for i, other := range others {
		lookups[i] = other.Lookup()
	}
	revise := func(own *segment.Entry) error {
		isListed := false
		compare := func(p *segment.Page, row byte) {
			_, theirs := p.Life(row)
			if !theirs.Overlaps(retained.MinT, retained.MaxT) {
				return
			}
			holdsLife := theirs.MinT <= max(own.MinT, retained.MinT) && theirs.MaxT >= own.MaxT
			isListed = holdsLife && pairs.RetiredAt(p.Note(row)) >= pairs.RetiredAt(own.Note)
			own.Absorb(theirs, strings.Clone(p.Note(row)))
		}
		for i := 0; i < len(others) && !isListed; i++ {
			if err := lookups[i].Find(own.Key, compare); err != nil {
				return others[i].Wrap(err)
			}
		}
		if isListed {
			own.Range = segment.NoTimes()
		}
		return nil
	}
	return segment.Revision{Within: retained, Revise: revise}, func() {
		for i := range lookups {
			lookups[i].Release()
		}
	}
}

func (x *exchange) commit() error {
	replaced, err := x.k.shard.Replace(x.old, x.added, max(x.cp.Deletions.Last(), x.cp.Dropped))
	if err == nil && !replaced {
		return errOvertaken
	}
	return err
}

// discard removes the files that commit has not taken.
func (x *exchange) discard() {
	for _, f := range x.added {
		_ = os.RemoveAll(f.Path) // or the next start will
	}
}
