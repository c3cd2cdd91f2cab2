package segment_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/wire"
)

// wholeObject is a segment.Source.
type wholeObject []byte

func (o wholeObject) Read(p segment.Part, _ segment.Key) ([]byte, any, error) {
	if wire.Checksum(o[p.Start:p.End]) != p.Checksum {
		return nil, nil, fmt.Errorf("the stub blames its object for part %v", p)
	}
	return slices.Clone(o[p.Start:p.End]), nil, nil
}

func TestADamagedStubNeverGivesAWrongAnswer(t *testing.T) {
	var keys []segment.Key
	for i := range 40 {
		keys = append(keys, segment.KeyOf(labels.FromStrings("__name__", "m", "pod", fmt.Sprint(i))))
	}
	slices.SortFunc(keys, segment.Key.Compare)
	open := func(data []byte) *segment.Segment {
		s, err := segment.FromBytes(data)
		require.NoError(t, err)
		return s
	}
	var local, object, stub bytes.Buffer
	w := segment.NewWriter(&local)
	for i, k := range keys[:35] {
		w.Add(k, &block.Samples{T: []int64{int64(i), 100}, V: []float64{1, float64(i)}})
	}
	require.NoError(t, w.Finish(nil))
	draft, err := segment.MergeForBucket(t.Context(), &object, []*segment.Segment{open(local.Bytes())}, segment.MergeOptions{Floor: math.MinInt64})
	require.NoError(t, err)
	require.NoError(t, draft.WriteStub(t.Context(), &stub, open(object.Bytes()), []byte("name")))

	read := func(s *segment.Segment, k segment.Key) (string, error) {
		var got block.Samples
		span := segment.NoTimes()
		err := s.Load(k, 0, math.MaxInt64, &got)
		if err == nil {
			err = s.Span(k, &span)
		}
		return fmt.Sprint(got.T, got.V, span), err
	}
	for at := -1; at < stub.Len(); at++ {
		data := slices.Clone(stub.Bytes())
		if at >= 0 {
			data[at] = ^data[at]
		}
		s, err := segment.FromBytes(data)
		for i := 0; i < len(keys) && err == nil; i++ {
			s.SetSource(wholeObject(object.Bytes()))
			want, _ := read(open(local.Bytes()), keys[i])
			got, err := read(s, keys[i])
			if at < 0 || err == nil {
				require.Equal(t, want, got, "byte %d", at)
			} else {
				require.ErrorIs(t, err, block.ErrCorrupt, "byte %d", at)
			}
		}
		require.True(t, at >= 0 || err == nil)
	}
}
