package route

import (
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/suite"
)

// "\xc3" and "\xa9" are the halves of é, which a name and its value must not make between them.
func TestSortedLabelsAreJudgedAsOthersAre(t *testing.T) {
	r := suite.Rand(t)
	texts := []string{"", "a", "b", "c", "é", "d\xc3", "\xa9", strings.Repeat("e", 127), strings.Repeat("é", 64), strings.Repeat("f", 0xa9)}
	var scratch []byte
	for range 5000 {
		list := make([]labels.Label, r.IntN(4))
		for i := range list {
			list[i] = labels.Label{Name: texts[r.IntN(len(texts))], Value: texts[r.IntN(len(texts))]}
		}
		got, _, err := validLabels(slices.Clone(list), &scratch)
		slices.SortFunc(list, func(x, y labels.Label) int { return strings.Compare(x.Name, y.Name) })
		require.Equal(t, checkLabels(list), err)
		if err == nil {
			require.Equal(t, labels.New(list...).WithoutEmpty(), got)
		}
	}
}
