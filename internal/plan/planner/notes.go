package planner

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/klauspost/compress/s2"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/wire"
)

// The plan is replicated, but how each summary is used is only in the leader's memory. Without that, a new leader would take
// every summary for new and busy, and frequent elections would keep unused ones for ever. So the leader saves compact notes, from
// which its successor's planner starts.

// Version 2 differs only in that it never has wasDraining.
const notesVersion, oldestNotes = 3, 2

// The flags of a summary.
const (
	hasSucceeded = 1 << iota
	wasDraining  // its age is that of the drain
)

// Notes returns what the next leader's planner needs to go on where this one stands: each summary's age, last use, worth and cost.
func (pl *Planner) Notes(p *plan.Plan) []byte {
	now := pl.clock(pl.cfg.Now())
	pl.mu.Lock()
	defer pl.mu.Unlock()
	b := binary.AppendVarint(nil, now.UnixMilli())
	var last plan.ID
	for _, s := range p.All() {
		u := pl.usageOf(s.ID, now)
		b, last = binary.AppendUvarint(b, uint64(s.ID-last)), s.ID
		since, flags := u.born, byte(0)
		if s.State == plan.Draining && !u.drained.IsZero() {
			since, flags = u.drained, wasDraining
		}
		if u.succeeded {
			flags |= hasSucceeded
		}
		// Ages stop where they no longer matter, and worth is in eighths of a doubling, so that most entries repeat.
		for _, d := range [...]time.Duration{min(now.Sub(since), 4*halfLife), now.Sub(u.used), u.gap} {
			b = binary.AppendUvarint(b, uint64(max(d, 0)/time.Second))
		}
		b = append(binary.AppendUvarint(b, uint64(8*math.Log2(1+u.saved.at(now)))), byte(min(u.removals, math.MaxUint8)), flags)
		b = append(b, byte(2*math.Log2(1+float64(max(u.cost().Bytes, 0))))) // in halves of a doubling
	}
	return append([]byte{notesVersion}, s2.Encode(nil, b)...)
}

// readNotes starts a planner from its predecessor's notes. The time since they were written counts as no summary's idle
// time, since its uses are not in them.
func (pl *Planner) readNotes(notes []byte) error {
	r := wire.NewReader(notes)
	if v := r.Byte(); v < oldestNotes || v > notesVersion {
		r.Failf("notes of version %d", v)
	}
	b, err := s2.Decode(nil, r.Take(r.Len()))
	if r.Err() != nil || err != nil {
		return wire.ErrMalformed
	}
	r = wire.NewReader(b)
	now := pl.clock(pl.cfg.Now())
	written := time.UnixMilli(min(r.Varint(), now.UnixMilli()))
	seconds := func() time.Duration { return time.Duration(r.Uvarint()) * time.Second }
	for id := plan.ID(0); r.Len() > 0 && r.Err() == nil; {
		id += plan.ID(r.Uvarint())
		age := seconds()
		idle := seconds()
		u := &usage{born: written.Add(-age), used: now.Add(-idle), gap: seconds(), reviewed: now}
		u.saved, u.removals = fading{math.Exp2(float64(r.Uvarint())/8) - 1, written}, int(r.Byte())
		flags := r.Byte()
		pl.usage[id], u.succeeded = u, flags&hasSucceeded != 0
		if flags&wasDraining != 0 {
			u.drained = u.born
			if idle >= age { // Its last use must stay before the drain.
				u.used = written.Add(-idle)
			}
		}
		u.known = int64(math.Exp2((float64(min(r.Byte(), 120))+0.5)/2)) - 1
	}
	if r.Err() != nil {
		clear(pl.usage)
	}
	return r.Err()
}
