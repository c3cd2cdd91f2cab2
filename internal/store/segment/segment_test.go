package segment

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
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

// withSections returns a segment that has some sections before its footer.
func withSections(plain, sections []byte) []byte {
	footerAt, sumAt := len(plain)-footerSize, len(plain)-8
	grown := slices.Concat(plain[:footerAt], sections, plain[footerAt:sumAt])
	grown = binary.LittleEndian.AppendUint32(grown, binary.LittleEndian.Uint32(plain[sumAt:])^wire.Checksum(sections))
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
		for _, err := range []error{s.Load(k, 0, 9, new(block.Samples)), Merge(t.Context(), io.Discard, []*Segment{s}, math.MinInt64)} {
			if err != nil {
				require.ErrorIs(t, err, block.ErrCorrupt)
			}
		}
	})
}

// FuzzPage gets past the checksum, to the decoder behind it.
func FuzzPage(f *testing.F) {
	f.Add(appendPage(nil, entries(5)))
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
