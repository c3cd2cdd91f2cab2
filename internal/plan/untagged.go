package plan

import (
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/wire"
)

// untaggedReader reads the plans and deltas that releases up to 0.3.0 stored.
type untaggedReader struct {
	*wire.Reader
	hasOwners bool // of pins and forbids
}

func newUntaggedReader(r *wire.Reader) untaggedReader {
	const withoutOwners, withOwners = 1, 2
	version := r.Byte()
	if version != withoutOwners && version != withOwners {
		r.Failf("format version %d", version)
	}
	return untaggedReader{r, version == withOwners}
}

func (r untaggedReader) delta() Delta {
	d := Delta{Version: r.Uvarint(), Parent: readHash(r.Reader), Time: r.Varint(), Reason: r.String(), Policy: r.policy()}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		c := Change{Kind: readKind(r.Reader), ID: ID(r.Uvarint()), Reason: r.String()}
		switch c.Kind {
		case Add:
			c.Leaf = leaf.Read(r.Reader)
			c.Window = ReadWindow(r.Reader)
		case Pin, Unpin:
			c.PinnedBy = r.owners()
		}
		d.Changes = append(d.Changes, c)
	}
	return d
}

func (r untaggedReader) plan() *Plan {
	p := &Plan{Version: r.Uvarint(), hash: readHash(r.Reader), NextID: ID(r.Uvarint()), Policy: r.policy()}
	r.Fail(wire.DecodeJSON(r.Bytes(), &p.History))
	var pages pageBuilder
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		rec := readRecord(r.Reader)
		if rec.Pinned {
			rec.PinnedBy = r.owners()
		}
		var err error
		rec.Leaf, err = leaf.Decode([]byte(rec.key))
		if err == nil {
			err = pages.add(recordOf(rec.Summary))
		}
		r.Fail(err)
	}
	r.Fail(pages.finish(p))
	return p
}

func (r untaggedReader) policy() Policy {
	p := Policy{Frozen: r.Bool(), BudgetFull: r.Bool()}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		p.Forbidden = append(p.Forbidden, Forbid{Leaf: leaf.Read(r.Reader), By: r.owners()})
	}
	return p
}

func (r untaggedReader) owners() Owners {
	if !r.hasOwners {
		return ""
	}
	return checkOwners(r.Reader, r.String())
}
