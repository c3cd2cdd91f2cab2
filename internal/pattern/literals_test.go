package pattern_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/pattern"
)

func TestALiteralCostsEachByteOnlyAsOftenAsItOverlapsItself(t *testing.T) {
	var pods []string
	for i := range uint64(300) {
		pods = append(pods, fmt.Sprintf("checkout-%x", (i+1)*0x9e3779b97f4a7c15))
	}
	require.Less(t, pattern.Of(".*("+strings.Join(pods, "|")+").*").PerByte, 6*len(pods))
	require.GreaterOrEqual(t, pattern.Of(".*"+strings.Repeat("a", 1000)+"b").PerByte, 1000)
	require.GreaterOrEqual(t, pattern.Of(".*"+strings.Repeat("ab", 500)).PerByte, 500)
}
