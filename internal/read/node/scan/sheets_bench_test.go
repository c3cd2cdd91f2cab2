package scan_test

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/world"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/shared/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/wire"
)

// This file races a layout that stores the counters of one scrape side by side (journal/side-by-side.md). It has checksums,
// groups and exact sums, and is checked against the store. It has no selection, search, memory part, resets or wide values.

const sheetRows, sheetLanes = 32, 8

// A cohort is the counters of one scrape. Each sheet has 32 scrapes: for each series a base and a rise of four bytes, and
// then for each scrape a byte for each series, which is its distance above that line.
type cohort struct {
	times     []int64
	width     int // series, rounded up to whole words
	origins   []float64
	groups    []int
	sheets    []byte
	checksums []uint32
}

func (c *cohort) sheet(i int) []byte {
	return c.sheets[i*c.width*(8+sheetRows):][:c.width*(8+sheetRows)]
}

// lane is where series s has its four bytes among those of a row: a word has series s and s+4.
func lane(s int) int { return s&^7 + s&3*2 + s>>2&1 }

// fitSheets returns the lines and distances of a series, or false if it does not suit.
func fitSheets(vs []float64) (lines [][2]uint32, above []byte, ok bool) {
	if !slices.IsSorted(vs) || !(vs[len(vs)-1]-vs[0] < 1<<26) {
		return nil, nil, false
	}
	for group := range slices.Chunk(vs, sheetRows) {
		rise, least := int64(group[len(group)-1]-group[0])<<5/int64(max(len(group)-1, 1)), int64(math.MaxInt64)
		for j, v := range group {
			least = min(least, int64(v-vs[0])-rise*int64(j)>>5)
		}
		for j, v := range group {
			d := int64(v-vs[0]) - rise*int64(j)>>5 - least
			if d > math.MaxUint8 {
				return nil, nil, false
			}
			above = append(above, byte(d))
		}
		lines = append(lines, [2]uint32{uint32(least+256) << 5, uint32(rise)})
	}
	return lines, above, true
}

func newCohort(times []int64, values [][]float64, groups []int) *cohort {
	c := &cohort{times: times, width: (len(values) + sheetLanes - 1) &^ (sheetLanes - 1), groups: groups}
	sheets := (len(times) + sheetRows - 1) / sheetRows
	c.sheets = make([]byte, sheets*c.width*(8+sheetRows))
	for s, vs := range values {
		lines, above, _ := fitSheets(vs)
		c.origins = append(c.origins, vs[0]-256)
		for i, line := range lines {
			binary.LittleEndian.PutUint32(c.sheet(i)[4*lane(s):], line[0])
			binary.LittleEndian.PutUint32(c.sheet(i)[4*(c.width+lane(s)):], line[1])
		}
		for i, d := range above {
			c.sheet(i / sheetRows)[(8+i%sheetRows)*c.width+s] = d
		}
	}
	for i := range sheets {
		c.checksums = append(c.checksums, wire.Checksum(c.sheet(i)))
	}
	return c
}

// row unpacks one scrape, two series to a word.
func (c *cohort) row(out []uint64, i int) {
	const mask = 0xff<<32 | 0xff
	sheet, j, le := c.sheet(i/sheetRows), uint64(i%sheetRows), binary.LittleEndian
	for s := 0; s < c.width; s += sheetLanes {
		o, base, rise := (*[4]uint64)(out[s/2:]), (*[32]byte)(sheet[4*s:]), (*[32]byte)(sheet[4*(c.width+s):])
		x := le.Uint64(sheet[(8+int(j))*c.width+s:])
		o[0] = le.Uint64(base[0:]) + le.Uint64(rise[0:])*j + x&mask<<5
		o[1] = le.Uint64(base[8:]) + le.Uint64(rise[8:])*j + x>>8&mask<<5
		o[2] = le.Uint64(base[16:]) + le.Uint64(rise[16:])*j + x>>16&mask<<5
		o[3] = le.Uint64(base[24:]) + le.Uint64(rise[24:])*j + x>>24&mask<<5
	}
}

// addRates adds the cohort's rates to sums, which has a sum and its error for each step and group.
func (c *cohort) addRates(sums [][2]float64, groups int, g leaf.Grid, reach int64) bool {
	var firsts, lasts [256]uint64
	first := sort.Search(len(c.times), func(i int) bool { return c.times[i] > g.Start-reach })
	last, checked := first, first/sheetRows
	for k := range g.N {
		end := g.At(k)
		for ; first < len(c.times) && c.times[first] <= end-reach; first++ {
		}
		for ; last+1 < len(c.times) && c.times[last+1] <= end; last++ {
		}
		if first >= last {
			continue
		}
		for checked = max(checked, first/sheetRows); checked <= last/sheetRows; checked++ {
			if (g.N > 1 || checked == first/sheetRows || checked == last/sheetRows) && wire.Checksum(c.sheet(checked)) != c.checksums[checked] {
				return false
			}
		}
		before, between, after := float64(c.times[first]-end+reach)/1000, float64(c.times[last]-c.times[first])/1000, float64(end-c.times[last])/1000
		gaps := float64(last - first)
		if before >= between/gaps*1.1 {
			before = between / gaps / 2
		}
		if after >= between/gaps*1.1 {
			after = between / gaps / 2
		}
		factor, step := (between+before+after)/between/(float64(reach)/1000), sums[k*groups:][:groups]
		c.row(firsts[:], first)
		c.row(lasts[:], last)
		for s, group := range c.groups {
			a, z := uint32(firsts[byte(s>>3<<2+s&3)]>>(s&4*8)), uint32(lasts[byte(s>>3<<2+s&3)]>>(s&4*8))
			change := float64((z | 31 - a) >> 5)
			x := change * factor
			if start := c.origins[s] + float64(a>>5); start*gaps < 2*change {
				if toZero := between * (start / change); toZero < before {
					x = change * ((between + toZero + after) / between / (float64(reach) / 1000))
				}
			}
			row := &step[group]
			sum, shed := partial.TwoSum(row[0], x)
			row[0], row[1] = sum, row[1]+shed
		}
	}
	return true
}

func BenchmarkSideBySide(b *testing.B) {
	w, err := world.New(world.Config{Seed: 1, Scale: 0.1})
	require.NoError(b, err)
	const span = 108*minute + 20_000
	for name, kind := range map[string]world.Kind{"buckets": world.Histogram, "counters": world.Counter} {
		b.Run(name, func(b *testing.B) {
			sh := oneShard(b, w, largest(w, kind), map[string]int{"buckets": 6, "counters": 3}[name], span, 1)
			l, hour := leafOf(fleetLeaf("rate(_[W])", 182_000)), leaf.Grid{Start: epoch + span - 60*minute, Step: 15_000, N: 241}
			all, err := sh.Select(nil, l.Matchers, hour.Start, hour.End())
			require.NoError(b, err)
			var (
				cohorts        []*cohort
				suited         []store.Series
				values         [][]float64
				groups         []int
				times          []int64
				bytes, samples int
			)
			names := partial.New(l, hour)
			flush := func() {
				if len(values) > 0 {
					cohorts = append(cohorts, newCohort(times, values, groups))
					bytes, samples = bytes+len(cohorts[len(cohorts)-1].sheets), samples+len(values)*len(times)
				}
				values, groups = nil, nil
			}
			for _, s := range all {
				var got store.Samples
				require.NoError(b, sh.Load(s, math.MinInt64, math.MaxInt64, &got))
				if n := len(got.T) - 1; partial.IsAbsent(got.V[n]) {
					got.T, got.V = got.T[:n], got.V[:n]
				}
				if len(got.T) == 0 {
					continue
				}
				if _, _, ok := fitSheets(got.V); ok {
					if !slices.Equal(times, got.T) {
						flush()
					}
					times, values, groups, suited = got.T, append(values, got.V), append(groups, names.Group(l.GroupLabels(s.Labels()))), append(suited, s)
				}
			}
			flush()
			b.Logf("%d of %d series suit, in %d cohorts, at %.3f bytes a sample without times and keys", len(suited), len(all), len(cohorts), float64(bytes)/float64(samples))
			memory := make([]byte, 96<<20)
			for _, g := range []leaf.Grid{hour, leaf.Instant(hour.End() - 10*minute)} {
				b.Run("steps="+strconv.Itoa(g.N), func(b *testing.B) {
					var sheets, records []float64
					for b.Loop() {
						sums, t := make([][2]float64, g.N*names.Len()), partial.New(l, g)
						evict(memory)
						start := time.Now()
						for _, c := range cohorts {
							require.True(b, c.addRates(sums, names.Len(), g, l.Reach))
						}
						sheets = append(sheets, float64(time.Since(start))/float64(len(suited)))
						evict(memory)
						start = time.Now()
						cost, err := scan.Into(b.Context(), partial.New(l, g), sh.Shard, l, g)
						records = append(records, float64(time.Since(start))/float64(cost.Series))
						require.NoError(b, err)
						_, err = scan.Series(b.Context(), t, sh.Shard, suited, l, g)
						require.NoError(b, err)
						want, err := t.Finish()
						require.NoError(b, err)
						for _, s := range want.Matrix {
							for _, p := range s.Floats {
								row := sums[g.Search(p.T)*names.Len()+names.Group(s.Metric)]
								require.InDelta(b, p.F, row[0]+row[1], 0)
							}
						}
					}
					slices.Sort(sheets)
					slices.Sort(records)
					b.ReportMetric(sheets[len(sheets)/2], "sheets-ns/series")
					b.ReportMetric(records[len(records)/2], "records-ns/series")
				})
			}
		})
	}
}
