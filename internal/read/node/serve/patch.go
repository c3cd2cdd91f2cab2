package serve

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// In a refresh, the gateway still has the leaf's recent steps for each bundle of shards (see partial.Window). So the node
// computes only a patch: the new steps, and all steps of the groups that have had late samples.
//
// The patch is chosen before the read, and another late write may land during the read. So the patch is computed again
// afterwards. If it has grown, the read is repeated.

// patchTries is how often a read is patched. If writes outrun the patch each time, it is done whole.
const patchTries = 2

// A piece is the shards of one bundle, in a read whose asker keeps those apart.
type piece struct {
	partial.Piece
	sources []*source
}

// patch returns what to write of a table for src.
func (src *source) patch() *partial.Patch {
	if src.piece == nil {
		return nil
	}
	return &src.piece.Patch
}

// inPieces gives each source its piece, and calls read until their patches have every write that the data reflects.
func inPieces(rd *shardapi.Read, sources []source, read func() error) (pieces []*piece, err error) {
	if rd.Kept == nil {
		return nil, read()
	}
	for i := range sources {
		src := &sources[i]
		k := slices.IndexFunc(pieces, func(p *piece) bool {
			return p.sources[0].attest.ID/partial.BundleShards == src.attest.ID/partial.BundleShards
		})
		if k < 0 {
			k, pieces = len(pieces), append(pieces, new(piece))
		}
		src.piece, pieces[k].sources = pieces[k], append(pieces[k].sources, src)
	}
	for _, p := range pieces {
		p.ID = p.answered()
		p.Patch = p.lacking(rd)
	}
	for try, again := 1, true; again; try++ {
		if err := read(); err != nil {
			return nil, err
		}
		again = false
		for _, p := range pieces {
			again = p.widen(rd, try >= patchTries) || again
		}
	}
	return slices.DeleteFunc(pieces, func(p *piece) bool { return p.ID == 0 }), nil
}

// answered returns the shards whose data counts.
func (p *piece) answered() (id partial.PieceID) {
	for _, src := range p.sources {
		if src.attest.Status == shardapi.OK {
			id |= partial.PieceOf(uint32(src.attest.ID))
		}
	}
	return id
}

// widen reports whether p must be read again, because a shard has dropped out or a write has come outside its patch.
func (p *piece) widen(rd *shardapi.Read, last bool) bool {
	asked, whole := p.ID, partial.Patch{From: rd.Grid.Start}
	p.ID = p.answered()
	switch {
	case p.Patch.From == whole.From:
		return false
	case p.ID != asked:
		p.Patch = whole
		return p.ID != 0
	case !slices.ContainsFunc(p.sources, func(src *source) bool { return src.Position() != src.attest.Position }):
		return false
	}
	lacking := p.lacking(rd)
	if p.Patch.Covers(lacking) {
		return false
	}
	p.Patch = lacking
	if last {
		p.Patch = whole
	}
	return true
}

// lacking returns the patch that the gateway needs: the steps that it has not kept, and what has been written since its last
// read.
func (p *piece) lacking(rd *shardapi.Read) partial.Patch {
	if !slices.Contains(rd.Kept.Pieces, p.ID) {
		return partial.Patch{From: rd.Grid.Start}
	}
	var series []labels.Labels
	from := min(rd.Kept.Until, rd.Grid.At(rd.Grid.N))
	for _, src := range p.sources {
		var others int64
		series, others = src.Late(series, rd.Leaf.Metric(), rd.Leaf.Matchers, src.since)
		from = min(from, others)
	}
	if from <= rd.Grid.Start {
		return partial.Patch{From: rd.Grid.Start}
	}
	groups := make([]uint64, len(series))
	for i, lset := range series {
		groups[i] = rd.Leaf.GroupLabels(lset).Hash()
	}
	return partial.Patch{From: rd.Grid.At(rd.Grid.Search(from)), Groups: partial.NewGroupSet(groups)}
}
