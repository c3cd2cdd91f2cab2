package remotewrite

import (
	"strings"
	"testing"
	"time"

	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
)

func TestABadExemplarCostsNothingElse(t *testing.T) {
	m := []string{"__name__", "m"}
	for why, bad := range map[string]point{
		"more than 1024 bytes": {m, 1, []string{"trace_id", strings.Repeat("x", exemplar.MaxLabelBytes)}},
		"in the future":        {m, time.Now().AddDate(1, 0, 0).UnixMilli(), nil},
		"appears twice":        {m, 1, []string{"a", "1", "a", "2"}},
		"not valid UTF-8":      {m, 1, []string{"a", "\xff"}},
		"no metric name":       {[]string{"job", "j"}, 1, nil},
	} {
		bothVersions(t, func(t *testing.T, v Version, r rig) {
			written, err := r.send(v, encode(v, bad, point{m, 1, 7.0}, point{m, 2, []string{"trace_id", "abc", "span_id", "d"}}))
			require.Equal(t, route.Written{Floats: 1, Exemplars: 1}, written, why)
			require.Len(t, r.Samples(), 1)
			require.Equal(t, []string{`{__name__="m"} # {span_id="d", trace_id="abc"} 1 2`}, r.Exemplars())
			if v == V1 {
				require.NoError(t, err)
				return
			}
			require.ErrorContains(t, err, why)
			require.Equal(t, fault.KindInvalid, fault.KindOf(err))
		})
	}
}

func TestBadRefsDropOneExemplar(t *testing.T) {
	for _, refs := range [][]uint32{{2}, {2, 99}} {
		req := writev2.Request{Symbols: []string{"", "__name__", "m"}, Timeseries: []writev2.TimeSeries{{
			LabelsRefs: []uint32{1, 2}, Samples: []writev2.Sample{{Value: 7}},
			Exemplars: []writev2.Exemplar{{LabelsRefs: refs}, {LabelsRefs: []uint32{2, 2}}},
		}}}
		written, err := newRig(t).send(V2, must(req.Marshal()))
		require.ErrorIs(t, err, route.ErrBadRefs)
		require.Equal(t, route.Written{Floats: 1, Exemplars: 1}, written)
	}
}

func TestExemplarsNameNoReplicaAndDefineNoSeries(t *testing.T) {
	bothVersions(t, func(t *testing.T, v Version, r rig) {
		_, err := r.send(v, encode(v, point{[]string{"__name__", "m", "__replica__", "a"}, 5, nil}))
		require.NoError(t, err)
		require.Equal(t, []string{`{__name__="m"} # {} 1 5`}, r.Exemplars())
		require.Zero(t, r.Counts().Defines)
	})
}
