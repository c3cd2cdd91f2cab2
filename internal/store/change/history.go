package change

import (
	"encoding/binary"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/wire"
)

const maxEpochs = 64

// History knows which positions are in this copy's log. After a failover, one index can name different entries on different
// copies, and only their epochs tell them apart. So History lists the first position of each recent epoch. The zero value is the
// empty log.
type History struct {
	Last   cluster.Position
	starts []cluster.Position
}

// Add notes the next entry.
func (h *History) Add(pos cluster.Position) {
	if len(h.starts) == 0 {
		h.starts = []cluster.Position{{}}
	}
	if pos.Epoch != h.Last.Epoch {
		h.starts = append(h.starts[max(0, len(h.starts)-maxEpochs):], pos)
	}
	h.Last = pos
}

// Holds reports whether pos is known to be in the log.
func (h *History) Holds(pos cluster.Position) bool {
	if pos.Index >= h.Last.Index {
		return pos == h.Last
	}
	for _, start := range slices.Backward(h.starts) {
		if start.Index <= pos.Index {
			return start.Epoch == pos.Epoch
		}
	}
	return false
}

// Append encodes h.
func (h *History) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(h.Last.Append(dst), uint64(len(h.starts)))
	for _, start := range h.starts {
		dst = start.Append(dst)
	}
	return dst
}

// ReadHistory decodes what Append wrote.
func ReadHistory(r *wire.Reader) History {
	h := History{Last: cluster.ReadPosition(r)}
	for range r.Count() {
		h.starts = append(h.starts, cluster.ReadPosition(r))
	}
	return h
}

// Refutes reports whether the log is known to have another entry at the index of pos.
func (h *History) Refutes(pos cluster.Position) bool {
	return len(h.starts) > 0 && h.starts[0].Index <= pos.Index && pos.Index <= h.Last.Index && !h.Holds(pos)
}

// Disown counts all entries as the last one's epoch, so that the log refutes every position of another epoch.
func (h *History) Disown() {
	h.starts = []cluster.Position{{}, {Epoch: h.Last.Epoch, Index: 1}}
}
