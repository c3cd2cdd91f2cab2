package head

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/block"
)

func TestATableIsOneCacheLine(t *testing.T) { require.EqualValues(t, 64, unsafe.Sizeof(Table{})) }

// siblings is one strip, and plain lists of what its lanes have been given since the last Thaw.
type siblings struct {
	Arena
	strip   uint32
	buffers []Buffer
	want    []block.Samples
	scrape  *Scrape // if set, samples go through it
	runs    bool    // if set, a lane's samples wait in run until another lane gets one
	run     block.Samples
	runLane int
	frozen  []int // how many of want were there at Freeze
}

func newSiblings(n int) *siblings {
	s := new(siblings)
	s.strip = s.NewStrip(Origin{})
	for range n {
		s.join()
	}
	return s
}

func (s *siblings) join() {
	p, _ := s.Next(s.strip)
	s.Join(p, uint32(len(s.buffers)))
	s.buffers = append(s.buffers, Buffer{})
	s.want = append(s.want, block.Samples{})
	s.frozen = append(s.frozen, 0)
	s.Settle(&s.buffers[p.Lane], p)
}

func (s *siblings) add(i int, t int64, v float64) {
	if s.runs {
		if i != s.runLane {
			s.flush()
		}
		s.runLane = i
		s.run.Insert(len(s.run.T), t, v, nil)
	} else if s.scrape == nil {
		s.Append(&s.buffers[i], t, v)
	} else {
		if !s.scrape.Takes(&s.buffers[i], t) {
			s.flush()
			s.scrape.Begin(&s.buffers[i], t)
		}
		s.scrape.Add(&s.buffers[i], v)
	}
	s.want[i].Insert(len(s.want[i].T), t, v, nil)
}

func (s *siblings) flush() {
	if s.scrape != nil {
		s.Flush(s.scrape)
	}
	if len(s.run.T) > 0 {
		s.AppendRun(&s.buffers[s.runLane], s.run.T, s.run.V)
		s.run.Reset()
	}
}

// turn freezes or thaws.
func (s *siblings) turn() {
	s.flush()
	if s.Arena.frozen == nil {
		s.Freeze()
		for i := range s.want {
			s.frozen[i] = len(s.want[i].T)
		}
		return
	}
	s.Thaw()
	for i := range s.want {
		s.want[i].T = s.want[i].T[s.frozen[i]:]
		s.want[i].V = s.want[i].V[s.frozen[i]:]
		s.frozen[i] = 0
	}
}

func (s *siblings) tables() (n int) {
	for rest := lane.Below(len(s.buffers)); rest != 0; n++ {
		_, lanes := s.Current(s.strip, rest)
		rest &^= lanes
	}
	return n
}

func sameBits(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

func requireSamples(t *testing.T, wantT []int64, wantV []float64, gotT []int64, gotV []float64) {
	t.Helper()
	if !slices.Equal(wantT, gotT) || !slices.EqualFunc(wantV, gotV, sameBits) {
		t.Fatalf("%v, %v came back as %v, %v", wantT, wantV, gotT, gotV)
	}
}

// check compares every way to read with the lists.
func (s *siblings) check(t *testing.T, r *rand.Rand) {
	s.flush()
	for i := range s.buffers {
		s.checkSeries(t, r, i)
	}
	for rest := lane.Below(len(s.buffers)) & lane.Mask(r.Uint32()|r.Uint32()); rest != 0; {
		table, lanes := s.Current(s.strip, rest)
		require.True(t, lanes.Has(rest.First()))
		rest &^= lanes
		s.checkLoad(t, table, lanes)
		from := r.IntN(table.Len() + 1)
		to := from + r.IntN(table.Len()-from+1)
		s.checkRows(t, table, lanes, from, to)
		var copied Table
		table.Copy(&copied, from, to)
		require.Equal(t, table.AppendTimes(nil, from, to), copied.AppendTimes(nil, 0, to-from))
		s.checkRows(t, &copied, lanes, 0, to-from)
	}
}

func (s *siblings) checkSeries(t *testing.T, r *rand.Rand, i int) {
	want := &s.want[i]
	near := func() int64 {
		if len(want.T) == 0 {
			return 0
		}
		return want.T[r.IntN(len(want.T))] + int64(r.IntN(3)-1)
	}
	mint, maxt := min(near(), near()), max(near(), near())
	from, _ := slices.BinarySearch(want.T, mint)
	to, _ := slices.BinarySearch(want.T, maxt+1)
	to = max(from, to)
	var got block.Samples
	if s.Load(&s.buffers[i], mint, maxt, &got) {
		require.LessOrEqual(t, want.T[0], mint)
	}
	requireSamples(t, want.T[from:to], want.V[from:to], got.T, got.V)
}

func (s *siblings) checkLoad(t *testing.T, table *Table, lanes lane.Mask) {
	var rows Rows
	table.Load(&rows, lanes)
	require.NotContains(t, rows.Absent, rows.Used)
	for i := range lanes.All() {
		var got block.Samples
		for k, time := range rows.T {
			if rows.Used.Has(i) && (len(rows.Absent) == 0 || !rows.Absent[k].Has(i)) {
				got.Insert(len(got.T), time, rows.V[k][i], nil)
			}
		}
		requireSamples(t, s.want[i].T[s.frozen[i]:], s.want[i].V[s.frozen[i]:], got.T, got.V)
	}
}

func (s *siblings) checkRows(t *testing.T, table *Table, lanes lane.Mask, from, to int) {
	if from == to {
		return
	}
	all := make([]lane.Row, to-from)
	table.Unpack(all, from, to, lanes)
	for i := range (^lanes).All() {
		require.False(t, slices.ContainsFunc(all, func(row lane.Row) bool { return !sameBits(row[i], 0) }), "lane %d was not asked for", i)
	}
	for i := range lanes.All() {
		whole, previous := true, math.Inf(-1)
		for row := from; row < to; row++ {
			time := table.Time(row)
			if table.After(time) != row+1 || table.After(time-1) != row {
				t.Fatalf("row %d is not found by its time", row)
			}
			want := staleMarker()
			at, present := slices.BinarySearch(s.want[i].T[s.frozen[i]:], time)
			if present {
				want = s.want[i].V[s.frozen[i]+at]
			}
			var one [1]lane.Row
			table.Pick(one[:], []int32{int32(row + 7)}, 7, lanes)
			if table.Present(row).Has(i) != present || !sameBits(want, one[0][i]) || !sameBits(want, all[row-from][i]) {
				t.Fatalf("lane %d of row %d is %v, and came back as %v and %v", i, row, want, one[0][i], all[row-from][i])
			}
			if want < previous && !table.Falls(from).Has(i) {
				t.Fatalf("lane %d falls in row %d", i, row)
			}
			if present {
				previous = want
			}
			whole = whole && !value.IsStaleNaN(want)
		}
		require.Equal(t, whole, table.Whole(from, to).Has(i))
	}
}

func TestALoneSeriesTakesAnyFloatAtAnyTime(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 7))
	s := newSiblings(1)
	at, scale := int64(math.MinInt64+3), 1.0
	for range 100_000 {
		if r.IntN(30) == 0 {
			scale = math.Pow10(r.IntN(9))
		}
		v := float64(int64(r.Uint64())>>r.IntN(64)) / scale
		if r.IntN(10) == 0 {
			v = math.Float64frombits(r.Uint64() << r.IntN(65))
		}
		at += 1 + r.Int64N(1<<r.IntN(45))
		s.add(0, at, v)
		if r.IntN(100) == 0 {
			s.check(t, r)
			s.turn()
		}
	}
}

// FuzzSiblings feeds a strip whose lanes join late, lag, miss scrapes and have times of their own, each as often as the seed says.
func FuzzSiblings(f *testing.F) {
	for seed := range uint64(450) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		r := rand.New(rand.NewPCG(seed, 8))
		sometimes := func() func() bool {
			p := []float64{0, 0, 0.002, 0.03, 0.3}[r.IntN(5)]
			return func() bool { return r.Float64() < p }
		}
		joins, misses, strays, leaps, odd, turns := sometimes(), sometimes(), sometimes(), sometimes(), sometimes(), sometimes()
		s := newSiblings(1 + r.IntN(lane.Count))
		if seed%3 > 0 {
			s.scrape = new(Scrape)
		}
		var scrape [lane.Count]int64
		var last [lane.Count]float64
		for step := range 3000 {
			if joins() && len(s.buffers) < lane.Count {
				scrape[len(s.buffers)] = scrape[0]
				s.join()
			}
			i := step % len(s.buffers)
			if leaps() {
				i = r.IntN(len(s.buffers))
			}
			scrape[i]++
			at := scrape[i]*15_000 + scrape[i]*scrape[i]%7
			if strays() {
				at += r.Int64N(5000)
			}
			x := float64(r.IntN(1 << r.IntN(12)))
			v := last[i] + x*float64(i%3)
			if odd() {
				v = []float64{v + x*x*x, v + x/100, x, -x, x / 3, staleMarker(), math.NaN(), x * 1e17, 1<<50 - x, x - 1<<50, math.Inf(1), math.Copysign(0, -1)}[r.IntN(12)]
			} else {
				last[i] = v
			}
			if !misses() {
				s.add(i, at, v)
			}
			if turns() && r.IntN(10) == 0 {
				s.turn()
			}
			if r.IntN(300) == 0 {
				s.check(t, r)
			}
		}
		s.check(t, r)
	})
}

func TestATrackIsAQuarterOfACacheLine(t *testing.T) { require.Equal(t, 16, trackSize) }

func TestLanesBeginAndFallOnEitherSideOfTheLastRowThatATrackCanName(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 10))
	for begins := maxNoted - 3; begins <= maxNoted+3; begins++ {
		s := newSiblings(4)
		for row := range maxNoted + 10 {
			at := int64(row) * 15_000
			s.add(0, at, float64(row%begins))
			if row >= begins {
				s.add(1, at, float64(row))
			}
			if row < maxNoted-10 {
				s.add(2, at, float64(row))
			}
		}
		for row := maxNoted - 10; row < maxNoted-7; row++ { // These go between the others' rows, and move the later ones.
			s.add(2, int64(row)*15_000+1, float64(row))
			for range 20 {
				s.check(t, r)
			}
		}
	}
}

func TestLanesOfOneScrapeShareATableHoweverTheyArrive(t *testing.T) {
	const scrapes = 200
	r := rand.New(rand.NewPCG(1, 9))
	for name, feed := range map[string]func(send func(i, scrape int)){
		"series by series": func(send func(i, scrape int)) {
			for k := range lane.Count * scrapes {
				send(k/scrapes, k%scrapes)
			}
		},
		"out of step": func(send func(i, scrape int)) {
			var next [lane.Count]int
			for slices.Min(next[:]) < scrapes {
				if i := r.IntN(lane.Count); next[i] < scrapes {
					send(i, next[i])
					next[i]++
				}
			}
		},
		"one sample in twenty missing": func(send func(i, scrape int)) {
			for k := range lane.Count * scrapes {
				if r.IntN(20) > 0 {
					send(k%lane.Count, k/lane.Count)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSiblings(lane.Count)
			feed(func(i, scrape int) { s.add(i, int64(scrape)*15_000, float64(i*scrape)) })
			s.check(t, r)
			require.Equal(t, 1, s.tables())
		})
	}
}

func TestLanesWithOtherTimesPartTogether(t *testing.T) {
	s := newSiblings(12)
	for scrape := range int64(100) {
		for i := range s.buffers {
			s.add(i, scrape*15_000+int64(i%3)*1234, 1)
		}
	}
	require.Equal(t, 3, s.tables())
	table, lanes := s.Current(s.strip, lane.Below(12))
	require.Equal(t, 100, table.Len())
	require.Equal(t, lane.Mask(0b001_001_001_001), lanes)
	require.Equal(t, lanes, table.Whole(0, 100))
}

func TestASeriesThatComesBackBringsItsSamplesToItsNewLane(t *testing.T) {
	s := newSiblings(2)
	s.add(1, 10, 1)
	s.turn()
	s.add(1, 20, 2)
	id := s.ID(s.strip)
	s.Leave(s.buffers[1].Place())
	p, _ := s.Next(s.strip)
	s.Join(p, 77)
	s.Settle(&s.buffers[1], p)
	s.add(1, 30, 3)

	require.Equal(t, lane.Mask(0b101), s.Live(id))
	require.Equal(t, []uint32{0, 77}, []uint32{s.Slot(s.strip, 0), s.Slot(s.strip, 2)})
	var got block.Samples
	s.Load(&s.buffers[1], 0, 100, &got)
	require.Equal(t, []float64{1, 2, 3}, got.V)
}

func TestTheNumberOfADeadStripIsReusedOnlyAfterACheckpoint(t *testing.T) {
	s := newSiblings(1)
	id := s.ID(s.strip)
	s.Freeze()
	s.add(0, 10, 1)
	s.Leave(s.buffers[0].Place())
	s.Thaw()
	second := s.NewStrip(Origin{})
	s.Join(Place{Strip: second}, 1)
	require.NotEqual(t, id.Number, second)

	s.Freeze()
	s.Thaw()
	require.Equal(t, id.Number, s.NewStrip(Origin{}))
	s.Join(Place{Strip: id.Number}, 2)
	require.Zero(t, s.Live(id))
}

func TestStripsKeepTheirSamplesAsTheirSlabsAreRenewed(t *testing.T) {
	const strips = 2*slabStrips + 50
	r := rand.New(rand.NewPCG(1, 10))
	var a Arena
	buffers := make([]Buffer, 0, 3*strips)
	valueOf := func(series int, scrape int64) float64 { return float64(int64(series%5*series) * scrape) }
	born := map[int]int64{}
	since := int64(0) // the first scrape that is in memory
	for scrape := range int64(400) {
		for len(buffers) < min(cap(buffers), 100*int(scrape+1)) {
			number := a.NewStrip(Origin{})
			for range min(1+r.IntN(5), cap(buffers)-len(buffers)) {
				p, _ := a.Next(number)
				a.Join(p, uint32(len(buffers)))
				born[len(buffers)] = scrape
				buffers = append(buffers, Buffer{})
				a.Settle(&buffers[len(buffers)-1], p)
			}
		}
		switch scrape % 150 {
		case 100:
			a.Freeze()
		case 130:
			a.Thaw()
			since = scrape - 30
		}
		for i := range buffers {
			a.Append(&buffers[i], scrape, valueOf(i, scrape))
		}
		for i := int(scrape) % 13; i < len(buffers); i += 13 {
			var want, got block.Samples
			for at := max(since, born[i]); at <= scrape; at++ {
				want.Insert(len(want.T), at, valueOf(i, at), nil)
			}
			a.Load(&buffers[i], 0, scrape, &got)
			requireSamples(t, want.T, want.V, got.T, got.V)
		}
	}
	require.NotZero(t, a.current.slabs[1].size)
}

func TestASlabsClassIsThatOfItsSize(t *testing.T) {
	for size := 1; size < 1<<20; size += 1 + size/100 {
		class, rounded := slabClass(size)
		require.True(t, size <= rounded && rounded <= size+size/classesPerDoubling)
		again, same := slabClass(rounded)
		require.Equal(t, []int{class, rounded}, []int{again, same})
	}
}
