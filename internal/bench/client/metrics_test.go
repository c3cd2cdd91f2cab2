package client

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMetricsAreFoundByTheirWholeName(t *testing.T) {
	m, err := ParseMetrics([]byte("# TYPE a counter\na{y=\"b c\",x=\"1\"} 2\na{x=\"2\"} 3\na_total 1e3\nunknown NaN\n"))
	require.NoError(t, err)
	require.Equal(t, []float64{2, 1000}, []float64{m[`a{x="1", y="b c"}`], m["a_total"]})
	require.True(t, math.IsNaN(m["unknown"]))
	sum, err := m.Sum("a")
	require.NoError(t, err)
	require.EqualValues(t, 5, sum)
	_, err = m.Sum("a_")
	require.Error(t, err)
}
