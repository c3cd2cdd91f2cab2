package summary

import (
	"sync"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
)

// internFor is how long an interner remembers labels that no part offers again.
const internFor = 10 * 60_000

// interner lets parts share the memory of equal labels. Most groups are on many shards, and a series that is a group of its own
// is one in several summaries. It counts no references. Instead it forgets everything now and then, and parts offer their labels
// again. It is safe for concurrent use.
type interner struct {
	epoch   atomic.Int64 // changes when it forgets
	stripes [64]internStripe
}

type internStripe struct {
	mu    sync.Mutex
	known labelList
	index index
}

// hashedLabels spare the index a look at the labels themselves, which are mostly in no cache.
type hashedLabels struct {
	labels labels.Labels
	hash   uint64
}

func (h hashedLabels) Hash() uint64 { return h.hash }

type labelList []hashedLabels

func (l labelList) count() int             { return len(l) }
func (l labelList) key(i int) hashedLabels { return l[i] }
func (l labelList) is(i int, h hashedLabels) bool {
	return l[i].hash == h.hash && labels.Equal(l[i].labels, h.labels)
}

// intern returns labels that equal lset. If it knows none, those are lset itself, or a copy if lset is only borrowed.
func (in *interner) intern(lset labels.Labels, borrowed bool) labels.Labels {
	hash := lset.Hash()
	s := &in.stripes[hash>>58]
	s.mu.Lock()
	defer s.mu.Unlock()
	if i, ok := find(s.index, s.known, hashedLabels{lset, hash}); ok {
		return s.known[i].labels
	}
	if borrowed {
		lset = lset.Copy()
	}
	s.known = append(s.known, hashedLabels{lset, hash})
	s.index = extend(s.index, s.known)
	return lset
}

// age makes the interner forget, if that is due at the time given.
func (in *interner) age(now int64) {
	if epoch := now / internFor; in.epoch.Swap(epoch) != epoch {
		in.forget()
	}
}

func (in *interner) forget() {
	for i := range in.stripes {
		s := &in.stripes[i]
		s.mu.Lock()
		s.known = nil
		s.index = nil
		s.mu.Unlock()
	}
}
