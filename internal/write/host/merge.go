package host

import (
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

// An entry costs each replica as much as tens of samples. So the floats that the gateways of one tick have for a shard become
// one entry, and a node's entries do not grow with the number of gateways.

// A merger keeps its memory for the next tick.
type merger struct {
	builder batch.Builder
	packer  batch.Packer
	last    []*pending // by shard: the end of its latest chain, or nil
	chains  []chain
	entry   []byte
}

// A chain is the writes that share an entry. They are linked by pending.next.
type chain struct {
	shard cluster.ShardID
	first *pending
	data  []byte
}

// mayMerge reports whether an entry of floats needs no more vetting than it gets with the others of its chain.
func (h *Host) mayMerge(e batch.Entry, logFull bool) bool {
	sh := h.Held(e.Shard)
	if sh == nil || logFull || e.Ticket != 0 || h.cramped(e.Shard) {
		return false
	}
	_, isCurrent := sh.Spares(nil, e.Fence)
	return isCurrent
}

// merge returns the entries of the calls' writes that are still floats, and the adoptions to log before those.
// The chains last until the merger is used again.
func (h *Host) merge(m *merger, calls []*call) (_ []chain, adoptions batch.Frame) {
	m.link(calls)
	size := 0
	for _, c := range calls {
		size += c.size
	}
	stamped := make([]byte, 0, size)
	for i := range m.chains {
		c := &m.chains[i]
		m.last[c.shard] = nil
		m.encode(c.first)
		start := len(stamped)
		stamped = batch.Stamp{Fence: c.first.fence}.Append(stamped, m.entry)
		stamped = batch.AppendEvidence(stamped, h.evidence(c.shard, m.entry, c.first))
		c.data = slices.Clip(stamped[start:])
		adoptions = h.appendAdoptions(adoptions, c.shard)
	}
	for _, c := range calls {
		if c.resolver != nil {
			h.resolvers.Put(c.resolver)
			c.resolver = nil
		}
	}
	return m.chains, adoptions
}

func (m *merger) link(calls []*call) {
	m.chains = m.chains[:0]
	for _, c := range calls {
		for i, e := range c.frame {
			w := &c.writes[i]
			if w.merged == 0 {
				continue
			}
			m.last = append(m.last, make([]*pending, max(0, int(e.Shard)+1-len(m.last)))...)
			if last := m.last[e.Shard]; last != nil && last.fence == w.fence {
				last.next = w
			} else {
				m.chains = append(m.chains, chain{shard: e.Shard, first: w})
			}
			m.last[e.Shard] = w
		}
	}
}

// encode sets m.entry to a chain's floats, and lets go of those.
func (m *merger) encode(first *pending) {
	isHistory := len(first.floats) > 1 && first.floats[0].Ref == first.floats[1].Ref
	m.builder.Reset()
	m.packer.Reset()
	for w := first; w != nil; w = w.next {
		if isHistory {
			m.builder.Floats(w.floats)
		} else {
			m.packer.Floats(w.floats)
		}
		w.floats = nil
	}
	if isHistory {
		m.entry = m.builder.Append(m.entry[:0])
	} else {
		m.entry = m.packer.Append(m.entry[:0])
	}
}

// shareResult gives each write of a chain its part of what the first has got from the store.
func shareResult(first *pending) {
	all, from := first.result, 0
	for w := first; w != nil; w = w.next {
		w.pos, w.result = first.pos, all
		w.result.Rejects = nil
		for _, x := range all.Rejects {
			if x.Index >= from && x.Index < from+w.merged {
				x.Index -= from
				w.result.Rejects = append(w.result.Rejects, x)
			}
		}
		from += w.merged
	}
}
