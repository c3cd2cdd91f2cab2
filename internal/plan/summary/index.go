package summary

import (
	"math/bits"

	"github.com/prometheus/prometheus/model/labels"
)

// maxUnindexed is the length up to which a list is searched in turn.
const maxUnindexed = 8

// labelled is a list of label sets without repeats.
type labelled interface {
	count() int
	labels(i int) labels.Labels
}

// index finds a label set in a list. It is open addressing with positions plus one, at most
// half full, and nil for a short list. A map would cost a small part more than all else in it.
type index []int32

func find[L labelled](x index, list L, lset labels.Labels) (int, bool) {
	if x != nil {
		i := int(*slot(x, list, lset)) - 1
		return i, i >= 0
	}
	for i := range list.count() {
		if labels.Equal(list.labels(i), lset) {
			return i, true
		}
	}
	return 0, false
}

func slot[L labelled](x index, list L, lset labels.Labels) *int32 {
	for h := lset.Hash(); ; h++ {
		if s := &x[h&uint64(len(x)-1)]; *s == 0 || labels.Equal(list.labels(int(*s-1)), lset) {
			return s
		}
	}
}

// extend returns the index of list, given that of all but its last item, or nil.
func extend[L labelled](x index, list L) index {
	n := list.count()
	if n <= maxUnindexed {
		return nil
	}
	first := n - 1
	if len(x) < 2*n {
		x, first = make(index, 2<<bits.Len(uint(n))), 0
	}
	for i := first; i < n; i++ {
		*slot(x, list, list.labels(i)) = int32(i + 1)
	}
	return x
}
