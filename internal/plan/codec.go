package plan

import (
	"encoding/binary"
	"encoding/json"

	"harborline.example/tidemark/internal/read/shared/leaf"
	"harborline.example/tidemark/internal/wire"
)

const formatVersion = 1

// Encode returns the bytes that travel to members, and whose hash is the new version's Hash.
func (d Delta) Encode() []byte {
	b := append(binary.AppendUvarint([]byte{formatVersion}, d.Version), d.Parent[:]...)
	b = d.Policy.append(wire.AppendString(binary.AppendVarint(b, d.Time), d.Reason))
	b = binary.AppendUvarint(b, uint64(len(d.Changes)))
	for _, c := range d.Changes {
		b = wire.AppendString(binary.AppendUvarint(append(b, byte(c.Kind)), uint64(c.ID)), c.Reason)
		if c.Kind == Add {
			b = c.Window.Append(c.Leaf.Append(b))
		}
	}
	return b
}

// DecodeDelta reads what Delta.Encode wrote.
func DecodeDelta(b []byte) (Delta, error) {
	r := wire.NewReader(b)
	r.Version(formatVersion)
	d := Delta{Version: r.Uvarint(), Parent: readHash(r), Time: r.Varint(), Reason: r.String(), Policy: readPolicy(r)}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		c := Change{Kind: Kind(r.Byte()), ID: ID(r.Uvarint()), Reason: r.String()}
		if c.Kind == Add {
			c.Leaf, c.Window = leaf.Read(r), ReadWindow(r)
		} else if c.Kind > Unpin {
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
	b := append(binary.AppendUvarint([]byte{formatVersion}, p.Version), p.hash[:]...)
	b = wire.AppendBytes(p.Policy.append(binary.AppendUvarint(b, uint64(p.NextID))), history)
	b = binary.AppendUvarint(b, uint64(p.Len()))
	for _, pg := range p.pages {
		for _, rec := range pg.records() {
			b = rec.append(b)
		}
	}
	return b
}

// Decode reads what Plan.Encode wrote.
func Decode(b []byte) (*Plan, error) {
	r := wire.NewReader(b)
	r.Version(formatVersion)
	p := &Plan{Version: r.Uvarint(), hash: readHash(r), NextID: ID(r.Uvarint()), Policy: readPolicy(r)}
	if err := json.Unmarshal(r.Bytes(), &p.History); err != nil {
		r.Failf("plan history: %v", err)
	}
	var (
		last ID
		run  []record
	)
	for n := r.Count(); n > 0; n-- {
		s := readRecord(r)
		var err error
		if s.Leaf, err = leaf.Decode([]byte(s.key)); err != nil {
			r.Failf("summary %d: %v", s.ID, err)
		} else if s.ID <= last || s.ID >= p.NextID || s.State > Draining {
			r.Failf("summary %d in state %d", s.ID, s.State)
		}
		if r.Err() != nil {
			break
		}
		if run, last = append(run, recordOf(s.Summary)), s.ID; len(run) == pageSize || n == 1 {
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

func (p Policy) append(b []byte) []byte {
	b = binary.AppendUvarint(wire.AppendBool(wire.AppendBool(b, p.Frozen), p.BudgetFull), uint64(len(p.Forbidden)))
	for _, l := range p.Forbidden {
		b = l.Append(b)
	}
	return b
}

func readPolicy(r *wire.Reader) Policy {
	p := Policy{Frozen: r.Bool(), BudgetFull: r.Bool()}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		p.Forbidden = append(p.Forbidden, leaf.Read(r))
	}
	return p
}
