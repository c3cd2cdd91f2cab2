package replica

import (
	"slices"

	"harborline.example/tidemark/internal/cluster"
)

// History is the shape of a log without its contents: the epoch of each index from its base, the position before
// the first entry, to Last, both inclusive. The zero value is an empty log.
type History struct {
	base, last cluster.Position
	starts     []cluster.Position // the first entry of each epoch after base's
}

// HistoryAt returns a log whose next entry follows pos.
func HistoryAt(pos cluster.Position) History { return History{base: pos, last: pos} }

// Last is the position of the last entry, or the base.
func (h *History) Last() cluster.Position { return h.last }

// Append adds an entry and returns its position.
func (h *History) Append(epoch uint32) cluster.Position {
	pos := cluster.Position{Epoch: epoch, Index: h.last.Index + 1}
	if epoch != h.last.Epoch {
		h.starts = append(h.starts, pos)
	}
	h.last = pos
	return pos
}

// At returns the position of an index from the base to Last.
func (h *History) At(index uint64) cluster.Position {
	for _, start := range slices.Backward(h.starts) {
		if start.Index <= index {
			return cluster.Position{Epoch: start.Epoch, Index: index}
		}
	}
	return cluster.Position{Epoch: h.base.Epoch, Index: index}
}

// Contains reports whether pos is the base or one of the entries.
func (h *History) Contains(pos cluster.Position) bool {
	return h.base.Index <= pos.Index && pos.Index <= h.last.Index && h.At(pos.Index) == pos
}

// Cut removes the entries after an index from the base to Last.
func (h *History) Cut(index uint64) {
	h.last = h.At(index)
	h.starts = slices.DeleteFunc(h.starts, func(start cluster.Position) bool { return start.Index > index })
}

// Trim moves the base up to an index from the base to Last.
func (h *History) Trim(index uint64) {
	h.base = h.At(index)
	h.starts = slices.DeleteFunc(h.starts, func(start cluster.Position) bool { return start.Index <= index })
}

// maybeFloor returns the last position that is above pos in neither epoch nor index. A log that ends at pos cannot
// agree with this one beyond it.
//
// For example, if epoch 3 begins at index 6 and follows epoch 1, the floor of epoch 2, index 7 is epoch 1, index 5.
func (h *History) maybeFloor(pos cluster.Position) (cluster.Position, bool) {
	if pos.Index < h.base.Index || pos.Epoch < h.base.Epoch {
		return cluster.Position{}, false
	}
	index := min(pos.Index, h.last.Index)
	if i := slices.IndexFunc(h.starts, func(start cluster.Position) bool { return start.Epoch > pos.Epoch }); i >= 0 {
		index = min(index, h.starts[i].Index-1)
	}
	return h.At(index), true
}
