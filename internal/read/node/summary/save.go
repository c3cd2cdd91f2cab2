package summary

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/wire"
)

// A node that stops cleanly saves its stored steps, so that the next start need not compute hours or days of them again. The
// file is a cache. It is not synced, it is removed as soon as it is opened, and only a build with the same meaning uses it.
// docs/internals/formats/saved-summaries.md describes it.

// saving describes one part's saved panes.
type saving struct {
	shard   cluster.ShardID
	id      plan.ID
	summary string // its leaf and window
	// The steps in the span reflect all that the log had up to since, and perhaps more up to last.
	span
	since, last cluster.Position
	floor       int64
	kind        partial.Kind

	offset, size int64 // of the panes and their checksum, in the file
}

func (s *summary) identity() string { return string(s.window.Append(s.leaf.Append(nil))) }

func (sv *saving) append(b []byte) []byte {
	b = wire.AppendString(binary.AppendUvarint(binary.AppendUvarint(b, uint64(sv.shard)), uint64(sv.id)), sv.summary)
	b = sv.last.Append(sv.since.Append(binary.AppendVarint(binary.AppendVarint(b, sv.from), sv.to)))
	return binary.AppendUvarint(binary.AppendVarint(b, sv.floor), uint64(sv.kind))
}

func readSaving(b []byte) (*saving, error) {
	r := wire.NewReader(b)
	return &saving{
		shard: cluster.ShardID(r.Uvarint()), id: plan.ID(r.Uvarint()), summary: r.String(), span: span{r.Varint(), r.Varint()},
		since: cluster.ReadPosition(r), last: cluster.ReadPosition(r), floor: r.Varint(), kind: partial.Kind(r.Uvarint()),
	}, r.Done()
}

// Save writes the stored steps to Config.File, for the next start.
func (k *Keeper) Save() (err error) {
	file, err := os.OpenFile(k.cfg.File, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	defer func() {
		if err = errors.Join(err, file.Close()); err != nil {
			err = errors.Join(err, os.Remove(k.cfg.File))
		}
	}()
	w := bufio.NewWriterSize(file, 1<<20)
	writeFrame(w, []byte(meaning()))
	var panes []byte
	for _, f := range k.state.Load().feeds {
		k.workOn(f, newScratch(f), func(sc *scratch) {
			for _, p := range f.snapshot(nil) {
				var sv *saving
				sv, panes = p.save(panes[:0], sc)
				if sv != nil && !f.spoiled.Load() {
					writeFrame(w, sv.append(nil))
					writeFrame(w, panes)
				}
			}
		})
	}
	return w.Flush()
}

// save appends the panes. It returns nil if no step is complete.
func (p *part) save(b []byte, sc *scratch) (*saving, []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	s := p.summary
	since := p.store().Position()
	if !p.usableLocked() || s.window.Step == 0 || !p.feed.follow() || p.blind.Load() {
		return nil, b
	}
	p.absorbLocked(sc)
	sv := &saving{
		shard: p.feed.shard.id, id: s.id, summary: s.identity(), span: span{p.from, p.completeLocked()},
		since: since, last: p.store().Position(), floor: p.floor, kind: s.kind.Load(),
	}
	for _, d := range p.dirty {
		sv.to = min(sv.to, d.from-1)
	}
	if sv.from > sv.to {
		return nil, b
	}
	b = binary.AppendUvarint(b, uint64(len(p.groups)))
	for i := range p.groups {
		b = wire.AppendLabels(b, p.groups[i].labels)
	}
	var buf []byte
	slabs := slices.Clone(overlapping(s, p.slabs, sv.from, sv.to))
	for _, pn := range overlapping(s, p.panes, sv.from, sv.to) {
		packed, _ := p.mergeLocked(pn.start, pn.table, nil, func() bool { return true }) // It fails only on a slab.
		slabs = append(slabs, packed.finish(nil))
	}
	for _, sl := range slabs {
		b = binary.AppendUvarint(wire.AppendStrings(binary.AppendVarint(b, sl.start), sl.texts), uint64(len(sl.records)))
		r, err := s.openSlab(sl, len(sl.records), &buf)
		for i := 0; i < len(sl.records) && err == nil; i++ {
			var packed []byte
			packed, err = r.read(i)
			b = wire.AppendBytes(binary.AppendUvarint(b, uint64(sl.records[i].group)), packed)
		}
		if err != nil { // The next start computes this part.
			return nil, b
		}
	}
	return sv, b
}

const lengthSize, checksumSize = 8, 4

// writeFrame leaves its errors for w.Flush.
func writeFrame(w *bufio.Writer, b []byte) {
	_, _ = w.Write(binary.LittleEndian.AppendUint64(nil, uint64(len(b)+checksumSize)))
	_, _ = w.Write(b)
	_, _ = w.Write(binary.LittleEndian.AppendUint32(nil, wire.Checksum(b)))
}

// savings is the file that the last stop left. The zero value has none. It is safe for concurrent use.
type savings struct {
	mu    sync.Mutex
	file  *os.File
	parts map[savingKey]*saving
	reach map[cluster.ShardID]uint64 // the last log index of any of a shard's
}

type savingKey struct {
	shard cluster.ShardID
	id    plan.ID
}

var errSavingDamaged = errors.New("the saved summaries are damaged")

// open lists what a file holds, as far as it can be read, and removes its name.
func (ss *savings) open(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	ss.file, ss.parts, ss.reach = file, map[savingKey]*saving{}, map[cluster.ShardID]uint64{}
	info, err := file.Stat()
	if err = errors.Join(err, os.Remove(path)); err != nil {
		return err
	}
	var at int64
	next := func() (offset, size int64, err error) {
		var length [lengthSize]byte
		_, err = file.ReadAt(length[:], at)
		offset, size = at+lengthSize, int64(binary.LittleEndian.Uint64(length[:]))
		at = offset + size
		if err == nil && (size < checksumSize || size > info.Size()-offset) {
			err = errSavingDamaged
		}
		return offset, size, err
	}
	read := func() ([]byte, error) {
		offset, size, err := next()
		if err != nil {
			return nil, err
		}
		return readFrame(file, offset, size)
	}
	if written, err := read(); err != nil || string(written) != meaning() {
		return err
	}
	for at < info.Size() {
		b, err := read()
		if err != nil {
			return err
		}
		sv, err := readSaving(b)
		if err == nil {
			sv.offset, sv.size, err = next()
		}
		if err != nil {
			return err
		}
		ss.parts[savingKey{sv.shard, sv.id}], ss.reach[sv.shard] = sv, max(ss.reach[sv.shard], sv.last.Index)
	}
	return nil
}

func readFrame(file io.ReaderAt, offset, size int64) ([]byte, error) {
	b := make([]byte, size)
	if _, err := file.ReadAt(b, offset); err != nil {
		return nil, fmt.Errorf("reading the saved summaries: %w", err)
	}
	b, sum := b[:size-checksumSize], binary.LittleEndian.Uint32(b[size-checksumSize:])
	if wire.Checksum(b) != sum {
		return nil, errSavingDamaged
	}
	return b, nil
}

// find returns nil if nothing is saved for a part.
func (ss *savings) find(p *part) *saving {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if sv := ss.parts[savingKey{p.feed.shard.id, p.summary.id}]; sv != nil && sv.summary == p.summary.identity() {
		return sv
	}
	return nil
}

// take returns a saving's panes, which can be had once.
func (ss *savings) take(sv *saving) ([]byte, error) {
	ss.mu.Lock()
	file := ss.file
	delete(ss.parts, savingKey{sv.shard, sv.id})
	ss.mu.Unlock()
	return readFrame(file, sv.offset, sv.size)
}

// close frees the file's space. A take that is under way fails.
func (ss *savings) close() {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.parts != nil {
		_ = ss.file.Close() // It was only read.
		ss.parts = nil
	}
}
