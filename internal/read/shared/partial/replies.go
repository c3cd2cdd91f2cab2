package partial

import (
	"sync"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/wire"
)

// Replies gives the result of MergeEncoded and Finish without building the merged table. It sums short rows as they
// arrive, and keeps the rest encoded. Finish then decodes, merges and finishes one group at a time, in scratch memory
// and on several cores.
type Replies struct {
	head    Table // has the leaf, the grid and the kind, and no groups
	arrived arrivals
	bytes   int // of the tables

	// With keeps, it takes pieces in the place of tables.
	keeps  bool
	pieces []Piece
	old    *Window

	whole wholeness

	sieve       *Sieve
	censusCost  float64
	leastTables int
	remembers   bool
}

// NewReplies returns Replies that hold no table.
func NewReplies(l *leaf.Leaf, g leaf.Grid) *Replies {
	return &Replies{head: Table{leaf: l, grid: g}, arrived: newArrivals(l, g)}
}

// Sift says with which Sieve the tables were asked for, and returns r.
func (r *Replies) Sift(s *Sieve) *Replies {
	r.sieve = s
	r.censusCost = censusCost
	r.leastTables = leastTables
	return r
}

// Remember makes the result of a quantile have Bands, if wanted is set, and returns r.
func (r *Replies) Remember(wanted bool) *Replies {
	r.remembers = wanted && r.head.leaf.Op == leaf.Quantile
	return r
}

func (r *Replies) newBands() *Bands {
	if !r.remembers {
		return nil
	}
	return newBands(r.head.grid)
}

// Bytes returns the sum of what Add has.
func (r *Replies) Bytes() int { return r.bytes + r.arrived.bytes() }

// Add takes the Append of a table with the same leaf, on any grid, and keeps it. It returns the memory that this will
// take, the result's points aside. After an error r must be discarded. Finish may find more faults.
func (r *Replies) Add(b []byte) (bytes int, err error) {
	if b, err = unsqueezed(b); err != nil {
		return 0, err
	}
	d := decoder{b: b}
	grid, texts, err := r.head.readHeader(&d)
	if err != nil {
		return 0, err
	}
	shared := align(r.head.grid, grid)
	before := r.Bytes()
	if shared.n == 0 {
		return 0, nil
	}
	r.bytes += len(b)
	if !r.arrived.add(encodedTable{b, shared, grid.N, texts}, d) {
		return 0, errMalformed
	}
	return r.Bytes() - before, nil
}

// Finish computes the result, and uses r up. If anyOrder is set its series need not be sorted, which saves a third of the time. charge is
// told of the memory of the points, one call at a time, and an error ends the work.
func (r *Replies) Finish(anyOrder bool, charge func(bytes int) error) (Result, error) {
	defer r.arrived.release()
	if r.whole.apart {
		return Result{}, ErrApart
	}
	if r.keeps {
		if res, done, err := r.finishPieces(charge); done {
			return res, err
		}
	}
	all := finisher{Result: Result{groups: r.whole.groups}, leaf: r.head.leaf, grid: r.head.grid, sieve: r.sieve}
	if err := all.checkParam(); err != nil {
		return Result{}, err
	}
	groups, ok := r.groups()
	if !ok {
		return Result{}, errMalformed
	}
	if !anyOrder {
		fan.Sort(groups, func(a, b encodedGroup) int { return labels.Compare(a.labels, b.labels) })
	}
	var mu sync.Mutex
	chargeInTurn := func(bytes int) error {
		mu.Lock()
		defer mu.Unlock()
		return charge(bytes)
	}
	if ranks(all.leaf) { // One finisher must number all the series.
		all.Matrix = promql.Matrix{}
		all.charge = charge
		if err := all.encoded(r, groups); err != nil {
			return Result{}, err
		}
		return all.conclude(&r.head)
	}
	type chunk struct {
		Result
		err error
	}
	capacity := make(promql.Matrix, len(groups))
	all.Matrix = capacity[:0]
	if r.head.hasRests() { // A chunk can have more series than groups, and would overwrite the next chunk's.
		all.Matrix = make(promql.Matrix, 0, len(groups))
	}
	all.Bands = r.newBands()
	for _, c := range fan.Map(len(groups), r.nanosEach(), func(lo, hi int) chunk {
		f := finisher{Result: Result{Matrix: capacity[lo:lo:hi], Bands: r.newBands()}, leaf: all.leaf, grid: all.grid, sieve: r.sieve, charge: chargeInTurn}
		f.withRests = r.head.hasRests()
		err := f.encoded(r, groups[lo:hi])
		return chunk{f.Result, err}
	}) {
		if c.err != nil {
			return Result{}, c.err
		}
		all.Matrix = append(all.Matrix, c.Matrix...)
		all.rests += c.rests
		all.traits |= c.traits
		all.ErrorBound = max(all.ErrorBound, c.ErrorBound)
		if c.Bands != nil {
			all.Bands.merge(c.Bands)
		}
		if len(c.Notes) > 0 {
			all.Notes.Merge(c.Notes)
		}
	}
	return all.conclude(&r.head)
}

// nanosEach guesses what it takes to merge and finish a group.
func (r *Replies) nanosEach() int {
	if r.arrived.rowNumbers > 0 && len(r.arrived.pieces) == len(r.arrived.groups) { // All other pieces have been summed.
		return 150 + 6*r.head.grid.N
	}
	return 200 + 4*r.head.grid.N + r.bytes/max(len(r.arrived.groups), 1)
}

type encodedGroup struct {
	labels labels.Labels
	number int // among the arrivals
}

// groups decodes the labels of the groups.
func (r *Replies) groups() (_ []encodedGroup, ok bool) {
	groups := make([]encodedGroup, len(r.arrived.groups))
	return groups, fan.All(len(groups), 100, func(lo, hi int) bool {
		for i := lo; i < hi; i++ {
			lset, ok := borrowLabels(r.arrived.stringAt(r.arrived.groups[i].labels))
			if !ok {
				return false
			}
			groups[i] = encodedGroup{lset, i}
		}
		wire.PackLabels(hi-lo, func(i int) *labels.Labels { return &groups[lo+i].labels })
		return true
	})
}

// encoded finishes groups.
func (f *finisher) encoded(r *Replies, groups []encodedGroup) error {
	src, sum := scratchCells.Get().(*cells), scratchCells.Get().(*cells)
	defer src.release()
	defer sum.release()
	for i, g := range groups {
		whole := r.arrived.merge(&r.head, g, src, sum)
		if whole == nil {
			return errMalformed
		}
		if err := f.reserve(whole, len(groups)-i); err != nil {
			return err
		}
		if err := f.cells(g.labels, whole); err != nil {
			return err
		}
	}
	return nil
}

// reserve charges for a group's points. It makes room for them, and for those of the next few groups.
func (f *finisher) reserve(c *cells, groups int) error {
	const pointBytes, slabPoints = int(unsafe.Sizeof(promql.FPoint{})), 2048
	bytes := c.objectBytes + c.members.bytes()
	for _, obj := range c.objects.v {
		if obj != nil && c.objectBytes == 0 { // It was only read.
			bytes += obj.bytes()
		}
	}
	if f.leaf.Op == leaf.Quantile { // Its values are dropped before the next group's are decoded.
		bytes, f.largest = max(bytes-f.largest, 0), max(bytes, f.largest)
	}
	points := 0
	if need := len(c.rows.v)/max(rowWidth(f.leaf.Op), 1) + c.sampleCount(); need > cap(f.capacity) {
		points = need * min(groups, max(slabPoints/need, 1))
	}
	bytes += points * pointBytes
	if bytes == 0 {
		return nil
	}
	err := f.charge(bytes)
	if err == nil && points > 0 {
		f.capacity = make([]promql.FPoint, 0, points)
	}
	return err
}
