package summary

import (
	"encoding/binary"
	"maps"
	"slices"
	"sync"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/wire"
)

// The spill file outlasts the process by way of an index, which lists a saving for each part. The file's root names the index, the
// index names each saving's body, and a body names its slabs. Each does so with a hash of the bytes. So no answer depends on which
// writes reached the disk, or on what has used the space since. docs/internals/formats/saved-summaries.md has the layout.

// saving describes one part's saved steps. It never changes once it is in an index.
type saving struct {
	savingKey
	identity string
	// The steps in the span reflect all that the log had up to since, and perhaps more up to last.
	span
	since, last cluster.Position
	floor       int64
	kind        partial.Kind

	body  pointer  // to the groups, the slabs' records, and the slabs that were in memory
	slabs []extent // of the other slabs, in the body's order
}

type savingKey struct {
	shard cluster.ShardID
	id    plan.ID
}

func (p *part) savingKey() savingKey { return savingKey{p.feed.shard.id, p.summary.id} }

// identityOf names what a part's steps are of, and how they are cut into panes. Two clusters' logs may have the same positions.
func (k *Keeper) identityOf(p *part) string {
	pane := p.paneOf(0)
	b := wire.AppendString(nil, k.cfg.Control.Map().Cluster)
	b = p.summary.leaf.Append(b)
	b = p.summary.window.Append(b)
	b = binary.AppendVarint(b, pane.Start)
	b = binary.AppendVarint(b, pane.End())
	if p.summary.leaf.Op.Adds() { // Sums that were saved at feature level 1 lack this byte, and have another layout.
		b = wire.AppendBool(b, true)
	}
	return string(b)
}

// extents returns all the space that a saving needs.
func (sv *saving) extents() []extent { return append(slices.Clip(sv.slabs), sv.body.extent) }

func (sv *saving) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(sv.shard))
	b = binary.AppendUvarint(b, uint64(sv.id))
	b = wire.AppendString(b, sv.identity)
	b = binary.AppendVarint(b, sv.from)
	b = binary.AppendVarint(b, sv.to)
	b = sv.since.Append(b)
	b = sv.last.Append(b)
	b = binary.AppendVarint(b, sv.floor)
	b = binary.AppendUvarint(b, uint64(sv.kind))
	b = sv.body.append(b)
	b = binary.AppendUvarint(b, uint64(len(sv.slabs)))
	for _, e := range sv.slabs {
		b = e.append(b)
	}
	return b
}

func readSaving(r *wire.Reader) *saving {
	sv := &saving{
		savingKey: savingKey{cluster.ShardID(r.Uvarint()), plan.ID(r.Uvarint())},
		identity:  r.String(),
		span:      span{r.Varint(), r.Varint()},
		since:     cluster.ReadPosition(r),
		last:      cluster.ReadPosition(r),
		floor:     r.Varint(),
		kind:      partial.Kind(r.Uvarint()),
		body:      readPointer(r),
	}
	for range r.Count() {
		sv.slabs = append(sv.slabs, readExtent(r))
	}
	return sv
}

// appendSlab appends a slab to a body. Of a spilled one, that is only the hash.
func appendSlab(b []byte, sl *slab) []byte {
	b = binary.AppendVarint(b, sl.start)
	b = binary.AppendVarint(b, sl.last)
	b = wire.AppendStrings(b, sl.texts)
	b = binary.AppendUvarint(b, uint64(sl.stamp))
	b = binary.AppendUvarint(b, uint64(sl.size))
	b = binary.LittleEndian.AppendUint64(b, sl.hash)
	b = wire.AppendBytes(b, sl.data)
	b = binary.AppendUvarint(b, uint64(len(sl.records)))
	for _, r := range sl.records {
		b = binary.AppendUvarint(b, uint64(r.group))
		b = binary.AppendUvarint(b, uint64(r.size))
		b = binary.AppendUvarint(b, uint64(r.at))
	}
	return b
}

// readSlab returns a slab with no extent. Its data is part of the body, or empty if it was spilled.
func readSlab(r *wire.Reader) *slab {
	sl := &slab{
		start: r.Varint(),
		last:  r.Varint(),
		texts: r.Strings(),
		stamp: uint32(r.Uvarint()),
		size:  int64(r.Uvarint()),
		hash:  r.Uint64(),
		data:  r.Bytes(),
	}
	sl.records = make([]record, r.Count())
	for i := range sl.records {
		sl.records[i] = record{group: int32(r.Uvarint()), size: uint32(r.Uvarint()), at: int64(r.Uvarint())}
	}
	return sl
}

// savings is what the last process saved, and no part has taken yet. Each saving holds its extents. It is safe for concurrent use.
type savings struct {
	file  *spillFile
	reach map[cluster.ShardID]uint64 // the last log index of any of a shard's; it never changes

	mu    sync.Mutex
	parts map[savingKey]*saving
}

// open reads the file's index, and returns the extents which that holds. The rest of the file is free, and all of it after an error.
func (ss *savings) open(file *spillFile) (indexed []extent, err error) {
	ss.file = file
	root, err := file.readRoot()
	if root.size == 0 {
		return nil, err
	}
	index, err := file.readPointed(root, nil)
	if err != nil {
		return nil, err
	}
	parts, reach := map[savingKey]*saving{}, map[cluster.ShardID]uint64{}
	var held []extent
	r := wire.NewReader(index)
	for r.Len() > 0 && r.Err() == nil {
		sv := readSaving(r)
		parts[sv.savingKey] = sv
		reach[sv.shard] = max(reach[sv.shard], sv.last.Index)
		held = append(held, sv.extents()...)
	}
	if r.Err() != nil {
		return nil, r.Err()
	}
	indexed = append(slices.Clip(held), root.extent)
	file.claim(slices.Concat(held, indexed))
	ss.parts = parts
	ss.reach = reach
	return indexed, nil
}

// savingOf returns nil if nothing is saved for a part.
func (k *Keeper) savingOf(p *part) *saving {
	k.savings.mu.Lock()
	sv := k.savings.parts[p.savingKey()]
	k.savings.mu.Unlock()
	if sv == nil || sv.identity != k.identityOf(p) {
		return nil
	}
	return sv
}

// borrow holds a saving's extents for the caller too, unless they are gone.
func (ss *savings) borrow(sv *saving) bool {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.parts[sv.savingKey] != sv {
		return false
	}
	ss.file.hold(sv.extents()...)
	return true
}

// drop gives up a saving that has been used, or cannot be.
func (ss *savings) drop(sv *saving) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	if ss.parts[sv.savingKey] == sv {
		delete(ss.parts, sv.savingKey)
		ss.file.release(sv.extents()...)
	}
}

// share returns the savings, and holds their extents for the caller too.
func (ss *savings) share() map[savingKey]*saving {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for _, sv := range ss.parts {
		ss.file.hold(sv.extents()...)
	}
	return maps.Clone(ss.parts)
}

// close gives up the savings that are left.
func (ss *savings) close() {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	for _, sv := range ss.parts {
		ss.file.release(sv.extents()...)
	}
	ss.parts = nil
}
