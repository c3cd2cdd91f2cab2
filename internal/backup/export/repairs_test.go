package export

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// restored is a sink that lists the samples which a restore would write.
type restored []string

func (r *restored) Add(s *frame.Series) error {
	for i, t := range s.T {
		text := fmt.Sprint(s.V[i])
		if h := s.Histogram(i); h != nil {
			text = fmt.Sprint("count ", h.Count)
		}
		if s.Kind == frame.Samples {
			*r = append(*r, fmt.Sprintf("%s/%s@%d %s", s.Labels.Get("__name__"), s.Labels.Get(batch.StreamLabel), t, text))
		}
	}
	return nil
}

func (*restored) Describe(frame.Metadata) error { return nil }

func TestAPageHasBothARepairsStreamsAndItsResults(t *testing.T) {
	stream := func(metric, name string, v float64, times ...int64) shardapi.Series {
		s := shardapi.Series{Labels: labels.FromStrings("__name__", metric, batch.StreamLabel, name).WithoutEmpty()}
		for _, t := range times {
			s.T = append(s.T, t)
			s.V = append(s.V, v)
		}
		return s
	}
	first, second := batch.RevisionStream(1), batch.RevisionStream(2)
	native := stream("added", first, 0, 2)
	native.H = []*histogram.FloatHistogram{{Count: 4, ZeroCount: 4}}
	page := gather.Raw{Series: []shardapi.Series{
		stream("m", second, 9, 3), stream("m", "", 1, 1, 2, 3), stream("m", first, 5, 2, 3, 4, 5), stream("m", batch.FilledStream, 2, 4), stream("m", "a", 7, 5),
		stream("ended", "", 1, 2), stream("ended", first, math.Float64frombits(value.StaleNaN), 2), native, stream("other", "", 1, 2),
	}}
	var want restored
	for _, s := range page.Series {
		require.NoError(t, want.Add(&frame.Series{Labels: s.Labels, T: s.T, V: s.V, H: s.H}))
	}
	enc := frame.NewEncoder()
	encode(page, enc)
	encoded := enc.Finish()
	decode := func(withoutRepairs bool) (got restored) {
		decoder := frame.NewDecoder()
		decoder.WithoutRepairs = withoutRepairs
		require.NoError(t, frame.Each(bytes.NewReader(encoded), func(f frame.Frame) error { return decoder.Decode(f, &got) }))
		return got
	}
	require.ElementsMatch(t, want, decode(false))
	require.ElementsMatch(t, restored{"m/@1 1", "m/@2 5", "m/@3 9", "m/@4 5", "m/a@5 7", "ended/@2 NaN", "added/@2 count 4", "other/@2 1"}, decode(true))
}
