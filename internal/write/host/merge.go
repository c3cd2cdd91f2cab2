package host

import (
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

// An entry costs each replica as much as tens of samples. So the floats that the gateways of one tick have for a shard become
// one entry, and a node's entries do not grow with the number of gateways.
//
// A call is one gateway's frame, and a pending is that call's write to one shard. merge links the writes of a shard into a
// chain and encodes their floats as one entry. Once the store has applied the entry, shareResult tells each write which of
// its own samples were rejected.
//
// A write's fence is the shard's last deletion that its gateway knew of. The store ignores an entry with an older fence, so that
// a delayed write cannot bring deleted samples back. An entry has one fence, so only writes with the same fence share one.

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

// mayMerge reports whether a write of floats may share an entry. It may not if it could need a refusal of its own: the node
// lacks the shard, the log or the shard's disks are full (cramped), the write has a deadline (a ticket), or a deletion has
// come since its fence.
func (h *Host) mayMerge(e batch.Entry, logFull bool) bool {
	sh := h.Held(e.Shard)
	if sh == nil || logFull || e.Ticket != 0 || h.cramped(e.Shard) || h.awaitsBucket(e.Data) {
		return false
	}
	_, isCurrent := sh.Spares(nil, e.Fence)
	return isCurrent
}

// merge returns one chain, with its encoded entry, for each group of writes that mayMerge let through. Each entry carries its
// fence, and any evidence that spares the replicas a read of the bucket. The adoptions are entries that tell a shard of a
// metric's widening that it lacks, as after accept-loss. They must be logged before the chains.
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

// link groups the calls' writes into chains. A shard's chain ends where the fence changes.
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

// encode sets m.entry to a chain's floats, and lets go of those. A scrape has one sample of each series, which suits the Packer.
// If the first two samples are of one series, the chain is taken for history, which the Builder encodes in less room.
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

// shareResult divides the store's result for a whole entry, which the chain's first write holds, among the chain's writes.
// Each gets the rejects among its own samples, counted from its own first sample.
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
