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
	stateBlob := readBlob(r)
	theirs := readHoldings(r)
	if err := r.Done(); err != nil {
		return asDamage(err)
	}
	packed, st, err := im.fetchState(stateBlob, peer)
	if err != nil {
		return err
	}
	had := slices.Clone(im.files)
	im.aim(&st)
	if err := im.keepOutdated(had, theirs.files); err != nil {
		return err
	}
	if err := im.yieldToRemote(theirs.files); err != nil {
		return err
	}
	// Only what came from elsewhere can repeat the samples of the peer's files.
	foreign := slices.DeleteFunc(slices.Clone(im.files), func(f *file) bool {
		return slices.ContainsFunc(theirs.files, func(h holding) bool { return h.same(f) })
	})
	slices.SortStableFunc(theirs.files, func(a, b holding) int { return cmp.Compare(a.after, b.after) })
	for _, h := range theirs.files {
		im.fillThrough(h.after)
		if want, ok := im.wanted(h); ok {
			// If the order of the peer's files is in doubt, h may list a life that one of ours has outdated. Selections must see that.
			if slices.ContainsFunc(theirs.files, func(o holding) bool { return o != h && o.sharesEntries(h.stretch) }) {
				want.after = h.after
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

func (im *Import) fetchState(b blob, peer Peer) ([]byte, state, error) {
	var packed bytes.Buffer
	if err := peer.download(b, 0, &packed); err != nil {
		return nil, state{}, err
	}
	if wire.Checksum(packed.Bytes()) != b.checksum {
		return nil, state{}, fmt.Errorf("%w: the state fails its checksum", ErrCorrupt)
	}
	st, err := im.store.unpackState(packed.Bytes())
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
	im.files = slices.DeleteFunc(im.files, func(f *file) bool {
		if f.index > agreed {
			whole = min(whole, f.after)
		}
		return f.index > agreed
	})
	for _, d := range st.deletions {
		if d.index > agreed {
			im.miss(d)
		}
	}
	im.deleted, im.deletions = max(st.deletions.last(), st.moves.DroppedAt), st.deletions
	for i := range im.gaps {
		im.gaps[i].index = min(im.gaps[i].index, agreed)
	}
	// A series that has retired since may have ended at any time: a pair's newest samples can be withdrawn.
	since := st.live.writes.All().Oldest(whole)
	im.gaps = append(im.gaps, stretch{whole, goal.Index, segment.Extent{
		Samples: segment.Range{MinT: since, MaxT: math.MaxInt64}, Retired: allTimes(),
	}})
	im.through = goal
	im.sure = goal
}

// miss gives up the files that a deletion may have changed on the peer. It may have moved the end of any life back too.
func (im *Import) miss(d deletion) {
	im.giveUp(func(f *file) bool { return d.touches(f.Extent()) })
	for i := range im.gaps {
		im.gaps[i].Retired = allTimes()
	}
}

// yieldToRemote gives up the files that could be told apart from a peer's only by reading the bucket. They stay on the
// disk until that has been done.
func (im *Import) yieldToRemote(theirs []holding) (err error) {
	had := len(im.gaps)
	im.giveUp(func(f *file) bool {
		mayRepeat := func(h holding) bool {
			return h.remote && h.sharesEntries(f.holding().stretch) && !slices.ContainsFunc(im.files, h.same)
		}
		isTheirs := slices.ContainsFunc(theirs, func(h holding) bool { return h.same(f) })
		yields := !isTheirs && (f.Remote() || slices.ContainsFunc(theirs, mayRepeat))
		if yields {
			err = errors.Join(err, im.keep(f, im.through))
		}
		return yields
	})
	for i := had; i < len(im.gaps); i++ {
		im.gaps[i].Retired = allTimes() // A stub's listings can be wider than a local file's.
	}
	return err
}

// giveUp turns some files into gaps.
func (im *Import) giveUp(unusable func(*file) bool) {
	var kept []*file
	for _, f := range im.files {
		if unusable(f) {
			im.gaps = append(im.gaps, f.holding().stretch)
		} else {
			kept = append(kept, f)
		}
	}
	im.files = kept
}

// fillThrough notes that nothing is missing up to an index.
func (im *Import) fillThrough(index uint64) {
	for i := range im.gaps {
		im.gaps[i].after = max(im.gaps[i].after, index)
	}
	im.gaps = slices.DeleteFunc(im.gaps, func(g stretch) bool { return g.after >= g.index })
}

// wanted returns a stretch that holds all that a peer's file has and is missing here, if anything is.
func (im *Import) wanted(h holding) (want stretch, ok bool) {
	if slices.ContainsFunc(im.files, h.same) {
		return want, false
	}
	if h.remote {
		return h.stretch, true
	}
	want = stretch{math.MaxUint64, 0, segment.Extent{Samples: segment.NoTimes(), Retired: segment.NoTimes()}}
	for _, g := range im.gaps {
		if g.meets(h.stretch) {
			want = want.hull(g)
			ok = true
		}
	}
	want.after = max(want.after, h.after)
	want.index = min(want.index, h.index)
	return want, ok
}

// worthCutting reports whether a part of a file leaves out a tenth of its times or more.
func worthCutting(file, part segment.Range) bool {
	length := func(from, to int64) float64 { return max(0, float64(to)-float64(from)+1) }
	return length(max(file.MinT, part.MinT), min(file.MaxT, part.MaxT)) < 0.9*length(file.MinT, file.MaxT)
}

func (im *Import) fetchFile(ctx context.Context, peer Peer, h holding, want stretch, foreign []*file) (err error) {
	b := h.blob
	if worthCutting(h.Samples, want.Samples) {
		if b, err = peer.cut(b, want.Extent); err != nil {
			return err
		}
	}
	path, seg, err := im.download(peer, b)
	if err != nil {
		return err
	}
	known := mayRepeat(foreign, stretch{h.after, h.index, seg.Extent()})
	f := &file{Segment: seg, number: im.next, level: h.level, after: want.after, index: want.index}
	if len(known) == 0 {
		im.unsynced = append(im.unsynced, f)
	} else if path, f.Segment, err = im.store.spool(func(out io.Writer) error {
		return seg.Extract(ctx, out, segment.Extent{Samples: allTimes(), Retired: want.Retired}, known)
	}); err != nil {
		return err
	}
	if f.empty() {
		return os.Remove(path)
	}
	if err := os.Rename(path, im.path(f)); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	im.files = append(im.files, f)
	im.next = im.next + 1
	return nil
}

// mayRepeat returns those of some files that can have any of a stretch's samples.
func mayRepeat(files []*file, s stretch) (segments []*segment.Segment) {
	for _, f := range files {
		if f.holding().sharesEntries(s) && f.Overlaps(s.Samples.MinT, s.Samples.MaxT) {
			segments = append(segments, f.Segment)
		}
	}
	return segments
}

// download fetches a segment, or the rest of it, and checks every byte.
func (im *Import) download(peer Peer, b blob) (string, *segment.Segment, error) {
	name := fmt.Sprintf("%08x-%d%s", b.checksum, b.size, partSuffix)
	if err := im.removeParts(name); err != nil {
		return "", nil, err
	}
	out, err := os.OpenFile(filepath.Join(im.dir, name), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return "", nil, err
	}
	offset, err := out.Seek(0, io.SeekEnd)
	if err == nil {
		err = peer.download(b, offset, &syncingWriter{file: out})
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

// syncBytes is how much of a download may wait in the page cache. A gigabyte that was flushed at once would hold up the log's
// fsyncs for seconds, and only after the copy had run at the speed of memory.
const syncBytes = 2 * ChunkBytes

// syncingWriter syncs its file after every syncBytes.
type syncingWriter struct {
	file     *os.File
	unsynced int
}

func (w *syncingWriter) Write(chunk []byte) (int, error) {
	n, err := w.file.Write(chunk)
	w.unsynced += n
	if err != nil || w.unsynced < syncBytes {
		return n, err
	}
	w.unsynced = 0
	return n, w.file.Sync()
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
