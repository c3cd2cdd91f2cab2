package partial

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/wire"
)

func FuzzReadJoin(f *testing.F) {
	l, g := leafOf(leaf.Sum, "pod", "zone"), leaf.Grid{Step: 10, N: 4}
	pod := labels.FromStrings("pod", "a", "zone", "z")
	j, _ := NewJoin(promql.Matrix{{Metric: pod, Floats: ones(g)[1:]}}, g, []string{"pod"}, []string{"pod"}, nil)
	f.Add(j.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		r := wire.NewReader(b)
		j := ReadJoin(r, l, g)
		if r.Done() != nil {
			return
		}
		table := New(l, g).Join(j)
		table.Add(table.Group(pod), pod, &Steps{Grid: g, V: []float64{1, 2, 3, 4}})
		_, err := table.Joined().Finish()
		require.NoError(t, err)
	})
}
