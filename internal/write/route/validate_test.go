package route

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestUsualLabelsAreThoseThatWouldBeBuilt(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	texts := []string{"", "__name__", "__name__", "A", "a", "b", "é", "\xc3", "\xa9", strings.Repeat("x", 127), strings.Repeat("y", 128)}
	usual := 0
	for range 50_000 {
		list := make([]labels.Label, r.IntN(4))
		for i := range list {
			list[i] = labels.Label{Name: texts[r.IntN(len(texts))], Value: texts[r.IntN(len(texts))]}
		}
		got, ok := usualLabels(list)
		if !ok {
			continue
		}
		usual++
		want, named, err := validLabels(slices.Clone(list), new(labels.ScratchBuilder))
		require.NoError(t, err)
		require.True(t, named)
		require.Equal(t, want, got)
	}
	require.Greater(t, usual, 1000)
}
