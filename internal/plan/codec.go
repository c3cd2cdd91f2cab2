package plan

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/wire"
)

// The fields of a delta.
const (
	deltaVersion wire.Field = 1
	deltaParent  wire.Field = 2
	deltaTime    wire.Field = 3
	deltaReason  wire.Field = 4
	deltaPolicy  wire.Field = 5
	deltaChange  wire.Field = 6 // repeated
)

// The fields of a whole plan.
const (
	planVersion wire.Field = 1
	planHash    wire.Field = 2
	planNextID  wire.Field = 3
	planPolicy  wire.Field = 4
	planHistory wire.Field = 5
	planSummary wire.Field = 6 // repeated
)

// The fields of a summary and of a change. They share their numbers, since a summary inherits the unknown fields of its Add.
const (
	summaryID       wire.Field = 1
	summaryLeaf     wire.Field = 2
	summaryWindow   wire.Field = 3
	summaryPinnedBy wire.Field = 4
	summarySince    wire.Field = 5
	summaryState    wire.Field = 6
	summaryChanged  wire.Field = 7
	summaryPinned   wire.Field = 8
	changeKind      wire.Field = 9
	changeReason    wire.Field = 10
)

// The fields of a policy, and of a forbid in it.
const (
	policyFrozen     wire.Field = 1
	policyBudgetFull wire.Field = 2
	policyForbid     wire.Field = 3 // repeated

	forbidLeaf wire.Field = 1
	forbidBy   wire.Field = 2
)

// Encode returns the bytes that travel to members, and whose hash is the new version's Hash. Only the delta's author calls it.
// Everyone else passes those bytes on, since another release may encode the same delta differently.
func (d Delta) Encode() []byte {
	b := deltaVersion.AppendUint(nil, d.Version)
	b = deltaParent.AppendBytes(b, d.Parent[:])
	b = deltaTime.AppendInt(b, d.Time)
	b = deltaReason.AppendText(b, d.Reason)
	b = deltaPolicy.Append(b, d.Policy.append)
	for i := range d.Changes {
		b = deltaChange.Append(b, d.Changes[i].append)
	}
	return b
}

// DecodeDelta reads what Delta.Encode wrote, in any release.
func DecodeDelta(b []byte) (Delta, error) {
	d, err := SkimDelta(b)
	for i := 0; i < len(d.Changes) && err == nil; i++ {
		if c := &d.Changes[i]; c.key != "" {
			c.Leaf, err = leaf.Decode([]byte(c.key))
			c.key = ""
			c.metric = ""
		}
	}
	return d, err
}

// SkimDelta is DecodeDelta for a delta that is only to be applied. It leaves the leaves undecoded, since a node of a large
// cluster needs few of them.
func SkimDelta(b []byte) (Delta, error) {
	var d Delta
	r := wire.NewReader(b)
	if wire.Untagged(b) {
		d = newUntaggedReader(r).delta()
	} else {
		d = readDelta(r)
	}
	d.decodedFrom = sha256.Sum256(b)
	return d, r.Done()
}

// hash returns that of the bytes which the delta's author wrote.
func (d Delta) hash() Hash {
	if d.decodedFrom != (Hash{}) {
		return d.decodedFrom
	}
	return sha256.Sum256(d.Encode())
}

func readDelta(r *wire.Reader) (d Delta) {
	d.Changes = slices.Grow(d.Changes, r.CountOf(deltaChange))
	for f := range r.Fields() {
		switch f {
		case deltaVersion:
			d.Version = r.Uvarint()
		case deltaParent:
			d.Parent = readHash(r)
		case deltaTime:
			d.Time = r.Varint()
		case deltaReason:
			d.Reason = r.Text()
		case deltaPolicy:
			d.Policy = readPolicy(r)
		case deltaChange:
			d.Changes = append(d.Changes, readChange(r))
		default:
			r.Skip(f)
		}
	}
	return d
}

func (c *Change) append(b []byte) []byte {
	b = summaryID.AppendUint(b, uint64(c.ID))
	if c.Kind == Add {
		b = summaryLeaf.AppendText(b, c.Leaf.Key())
		b = summaryWindow.Append(b, c.Window.Append)
	}
	b = summaryPinnedBy.AppendText(b, string(c.PinnedBy))
	b = changeKind.AppendUint(b, uint64(c.Kind))
	b = changeReason.AppendText(b, c.Reason)
	return append(b, c.unknown...)
}

func readChange(r *wire.Reader) (c Change) {
	for f := range r.Fields() {
		switch f {
		case summaryID:
			c.ID = ID(r.Uvarint())
		case summaryLeaf:
			c.key, c.metric = skimLeaf(r)
		case summaryWindow:
			c.Window = ReadWindow(r)
		case summaryPinnedBy:
			c.PinnedBy = checkOwners(r, r.Text())
		case changeKind:
			c.Kind = readKind(r)
		case changeReason:
			c.Reason = r.Text()
		default:
			c.unknown += r.Keep(f)
		}
	}
	if c.Kind == Add && !c.hasLeaf() {
		r.Failf("summary %d is added with no leaf", c.ID)
	}
	return c
}

// Encode returns the whole version.
func (p *Plan) Encode() []byte {
	b := make([]byte, 0, p.unpackedSize())
	for piece := range p.Pieces() {
		b = append(b, piece...)
	}
	return b
}

// Pieces yields what Encode returns, a page at a time. Each piece overwrites the last.
func (p *Plan) Pieces() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		b := planVersion.AppendUint(nil, p.Version)
		b = planHash.AppendBytes(b, p.hash[:])
		b = planNextID.AppendUint(b, uint64(p.NextID))
		b = planPolicy.Append(b, p.Policy.append)
		b = planHistory.AppendBytes(b, wire.EncodeJSON(p.History))
		for _, pg := range p.pages {
			for _, rec := range pg.records() {
				b = planSummary.Append(b, rec.appendFields)
			}
			if !yield(b) {
				return
			}
			b = b[:0]
		}
		yield(append(b, p.unknown...))
	}
}

// Decode reads what Plan.Encode wrote, in any release.
func Decode(b []byte) (*Plan, error) {
	var p *Plan
	r := wire.NewReader(b)
	if wire.Untagged(b) {
		p = newUntaggedReader(r).plan()
	} else {
		p = readPlan(r)
	}
	if err := r.Done(); err != nil {
		return nil, err
	}
	return p, nil
}

func readPlan(r *wire.Reader) *Plan {
	p := new(Plan)
	var pages pageBuilder
	for f := range r.Fields() {
		switch f {
		case planVersion:
			p.Version = r.Uvarint()
		case planHash:
			p.hash = readHash(r)
		case planNextID:
			p.NextID = ID(r.Uvarint())
		case planPolicy:
			p.Policy = readPolicy(r)
		case planHistory:
			r.Fail(wire.DecodeJSON(r.Rest(), &p.History))
		case planSummary:
			r.Fail(pages.add(readSummary(r)))
		default:
			p.unknown += r.Keep(f)
		}
	}
	r.Fail(pages.finish(p))
	return p
}

func (rec *record) appendFields(b []byte) []byte {
	b = summaryID.AppendUint(b, uint64(rec.ID))
	b = summaryLeaf.AppendText(b, rec.key)
	b = summaryWindow.Append(b, rec.Window.Append)
	b = summaryPinnedBy.AppendText(b, string(rec.PinnedBy))
	b = summarySince.AppendUint(b, rec.Since)
	b = summaryState.AppendUint(b, uint64(rec.State))
	b = summaryChanged.AppendUint(b, rec.Changed)
	b = summaryPinned.AppendBool(b, rec.Pinned)
	return append(b, rec.unknown...)
}

func readSummary(r *wire.Reader) (rec record) {
	for f := range r.Fields() {
		switch f {
		case summaryID:
			rec.ID = ID(r.Uvarint())
		case summaryLeaf:
			rec.key, rec.metric = skimLeaf(r)
		case summaryWindow:
			rec.Window = ReadWindow(r)
		case summaryPinnedBy:
			rec.PinnedBy = checkOwners(r, r.Text())
		case summarySince:
			rec.Since = r.Uvarint()
		case summaryState:
			rec.State = wire.Enum(r, Draining)
		case summaryChanged:
			rec.Changed = r.Uvarint()
		case summaryPinned:
			rec.Pinned = r.Bool()
		default:
			rec.unknown += r.Keep(f)
		}
	}
	return rec
}

// pageBuilder checks the summaries of a plan that is being decoded, and packs them a page at a time.
type pageBuilder struct {
	pages   []*page
	pending []record
	last    ID
}

func (b *pageBuilder) add(rec record) error {
	if rec.ID <= b.last || rec.State > Draining || rec.key == "" {
		return fmt.Errorf("%w: summary %d in state %d", wire.ErrMalformed, rec.ID, rec.State)
	}
	b.last = rec.ID
	b.pending = append(b.pending, rec)
	if len(b.pending) == pageSize {
		b.pages = pack(b.pages, b.pending, false)
		b.pending = b.pending[:0]
	}
	return nil
}

// finish gives p the pages.
func (b *pageBuilder) finish(p *Plan) error {
	if b.last >= p.NextID {
		return fmt.Errorf("%w: summary %d, though the next is %d", wire.ErrMalformed, b.last, p.NextID)
	}
	p.pages = pack(b.pages, b.pending, false)
	return nil
}

func (p Policy) append(b []byte) []byte {
	b = policyFrozen.AppendBool(b, p.Frozen)
	b = policyBudgetFull.AppendBool(b, p.BudgetFull)
	for _, forbid := range p.Forbidden {
		b = policyForbid.Append(b, forbid.append)
	}
	return append(b, p.unknown...)
}

func readPolicy(r *wire.Reader) (p Policy) {
	for f := range r.Fields() {
		switch f {
		case policyFrozen:
			p.Frozen = r.Bool()
		case policyBudgetFull:
			p.BudgetFull = r.Bool()
		case policyForbid:
			p.Forbidden = append(p.Forbidden, readForbid(r))
		default:
			p.unknown += r.Keep(f)
		}
	}
	return p
}

func (f Forbid) append(b []byte) []byte {
	b = forbidLeaf.AppendText(b, f.Leaf.Key())
	b = forbidBy.AppendText(b, string(f.By))
	return append(b, f.unknown...)
}

func readForbid(r *wire.Reader) (forbid Forbid) {
	for f := range r.Fields() {
		switch f {
		case forbidLeaf:
			forbid.Leaf = readLeaf(r)
		case forbidBy:
			forbid.By = checkOwners(r, r.Text())
		default:
			forbid.unknown += r.Keep(f)
		}
	}
	if forbid.Leaf == nil {
		r.Failf("a forbid with no leaf")
	}
	return forbid
}

func readLeaf(r *wire.Reader) *leaf.Leaf {
	l, err := leaf.Decode(r.Rest())
	r.Fail(err)
	return l
}

func skimLeaf(r *wire.Reader) (key, metric string) {
	b := r.Rest()
	outline, err := leaf.OutlineOf(b)
	r.Fail(err)
	return string(b), outline.Metric()
}

func readKind(r *wire.Reader) Kind { return wire.Enum(r, Unpin) }

func readHash(r *wire.Reader) (h Hash) {
	copy(h[:], r.Take(len(h)))
	return h
}

func checkOwners(r *wire.Reader, set string) Owners {
	if len(set)%ownerSize != 0 {
		r.Failf("owners of %d bytes", len(set))
	}
	return Owners(set)
}
