package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/wire"
)

// partSuffix ends the name of a download. The rest of it names the bytes, so one that was cut short can go on.
const partSuffix = ".part"

// Fetch takes from a peer's export what is missing here. Data that fails its checks gives ErrCorrupt.
func (im *Import) Fetch(ctx context.Context, listing []byte, peer Peer) error {
	if err := im.fetch(ctx, listing, peer); err != nil {
		if errors.Is(err, ErrCorrupt) {
			_, _ = peer([]byte{askCheck}) // If the peer does not hear, the next try fails likewise and tells it.
		}
		return fmt.Errorf("import shard %d: %w", im.id, err)
	}
	return nil
}

func (im *Import) fetch(ctx context.Context, listing []byte, peer Peer) error {
	r := wire.NewReader(listing)
	stateBlob := shardfile.ReadBlob(r)
	theirs := shardfile.ReadHoldings(r)
	if err := r.Done(); err != nil {
		return asDamage(err)
	}
	packed, st, err := im.fetchState(stateBlob, peer)
	if err != nil {
		return err
	}
	had := slices.Clone(im.files)
	im.aim(&st)
	if err := im.keepOutdated(had, theirs.Files); err != nil {
		return err
	}
	if err := im.yieldToRemote(theirs.Files); err != nil {
		return err
	}
	// Only what came from elsewhere can repeat the samples of the peer's files.
	foreign := slices.DeleteFunc(slices.Clone(im.files), func(f *shardfile.File) bool {
		return slices.ContainsFunc(theirs.Files, func(h shardfile.Holding) bool { return h.Same(f) })
	})
	slices.SortStableFunc(theirs.Files, func(a, b shardfile.Holding) int { return cmp.Compare(a.After, b.After) })
	for _, h := range theirs.Files {
		im.fillThrough(h.After)
		if want, ok := im.wanted(h); ok {
			// If the order of the peer's files is in doubt, h may list a life that one of ours has outdated. Selections must see that.
			if slices.ContainsFunc(theirs.Files, func(o shardfile.Holding) bool { return o != h && o.SharesEntries(h.Stretch) }) {
				want.After = h.After
			}
			if err := im.save(); err != nil {
				return err
			}
			if err := im.fetchFile(ctx, peer, h, want, foreign); err != nil {
				return err
			}
		}
	}
	im.gaps, im.state = nil, new(newPublished(&st, packed))
	return im.save()
}

func (im *Import) fetchState(b shardfile.Blob, peer Peer) ([]byte, state, error) {
	var packed bytes.Buffer
	if err := peer.download(b, 0, &packed); err != nil {
		return nil, state{}, err
	}
	if wire.Checksum(packed.Bytes()) != b.Checksum {
		return nil, state{}, fmt.Errorf("%w: the state fails its checksum", ErrCorrupt)
	}
	st, err := im.store.previewState(packed.Bytes())
	return packed.Bytes(), st, asDamage(err)
}

// aim makes the files and gaps account for the log through the position of a peer's state.
func (im *Import) aim(st *state) {
	goal, agreed := st.history.Last, im.through.Index
	if !st.history.Holds(im.through) {
		// Both the goal and what is sure have committed, so one follows from the other, unless the shard has lost its
		// history and begun another, under a later epoch. A position that the peer has forgotten may be from a lost history too.
		agreed = min(im.sure.Index, goal.Index)
		unconfirmed := im.sure.Index <= goal.Index && !st.history.Holds(im.sure)
		if unconfirmed || (goal.Index < im.sure.Index && goal.Epoch > im.sure.Epoch) {
			agreed = 0
		}
	}
	if goal.Index < im.deleted { // the files lack samples that the goal still has
		agreed = 0
	}
	whole := agreed
	im.files = slices.DeleteFunc(im.files, func(f *shardfile.File) bool {
		if f.Index > agreed {
			whole = min(whole, f.After)
		}
		return f.Index > agreed
	})
	for _, d := range st.deletions {
		if d.Index > agreed {
			im.miss(d)
		}
	}
	im.deleted, im.deletions = max(st.deletions.Last(), st.moves.DroppedAt), st.deletions
	for i := range im.gaps {
		im.gaps[i].Index = min(im.gaps[i].Index, agreed)
	}
	// A series that has retired since may have ended at any time: a pair's newest samples can be withdrawn.
	since := st.live.writes.All().Oldest(whole)
	im.gaps = append(im.gaps, shardfile.Stretch{After: whole, Index: goal.Index, Extent: segment.Extent{
		Samples: segment.Range{MinT: since, MaxT: math.MaxInt64}, Retired: segment.AllTimes(),
	}})
	im.through = goal
	im.sure = goal
}

// miss gives up the files that a deletion may have changed on the peer. It may have moved the end of any life back too.
func (im *Import) miss(d shardfile.Deletion) {
	im.giveUp(func(f *shardfile.File) bool { return d.Touches(f.Extent()) })
	for i := range im.gaps {
		im.gaps[i].Retired = segment.AllTimes()
	}
}

// yieldToRemote gives up the files that could be told apart from a peer's only by reading the bucket. They stay on the
// disk until that has been done.
func (im *Import) yieldToRemote(theirs []shardfile.Holding) (err error) {
	had := len(im.gaps)
	im.giveUp(func(f *shardfile.File) bool {
		mayRepeat := func(h shardfile.Holding) bool {
			return h.Remote && h.SharesEntries(f.Holding().Stretch) && !slices.ContainsFunc(im.files, h.Same)
		}
		isTheirs := slices.ContainsFunc(theirs, func(h shardfile.Holding) bool { return h.Same(f) })
		yields := !isTheirs && (f.Remote() || slices.ContainsFunc(theirs, mayRepeat))
		if yields {
			err = errors.Join(err, im.keep(f, im.through))
		}
		return yields
	})
	for i := had; i < len(im.gaps); i++ {
		im.gaps[i].Retired = segment.AllTimes() // A stub's listings can be wider than a local file's.
	}
	return err
}

// giveUp turns some files into gaps.
func (im *Import) giveUp(unusable func(*shardfile.File) bool) {
	var kept []*shardfile.File
	for _, f := range im.files {
		if unusable(f) {
			im.gaps = append(im.gaps, f.Holding().Stretch)
		} else {
			kept = append(kept, f)
		}
	}
	im.files = kept
}

// fillThrough notes that nothing is missing up to an index.
func (im *Import) fillThrough(index uint64) {
	for i := range im.gaps {
		im.gaps[i].After = max(im.gaps[i].After, index)
	}
	im.gaps = slices.DeleteFunc(im.gaps, func(g shardfile.Stretch) bool { return g.After >= g.Index })
}

// wanted returns a stretch that holds all that a peer's file has and is missing here, if anything is.
func (im *Import) wanted(h shardfile.Holding) (want shardfile.Stretch, ok bool) {
	if slices.ContainsFunc(im.files, h.Same) {
		return want, false
	}
	if h.Remote {
		return h.Stretch, true
	}
	want = shardfile.Stretch{After: math.MaxUint64, Index: 0, Extent: segment.Extent{Samples: segment.NoTimes(), Retired: segment.NoTimes()}}
	for _, g := range im.gaps {
		if g.Meets(h.Stretch) {
			want = want.Hull(g)
			ok = true
		}
	}
	want.After = max(want.After, h.After)
	want.Index = min(want.Index, h.Index)
	return want, ok
}

// worthCutting reports whether a part of a file leaves out a tenth of its times or more.
func worthCutting(file, part segment.Range) bool {
	length := func(from, to int64) float64 { return max(0, float64(to)-float64(from)+1) }
	return length(max(file.MinT, part.MinT), min(file.MaxT, part.MaxT)) < 0.9*length(file.MinT, file.MaxT)
}

func (im *Import) fetchFile(ctx context.Context, peer Peer, h shardfile.Holding, want shardfile.Stretch, foreign []*shardfile.File) (err error) {
	b := h.Blob
	if worthCutting(h.Samples, want.Samples) {
		if b, err = peer.cut(b, want.Extent); err != nil {
			return err
		}
	}
	path, seg, err := im.download(peer, b)
	if err != nil {
		return err
	}
	known := shardfile.MayRepeat(foreign, shardfile.Stretch{After: h.After, Index: h.Index, Extent: seg.Extent()})
	f := &shardfile.File{Segment: seg, Number: im.next, Level: h.Level, After: want.After, Index: want.Index}
	if len(known) == 0 {
		im.unsynced = append(im.unsynced, f)
	} else if path, f.Segment, err = im.store.spool(func(out io.Writer) error {
		return seg.Extract(ctx, out, segment.Extent{Samples: segment.AllTimes(), Retired: want.Retired}, known)
	}); err != nil {
		return err
	}
	if f.Empty() {
		return os.Remove(path)
	}
	if err := os.Rename(path, im.path(f)); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	im.files = append(im.files, f)
	im.next = im.next + 1
	return nil
}

// download fetches a segment, or the rest of it, and checks every byte.
func (im *Import) download(peer Peer, b shardfile.Blob) (string, *segment.Segment, error) {
	name := fmt.Sprintf("%08x-%d%s", b.Checksum, b.Size, partSuffix)
	if err := im.removeParts(name); err != nil {
		return "", nil, err
	}
	out, err := os.OpenFile(filepath.Join(im.dir, name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return "", nil, err
	}
	offset, err := out.Seek(0, io.SeekEnd)
	if err == nil {
		err = peer.download(b, offset, &wire.SyncingWriter{File: out})
	}
	var seg *segment.Segment
	if err = errors.Join(err, out.Close()); err == nil {
		seg, err = im.openBlob(out.Name(), b, true)
	}
	if errors.Is(err, ErrCorrupt) {
		err = errors.Join(err, os.Remove(out.Name()))
	}
	return out.Name(), seg, err
}

// removeParts deletes the downloads, except for the named one.
func (im *Import) removeParts(except string) error {
	entries, err := os.ReadDir(im.dir)
	for _, e := range entries {
		if strings.HasSuffix(e.Name(), partSuffix) && e.Name() != except {
			err = errors.Join(err, os.Remove(filepath.Join(im.dir, e.Name())))
		}
	}
	return err
}
