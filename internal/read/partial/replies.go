package partial

import (
	"slices"
	"sync"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/read/fan"
	"harborline.example/tidemark/internal/read/leaf"
)

// Replies gives the result of MergeEncoded and Finish without building the merged table. It keeps the tables encoded,
// and then decodes, merges and finishes one group at a time, in scratch memory and on several cores.
type Replies struct {
	head   Table // has the leaf, the grid and the kind, and no groups
	tables []encodedTable
	pieces int // the groups of all tables
	bytes  int

	sieve      *Sieve
	censusCost float64

	// Finish fills these.
	places []piece
	keys   []fan.Key // the encoded labels of each piece
}

// perPiece is the memory of a group of one table: keys, pieces, labels and series.
const perPiece = 200

type encodedTable struct {
	shared overlap
	steps  int
	texts  []string
	first  int // the number of its first piece
	groups int
	rest   decoder // at the first group
}

// A piece is one table's part of a group. It has no pointers, so that the collector need not look at it.
type piece struct {
	at    int // where the packed group is in the table
	table int32
	next  int32 // the group's next piece, or 0
}

// NewReplies returns Replies that hold no table.
func NewReplies(l *leaf.Leaf, g leaf.Grid) *Replies { return &Replies{head: Table{leaf: l, grid: g}} }

// Sift says with which Sieve the tables were asked for, and returns r.
func (r *Replies) Sift(s *Sieve) *Replies {
	r.sieve, r.censusCost = s, censusCost
	return r
}

// Bytes returns the sum of what Add has.
func (r *Replies) Bytes() int { return r.bytes + perPiece*r.pieces }

// Add takes the Append of a table with the same leaf, on any grid, and keeps it. It returns the memory that this will
// take, the result's points aside. Only Finish finds out whether the groups are well formed.
func (r *Replies) Add(b []byte) (bytes int, err error) {
	d := decoder{b: b}
	grid, texts, err := r.head.readHeader(&d)
	if err != nil {
		return 0, err
	}
	t := encodedTable{shared: align(r.head.grid, grid), steps: grid.N, texts: texts, first: r.pieces, groups: d.upTo(d.left() / 2)}
	if t.rest = d; t.shared.n == 0 {
		return 0, nil
	}
	r.tables, r.pieces, r.bytes = append(r.tables, t), r.pieces+t.groups, r.bytes+len(b)
	return len(b) + perPiece*t.groups, nil
}

// Finish computes the result. If anyOrder is set its series need not be sorted, which saves a third of the time. charge is
// told of the memory of the points, one call at a time, and an error ends the work.
func (r *Replies) Finish(anyOrder bool, charge func(bytes int) error) (Result, error) {
	all := finisher{leaf: r.head.leaf, grid: r.head.grid, sieve: r.sieve}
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
		all.Matrix, all.charge = promql.Matrix{}, charge
		if err := all.encoded(r, groups); err != nil {
			return Result{}, err
		}
		return all.conclude(&r.head)
	}
	type chunk struct {
		Result
		err error
	}
	room := make(promql.Matrix, len(groups))
	all.Matrix = room[:0]
	for _, c := range fan.Map(len(groups), 200+4*all.grid.N+2*r.bytes/max(len(groups), 1), func(lo, hi int) chunk {
		f := finisher{Result: Result{Matrix: room[lo:lo:hi]}, leaf: all.leaf, grid: all.grid, sieve: r.sieve, charge: chargeInTurn}
		err := f.encoded(r, groups[lo:hi])
		return chunk{f.Result, err}
	}) {
		if c.err != nil {
			return Result{}, c.err
		}
		all.Matrix, all.ErrorBound = append(all.Matrix, c.Matrix...), max(all.ErrorBound, c.ErrorBound)
		if len(c.Notes) > 0 {
			all.Notes.Merge(c.Notes)
		}
	}
	return all.conclude(&r.head)
}

type encodedGroup struct {
	labels labels.Labels
	piece  int32 // its first
}

// groups chains the pieces that have the same labels.
func (r *Replies) groups() (_ []encodedGroup, ok bool) {
	r.keys, r.places = make([]fan.Key, r.pieces), make([]piece, r.pieces)
	if !fan.All(len(r.tables), 50*r.pieces/max(len(r.tables), 1), r.findPieces) {
		return nil, false
	}
	index := fan.NewIndex(r.keys)
	groups := make([]encodedGroup, index.Len)
	for at, i := range slices.Backward(index.Of) {
		r.places[at].next, groups[i].piece = groups[i].piece, int32(at)
	}
	return groups, fan.All(len(groups), 150, func(lo, hi int) bool {
		sb := labels.NewScratchBuilder(8)
		for i := lo; i < hi; i++ {
			if !readLabels(&sb, r.keys[groups[i].piece].Bytes) {
				return false
			}
			groups[i].labels = sb.Labels()
		}
		return true
	})
}

// findPieces walks the tables in [lo, hi), and reports whether they are well formed.
func (r *Replies) findPieces(lo, hi int) bool {
	for i := lo; i < hi; i++ {
		t := &r.tables[i]
		d := t.rest
		for at := t.first; at < t.first+t.groups; at++ {
			r.keys[at] = fan.KeyOf(d.bytes())
			r.places[at] = piece{at: d.at, table: int32(i)}
			d.bytes()
		}
		if d.failed || d.left() > 0 {
			return false
		}
	}
	return true
}

// encoded finishes groups.
func (f *finisher) encoded(r *Replies, groups []encodedGroup) error {
	src, sum := scratchCells.Get().(*cells), scratchCells.Get().(*cells)
	defer src.release()
	defer sum.release()
	for i, g := range groups {
		whole := r.merge(g, src, sum)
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

// merge returns a group's cells in the memory of src or of sum, or nil if it is malformed.
func (r *Replies) merge(g encodedGroup, src, sum *cells) *cells {
	l := r.head.leaf
	sum.reset()
	for p, first := r.places[g.piece], true; ; p, first = r.places[p.next], false {
		t := &r.tables[p.table]
		d := decoder{b: t.rest.b, at: p.at}
		lo, hi := t.shared.srcRange()
		if src.reset(); !src.read(d.bytes(), l.Op, t.texts, t.steps, lo, hi) {
			return nil
		}
		if first && p.next == 0 && t.steps == r.head.grid.N && t.shared == identity(t.steps) {
			return src
		}
		if sum.fold(l, t.shared, source{src, l, g.labels}); p.next == 0 {
			return sum
		}
	}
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
	if need := len(c.rows.v)/max(rowWidth(f.leaf.Op), 1) + c.sampleCount(); need > cap(f.room) {
		points = need * min(groups, max(slabPoints/need, 1))
	}
	if bytes += points * pointBytes; bytes == 0 {
		return nil
	}
	err := f.charge(bytes)
	if err == nil && points > 0 {
		f.room = make([]promql.FPoint, 0, points)
	}
	return err
}
