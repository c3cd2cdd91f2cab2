package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
	"harborline.example/tidemark/internal/wire/wiretest"
)

func entries(n int) (rows []Entry) {
	for i := range int64(n) {
		lset := labels.FromStrings(NameLabel, fmt.Sprint("m", i%2), "pod", fmt.Sprint(i), fmt.Sprint("only", i%3), "x")
		rows = append(rows, Entry{KeyOf(lset), Range{i - 400, i - 390}, lset, "", PlaceOf(uint32(i/16), int(i%16))})
	}
	return rows
}

// Keys are in files, so a change to the hash or to its input would hide stored samples.
func TestKeysNeverChange(t *testing.T) {
	require.Equal(t, "{3252f16454c2ee00 57e3a80f28baef13}", fmt.Sprintf("%x", KeyOf(labels.FromStrings(NameLabel, "up", "job", "node"))))
}

func TestACatalogOfManyPages(t *testing.T) {
	var out bytes.Buffer
	require.NoError(t, NewWriter(&out).Finish(entries(2000)))
	s, err := FromBytes(out.Bytes())
	require.NoError(t, err)
	ms := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, NameLabel, "m1"), labels.MustNewMatcher(labels.MatchEqual, "only0", "")}
	for mint := int64(-500); mint < 1700; mint += 97 {
		var got, want []Entry
		for i, e := range entries(2000) {
			if i%2 == 1 && i%3 != 0 && e.Overlaps(mint, mint+600) {
				want = append(want, e)
			}
		}
		require.NoError(t, s.Select(ms, mint, mint+600, func(e Entry) { got = append(got, e) }))
		require.Equal(t, want, got)
	}
}

// The scan of pages is the label index's slow twin, and the list of entries that of both.
func TestTheLabelIndexAgreesWithTheEntries(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var rows []Entry
	for pod := range 1500 {
		born := r.Int64N(100_000) - 5000
		life := Range{born, born + r.Int64N(1+r.Int64N(3000))}
		for code := range 1 + r.IntN(4) {
			b := labels.NewBuilder(labels.FromStrings(NameLabel, fmt.Sprint("m", r.IntN(3)), "pod", fmt.Sprint(pod%1000), "code", fmt.Sprint(code)))
			lset := b.Set("job", fmt.Sprint(pod/20)).Set(fmt.Sprint("only", pod%70), "x").Labels()
			rows = append(rows, Entry{Key: KeyOf(lset), Range: life, Labels: lset})
		}
	}
	var out bytes.Buffer
	require.NoError(t, NewWriter(&out).Finish(slices.Clone(rows)))
	indexed, err := FromBytes(out.Bytes())
	require.NoError(t, err)
	plain, _ := FromBytes(out.Bytes())
	plain.labels = labelIndex{}

	names := []string{NameLabel, "pod", "job", "code", "only7", "none"}
	pagesSkipped := 0
	for range 1500 {
		var ms []*labels.Matcher
		if r.IntN(2) == 0 {
			ms = append(ms, labels.MustNewMatcher(labels.MatchEqual, NameLabel, "m1"))
		}
		for range r.IntN(3) {
			value := []string{"", "x", "m0|m2", "1.*", "7|", "3|12", fmt.Sprint(r.IntN(90)), fmt.Sprint(r.IntN(90))}[r.IntN(8)]
			ms = append(ms, labels.MustNewMatcher(labels.MatchType(r.IntN(4)&r.IntN(4)), names[r.IntN(len(names))], value))
		}
		from := r.Int64N(110_000) - 10_000
		in := []Range{{from, from + r.Int64N(50)}, {from, from + 30_000}, AllTimes()}[r.IntN(3)]
		label := append(names, LabelNames)[r.IntN(len(names)+1)]
		wantSeries, want, ever := 0, map[string]bool{}, map[string]bool{}
		for _, e := range rows {
			if !labels.Selector(ms).Matches(e.Labels) {
				continue
			}
			overlaps := e.Overlaps(in.MinT, in.MaxT)
			if overlaps {
				wantSeries++
			}
			e.Labels.Range(func(l labels.Label) {
				if label == LabelNames {
					l = labels.Label{Name: label, Value: l.Name}
				}
				if l.Name == label {
					ever[l.Value] = true
				}
				if l.Name == label && overlaps {
					want[l.Value] = true
				}
			})
		}
		for _, s := range []*Segment{indexed, plain} {
			got, series := map[string]bool{}, 0
			complete, err := s.Values(label, ms, in, func(text string) { got[text] = true })
			require.NoError(t, err)
			require.Equal(t, want, got, "%q of %v in %v", label, ms, in)
			require.True(t, !complete || len(ever) == len(got))
			require.NoError(t, s.scan(ms, in.MinT, in.MaxT, func(p *Page) { series += len(p.rows) }))
			require.Equal(t, wantSeries, series, "%v in %v", ms, in)
		}
		few, _ := indexed.Retirees(ms, in.MinT, in.MaxT)
		all, _ := plain.Retirees(ms, in.MinT, in.MaxT)
		pagesSkipped += (all.Left() - few.Left()) / pageRows
	}
	require.Greater(t, pagesSkipped, 1000)
}

// withSections returns a segment that has some further sections before its footer.
func withSections(plain, sections []byte) []byte {
	footerAt, sumAt := len(plain)-footerSize, len(plain)-8
	footer := block.NewInput(plain[sumAt-12:])
	in := block.NewInput(plain[footer.Uint32():footerAt])
	readTable(&in, footer.Uint32())
	readTable(&in, footer.Uint32())
	own := in.Take(in.Len())
	grown := slices.Concat(plain[:footerAt], sections, plain[footerAt:sumAt])
	grown = binary.LittleEndian.AppendUint32(grown, footer.Uint32()^wire.Checksum(own)^wire.Checksum(slices.Concat(own, sections)))
	return wire.AppendChecksum(grown)
}

func TestASegmentCanGrow(t *testing.T) {
	var out bytes.Buffer
	w, k := NewWriter(&out), entries(1)[0].Key
	w.Add(k, &block.Samples{T: []int64{1, 2}, V: []float64{3, 4}})
	require.NoError(t, w.Finish(entries(3)))

	grown := withSections(out.Bytes(), wiretest.With(t, nil, nil, wiretest.Optional))
	s, err := FromBytes(grown)
	require.NoError(t, err)
	var got block.Samples
	require.NoError(t, s.Load(k, 0, 9, &got))
	require.Equal(t, []float64{3, 4}, got.V)

	grown = withSections(out.Bytes(), wiretest.With(t, nil, nil, wiretest.Required))
	_, err = FromBytes(grown)
	require.ErrorIs(t, err, wire.ErrVersion)
	require.NotErrorIs(t, err, block.ErrCorrupt)

	grown[len(grown)-footerSize-1]++
	_, err = FromBytes(grown)
	require.ErrorIs(t, err, block.ErrCorrupt)
}

func FuzzSegment(f *testing.F) {
	var out bytes.Buffer
	w, k := NewWriter(&out), entries(1)[0].Key
	w.Add(k, &block.Samples{T: []int64{1, 2}, V: []float64{3, 4}})
	require.NoError(f, w.Finish(entries(3)))
	f.Add(out.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := FromBytes(data)
		if err != nil {
			return
		}
		for _, err := range []error{s.Load(k, 0, 9, new(block.Samples)), Merge(t.Context(), io.Discard, []*Segment{s}, MergeOptions{Floor: math.MinInt64})} {
			if err != nil {
				require.ErrorIs(t, err, block.ErrCorrupt)
			}
		}
	})
}

// FuzzPage gets past the checksum, to the decoder behind it.
func FuzzPage(f *testing.F) {
	draft := newPageDraft(func(d *pageDraft) { f.Add(d.append(nil)) })
	for _, e := range entries(5) {
		draft.addEntry(e)
	}
	draft.end()
	f.Fuzz(func(t *testing.T, body []byte) {
		var p Page
		if p.read(body, math.MinInt64, math.MaxInt64) != nil {
			return
		}
		p.filter(labels.MustNewMatcher(labels.MatchNotEqual, "pod", "1"))
		for _, row := range p.rows {
			for i := range p.columns {
				require.Less(t, len(p.value(&p.columns[i], row)), len(body))
			}
		}
	})
}
