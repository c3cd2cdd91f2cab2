package column

import "sync"

// A slab holds columns. Those of a wide panel are tens of megabytes that live for milliseconds, and fresh memory would take
// longer to clear and to collect than they take to fill.
type slab [8192]float64

var slabPool = sync.Pool{New: func() any { return new(slab) }}

// slabs are those that one evaluation has borrowed.
type slabs struct {
	mu  sync.Mutex
	all []*slab
}

func (s *slabs) take() []float64 {
	one := slabPool.Get().(*slab)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = append(s.all, one)
	return one[:]
}

func (s *slabs) release() {
	for _, one := range s.all {
		slabPool.Put(one)
	}
}

// A capacity hands out columns to one goroutine. Their memory is not cleared.
type capacity struct {
	slabs       *slabs
	steps, left int
	free        []float64
}

// capacity returns an allocator for at most the given number of columns.
func (ev *evaluator) capacity(columns int) *capacity {
	return &capacity{slabs: &ev.slabs, steps: ev.grid.N, left: columns}
}

func (r *capacity) next() []float64 {
	switch need := r.steps * r.left; {
	case len(r.free) >= r.steps:
	case need < len(slab{})/4 || r.steps > len(slab{})/4:
		r.free = make([]float64, need)
	default:
		r.free = r.slabs.take()
	}
	v := r.free[:r.steps:r.steps]
	r.free = r.free[r.steps:]
	r.left = r.left - 1
	return v
}
