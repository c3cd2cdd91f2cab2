package plan

import (
	"encoding/binary"
	"encoding/json"
	"slices"

	"harborline.example/tidemark/internal/read/shared/leaf"
	"harborline.example/tidemark/internal/wire"
)

// A format of version 2 also has the owners of pins and forbids. What has no owners is written in version 1, so a delta that an earlier
// release stored keeps its bytes, and with them its hash.
type format byte

const (
	unowned format = 1
	owned   format = 2
)

func (p Policy) format(hasOwnedPins bool) format {
	if hasOwnedPins || slices.ContainsFunc(p.Forbidden, func(f Forbid) bool { return f.By != "" }) {
		return owned
	}
	return unowned
}

func readFormat(r *wire.Reader) format {
	f := format(r.Byte())
	if f != unowned && f != owned {
		r.Failf("format version %d, expected %d or %d", f, unowned, owned)
	}
	return f
}

func (f format) appendOwners(b []byte, set Owners) []byte {
	if f == unowned {
		return b
	}
	return wire.AppendString(b, string(set))
}

func (f format) readOwners(r *wire.Reader) Owners {
	if f == unowned {
		return ""
	}
	set := Owners(r.String())
	if len(set)%ownerSize != 0 {
		r.Failf("owners of %d bytes", len(set))
	}
	return set
}

// Encode returns the bytes that travel to members, and whose hash is the new version's Hash.
func (d Delta) Encode() []byte {
	f := d.Policy.format(slices.ContainsFunc(d.Changes, func(c Change) bool { return c.PinnedBy != "" }))
	b := append(binary.AppendUvarint([]byte{byte(f)}, d.Version), d.Parent[:]...)
	b = d.Policy.append(wire.AppendString(binary.AppendVarint(b, d.Time), d.Reason), f)
	b = binary.AppendUvarint(b, uint64(len(d.Changes)))
	for _, c := range d.Changes {
		b = wire.AppendString(binary.AppendUvarint(append(b, byte(c.Kind)), uint64(c.ID)), c.Reason)
		switch c.Kind {
		case Add:
			b = c.Window.Append(c.Leaf.Append(b))
		case Pin, Unpin:
			b = f.appendOwners(b, c.PinnedBy)
		}
	}
	return b
}

// DecodeDelta reads what Delta.Encode wrote.
func DecodeDelta(b []byte) (Delta, error) {
	r := wire.NewReader(b)
	f := readFormat(r)
	d := Delta{Version: r.Uvarint(), Parent: readHash(r), Time: r.Varint(), Reason: r.String(), Policy: readPolicy(r, f)}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		c := Change{Kind: Kind(r.Byte()), ID: ID(r.Uvarint()), Reason: r.String()}
		switch c.Kind {
		case Add:
			c.Leaf, c.Window = leaf.Read(r), ReadWindow(r)
		case Pin, Unpin:
			c.PinnedBy = f.readOwners(r)
		case Drain, Revive, Delete:
		default:
			r.Failf("change of kind %d", c.Kind)
		}
		d.Changes = append(d.Changes, c)
	}
	return d, r.Done()
}

// Encode returns the whole version.
func (p *Plan) Encode() []byte {
	history, err := json.Marshal(p.History)
	if err != nil {
		panic(err) // it is only numbers and strings
	}
	f := p.Policy.format(slices.ContainsFunc(p.pages, func(pg *page) bool {
		return slices.ContainsFunc(pg.marks, func(m mark) bool { return m.pinnedBy != "" })
	}))
	b := append(binary.AppendUvarint([]byte{byte(f)}, p.Version), p.hash[:]...)
	b = wire.AppendBytes(p.Policy.append(binary.AppendUvarint(b, uint64(p.NextID)), f), history)
	b = binary.AppendUvarint(b, uint64(p.Len()))
	for _, pg := range p.pages {
		for _, rec := range pg.records() {
			b = rec.append(b)
			if rec.Pinned {
				b = f.appendOwners(b, rec.PinnedBy)
			}
		}
	}
	return b
}

// Decode reads what Plan.Encode wrote.
func Decode(b []byte) (*Plan, error) {
	r := wire.NewReader(b)
	f := readFormat(r)
	p := &Plan{Version: r.Uvarint(), hash: readHash(r), NextID: ID(r.Uvarint()), Policy: readPolicy(r, f)}
	if err := json.Unmarshal(r.Bytes(), &p.History); err != nil {
		r.Failf("plan history: %v", err)
	}
	var (
		last ID
		run  []record
	)
	for n := r.Count(); n > 0; n-- {
		s := readRecord(r)
		if s.Pinned {
			s.PinnedBy = f.readOwners(r)
		}
		var err error
		if s.Leaf, err = leaf.Decode([]byte(s.key)); err != nil {
			r.Failf("summary %d: %v", s.ID, err)
		} else if s.ID <= last || s.ID >= p.NextID || s.State > Draining {
			r.Failf("summary %d in state %d", s.ID, s.State)
		}
		if r.Err() != nil {
			break
		}
		run, last = append(run, recordOf(s.Summary)), s.ID
		if len(run) == pageSize || n == 1 {
			p.pages, run = pack(p.pages, run, false), run[:0]
		}
	}
	if err := r.Done(); err != nil {
		return nil, err
	}
	return p, nil
}

func readHash(r *wire.Reader) (h Hash) {
	copy(h[:], r.Take(len(h)))
	return h
}

func (p Policy) append(b []byte, f format) []byte {
	b = binary.AppendUvarint(wire.AppendBool(wire.AppendBool(b, p.Frozen), p.BudgetFull), uint64(len(p.Forbidden)))
	for _, forbid := range p.Forbidden {
		b = f.appendOwners(forbid.Leaf.Append(b), forbid.By)
	}
	return b
}

func readPolicy(r *wire.Reader, f format) Policy {
	p := Policy{Frozen: r.Bool(), BudgetFull: r.Bool()}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		p.Forbidden = append(p.Forbidden, Forbid{leaf.Read(r), f.readOwners(r)})
	}
	return p
}
