package partial

import (
	"encoding/binary"
	"slices"

	"harborline.example/tidemark/internal/pool"
	"harborline.example/tidemark/internal/wire"
)

// This file is a node's side of a refresh (see Window). The gateway says what it has in a Kept, and the node answers with a
// Piece for each bundle of shards. Labels would be most of such a reply. So a group that had a value at the step before the
// patch, and which the gateway therefore knows, is sent by its hash alone.

// BundleShards is how many consecutive shards may share a Piece. Placement tries to keep so many on the same nodes.
const BundleShards = 4

// PieceID is a set of shards of one bundle: the bundle's number, and then a bit for each of its shards.
type PieceID uint32

// PieceOf returns the set of one shard. Those of a bundle are joined with |.
func PieceOf(shard uint32) PieceID {
	return PieceID(shard/BundleShards<<BundleShards | 1<<(shard%BundleShards))
}

// Kept is what a reader's Window has. A read with one is answered in Pieces.
type Kept struct {
	Until  int64 // the first time that it lacks
	Pieces []PieceID
}

// Append encodes k.
func (k *Kept) Append(b []byte) []byte {
	b = binary.AppendUvarint(binary.AppendVarint(b, k.Until), uint64(len(k.Pieces)))
	for _, id := range k.Pieces {
		b = binary.AppendUvarint(b, uint64(id))
	}
	return b
}

// ReadKept decodes what Append wrote.
func ReadKept(r *wire.Reader) *Kept {
	k := &Kept{Until: r.Varint(), Pieces: make([]PieceID, r.Count())}
	for i := range k.Pieces {
		k.Pieces[i] = PieceID(r.Uvarint())
	}
	return k
}

// A Piece is the part of a leaf's result that lies on some shards, less what the reader has kept of just those shards.
type Piece struct {
	ID PieceID
	// Patch is the part that it replaces. From is the grid's first time if that is all.
	Patch Patch
	Known []byte // the groups that the reader is sure to have, by their hashes, with their steps from Patch.From on
	Table []byte // the others
}

// Append encodes p.
func (p *Piece) Append(b []byte) []byte {
	b = p.Patch.Groups.append(binary.AppendVarint(binary.AppendUvarint(b, uint64(p.ID)), p.Patch.From))
	return wire.AppendBytes(wire.AppendBytes(b, p.Known), p.Table)
}

// ReadPiece decodes what Append wrote.
func ReadPiece(r *wire.Reader) Piece {
	return Piece{ID: PieceID(r.Uvarint()), Patch: Patch{r.Varint(), readGroupSet(r)}, Known: r.Bytes(), Table: r.Bytes()}
}

// Fill encodes tables that were written under p's Patch, as EncodeMerged does. The caller may give Known and Table to pool.Bytes.
func (p *Piece) Fill(tables []*Table) {
	if len(tables) == 0 {
		return
	}
	t := tables[0]
	if t.extra.patch == nil {
		p.Table = EncodeMerged(tables)
		return
	}
	if len(tables) > 1 && shareGroups(tables) {
		for _, o := range tables[1:] {
			t.Merge(o)
			o.release()
		}
		tables = tables[:1]
	}
	k := knownWriter{width: rowWidth(t.leaf.Op), first: t.extra.patch.witness + 1, end: t.grid.N}
	groups := 0
	for _, t := range tables {
		groups += t.Len()
	}
	const usualGroupBytes = 32
	k.b = pool.Bytes.Get(groups * usualGroupBytes)
	for _, t := range tables {
		k.take(t)
	}
	k.flush()
	p.Table = EncodeMerged(tables)
	p.Known = append(wire.AppendStrings(pool.Bytes.Get(len(k.b)+8), k.texts), k.b...)
	pool.Bytes.Put(k.b)
}

// blockGroups known groups are written together. They have a bit each in a word.
const blockGroups = 64

// A knownWriter writes the steps in [first, end) of known groups, step by step within each block. Values of one step are alike
// enough to pack, and a reader stores them that way.
type knownWriter struct {
	b                 []byte
	texts             []string
	width, first, end int

	n      int // in the open block
	hashes [blockGroups]uint64
	rows   [blockGroups][]float64 // from the step first on
}

// take writes the known groups of t, and leaves it only the others.
func (k *knownWriter) take(t *Table) {
	p, others := t.extra.patch, t.groups[:0]
	if len(t.groups) > 0 {
		t.From(len(t.groups) - 1) // It hashes them all.
	}
	for i, g := range t.groups {
		switch c := g.open; {
		case c == nil:
		case k.width == 0 || p.whole[i] || len(c.objects.v) > 0 || c.rowAt(p.witness, k.width) == nil:
			others = append(others, g)
		default:
			k.texts = c.notes.listTexts(k.texts)
			k.hashes[k.n], k.rows[k.n] = p.hashes[i], c.rows.v[(k.first-c.rows.lo)*k.width:]
			k.n += min(len(k.rows[k.n]), 1)
			if k.n == blockGroups {
				k.flush()
			}
		}
	}
	t.groups, t.held = others, t.held/max(len(t.groups), 1)*len(others)
	t.extra.patch = nil
	t.extra.next = 0
	t.reindex()
}

func (k *knownWriter) flush() {
	if k.n == 0 {
		return
	}
	k.b = append(slices.Grow(k.b, 8*k.n+1), byte(k.n))
	for _, hash := range k.hashes[:k.n] {
		k.b = binary.LittleEndian.AppendUint64(k.b, hash)
	}
	var column [blockGroups]float64
	for at := 0; at < (k.end-k.first)*k.width; at += k.width {
		var absent uint64
		for i, rows := range k.rows[:k.n] {
			if at >= len(rows) || IsAbsent(rows[at]) {
				absent |= 1 << i
			}
		}
		k.b = binary.AppendUvarint(k.b, absent)
		for col := range k.width {
			for i, rows := range k.rows[:k.n] {
				column[i] = Absent()
				if absent>>i&1 == 0 {
					column[i] = rows[at+col]
				}
			}
			k.b = appendColumn(k.b, column[:k.n], 1)
		}
	}
	k.n = 0
}
