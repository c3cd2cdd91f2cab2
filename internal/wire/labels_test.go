package wire

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harborline.example/tidemark/internal/suite"
)

func TestCopiedLabelsAreThoseThatWouldBeBuilt(t *testing.T) {
	suite.Check(t, func(t *rapid.T) {
		text := rapid.OneOf(rapid.StringN(0, 5, -1), rapid.StringOfN(rapid.Just('x'), 120, 260, -1))
		ls := labels.FromMap(rapid.MapOfN(text, text, 0, 3).Draw(t, "labels"))
		encoded := AppendLabels(nil, ls)
		require.Equal(t, appendEachLabel(nil, ls), encoded)
		require.Equal(t, ls, NewReader(encoded).Labels())
		require.Equal(t, ls, buildLabels(NewReader(encoded).SkipLabels()))
	})
}
