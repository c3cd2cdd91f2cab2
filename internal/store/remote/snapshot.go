package remote

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"io"
	"slices"

	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/objects"
	"harborline.example/tidemark/internal/store/shardfile"
)

// ErrOutdated means that a later checkpoint is needed: this one is from before a deletion, or from before the last that was saved.
var ErrOutdated = errors.New("the checkpoint is outdated")

// mostInherited files may stand in for one of the shard's own. More would make a restore slow.
const mostInherited = 16

// Snapshot is a published checkpoint as objects. It stays readable whatever becomes of its shard's files, and is safe for
// concurrent use.
type Snapshot struct {
	Inventory
	readers     map[objects.Object]io.ReaderAt
	moves       widen.State
	tier        *Tier
	packedState []byte
}

// Moves returns that part of the checkpoint's state.
func (s *Snapshot) Moves() widen.State { return s.moves }

// Reader returns the bytes of an object. It returns false for one that only the bucket has.
func (s *Snapshot) Reader(o objects.Object) (io.ReaderAt, bool) {
	r, ok := s.readers[o]
	return r, ok
}

// Snapshot pins the last published checkpoint. previous is the shard's latest saved inventory, from any replica, or nil.
// The snapshot keeps its files wherever they still hold, so that little more than the entries since is new.
// ErrOutdated means that previous is later than the checkpoint.
func (k *Keeper) Snapshot(previous *Inventory) (*Snapshot, error) {
	cp, err := k.shard.Pin(true)
	if err != nil {
		return nil, k.wrap(err)
	}
	previous = cmp.Or(previous, new(Inventory))
	if previous.Position.Index > cp.Position.Index && cp.History.Holds(previous.Position) {
		return nil, k.wrap(ErrOutdated)
	}
	s := &Snapshot{Inventory: Inventory{Position: cp.Position, Floor: cp.Floor, state: objects.Of(cp.State), removals: removals{cp.Deletions.Last(), cp.Dropped, cp.Purged}}}
	s.readers = map[objects.Object]io.ReaderAt{s.state: bytes.NewReader(cp.State)}
	s.moves = cp.Moves
	s.tier = k.tier
	s.packedState = cp.State
	offers := k.currentOffers(cp.Files)
	for _, o := range offers {
		s.readers[o.stub.SamplesObject()] = o.samples
	}
	cp.Files = slices.DeleteFunc(withOffers(cp.Files, offers), func(f *shardfile.File) bool { return f.Newest() < cp.Floor })
	own, inherited := cp.choose(previous)
	s.files = inherited
	for _, f := range own {
		saved, err := previous.describe(f)
		if errors.Is(err, block.ErrCorrupt) {
			k.shard.Scrub()
		}
		if err != nil {
			return nil, k.wrap(f.Wrap(err))
		}
		s.files = append(s.files, saved)
		s.readers[saved.object] = f
	}
	slices.SortStableFunc(s.files, func(a, b savedFile) int { return a.Compare(b.Stretch) })
	return s, nil
}

// choose returns files that together hold the checkpoint: some of its own, and some of an earlier inventory's.
//
// The earlier files hold every entry up to their position. So an own file is needed only if it has later entries, or shares
// entries with an earlier file that is left out. An earlier file is left out if it no longer holds, or if all the own files that
// share its entries are in.
func (cp *Checkpoint) choose(previous *Inventory) (own []*shardfile.File, inherited []savedFile) {
	if !cp.continues(previous) {
		return cp.Files, nil
	}
	var usable, outdated []savedFile
	for _, saved := range previous.files {
		switch {
		case slices.ContainsFunc(cp.Files, saved.Same) || saved.Newest() < cp.Floor:
		case cp.outdates(saved, previous.Position.Index) || cp.meetsRemote(saved):
			outdated = append(outdated, saved)
		default:
			usable = append(usable, saved)
		}
	}
	var spared []*shardfile.File
	for _, f := range cp.Files {
		isNew := f.Index > previous.Position.Index
		standIns := countSharing(usable, f)
		hasStandIns := standIns > 0 && standIns <= mostInherited && countSharing(outdated, f) == 0
		if isNew || !hasStandIns || previous.find(f) != nil {
			own = append(own, f)
		} else {
			spared = append(spared, f)
		}
	}
	for _, saved := range usable {
		if slices.ContainsFunc(spared, func(f *shardfile.File) bool { return saved.SharesEntries(f.Holding().Stretch) }) {
			saved.inherited = true
			inherited = append(inherited, saved)
		}
	}
	return own, inherited
}

// continues reports whether the checkpoint has all that an inventory has, but for deletions and retention.
func (cp *Checkpoint) continues(previous *Inventory) bool {
	purgedSince := cp.Purged && (!previous.purged || previous.dropped != cp.Dropped)
	return cp.History.Holds(previous.Position) && previous.Floor <= cp.Floor && !purgedSince
}

// outdates reports whether a deletion after an index may have changed what a saved file has.
func (cp *Checkpoint) outdates(saved savedFile, since uint64) bool {
	return slices.ContainsFunc(cp.Deletions, func(d shardfile.Deletion) bool { return d.Index > since && d.Touches(saved.Extent) })
}

// meetsRemote reports whether a saved file is remote, or shares entries with one that is. A restore could not take out what they repeat.
func (cp *Checkpoint) meetsRemote(saved savedFile) bool {
	return saved.Remote || slices.ContainsFunc(cp.Files, func(f *shardfile.File) bool { return f.Remote() && saved.SharesEntries(f.Holding().Stretch) })
}

func countSharing(files []savedFile, f *shardfile.File) (n int) {
	for _, saved := range files {
		if saved.SharesEntries(f.Holding().Stretch) {
			n++
		}
	}
	return n
}

// find returns the inventory's copy of a file, or nil.
func (inv *Inventory) find(f *shardfile.File) *savedFile {
	if i := slices.IndexFunc(inv.files, func(saved savedFile) bool { return saved.Same(f) }); i >= 0 {
		return &inv.files[i]
	}
	return nil
}

// describe reads the whole file, unless it has been described before or the inventory has it.
func (inv *Inventory) describe(f *shardfile.File) (savedFile, error) {
	saved := savedFile{Holding: f.Holding(), samples: f.Samples, samplesObject: f.SamplesObject()}
	if earlier := inv.find(f); earlier != nil {
		saved.object = earlier.object
		return saved, nil
	}
	if f.Saved.Load() == nil {
		hash := sha256.New()
		if err := f.CopyChecked(hash); err != nil {
			return saved, err
		}
		f.Saved.Store(&objects.Object{Hash: [sha256.Size]byte(hash.Sum(nil)), Size: f.Size()})
	}
	saved.object = *f.Saved.Load()
	return saved, nil
}
