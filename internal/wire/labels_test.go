package wire

import (
	"strings"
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

func TestLabelsOfEveryLengthComeBackAsPrometheusBuildsThem(t *testing.T) {
	for _, n := range []int{0, 127, 128, 254, 255, 256, 1 << 14, 1 << 16} {
		long := strings.Repeat("x", n)
		lset := labels.FromStrings("a", long, "b"+long, "c")
		r := NewReader(AppendLabels(nil, lset))
		require.Equal(t, lset, r.Labels())
		require.NoError(t, r.Done())
		require.EqualValues(t, lset.ByteSize(), FlatSize("a")+FlatSize(long)+FlatSize("b"+long)+FlatSize("c"))
	}
}

func TestALabelHasOneEncoding(t *testing.T) {
	r := NewReader([]byte{1, 0x81, 0, 'a', 1, 'b'})
	r.SkipLabels()
	require.ErrorIs(t, r.Err(), ErrMalformed)
}
