package report

import (
	"encoding/json"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// part returns a report with waits of first, first+1, ... last milliseconds.
func part(index, first, last int) *Report {
	r := New(Setup{To: 10_000, Of: 2}, index)
	for ms := first; ms <= last; ms++ {
		r.Class(Panel).Add(time.Duration(ms)*time.Millisecond, "summary", false)
	}
	r.Processes = []Process{{Host: "a", PID: 1, Role: "node", CPUSeconds: 5}, {Host: "a", PID: 10 + index, Role: SelfRole, CPUSeconds: 9}}
	return r
}

func TestFailuresCountAsSlowest(t *testing.T) {
	l := part(1, 1, 98).Class(Panel)
	l.Add(time.Microsecond, "", true)
	l.Add(time.Microsecond, "", true)
	ms, failed := l.Millis(0.98)
	require.InEpsilon(t, 98, ms, 0.011)
	require.False(t, failed)
	ms, failed = l.Millis(0.99)
	require.Equal(t, 30_000.0, ms)
	require.True(t, failed)
	require.Equal(t, 0.98, l.Share("summary"))
}

func TestPartsMergeThroughJSON(t *testing.T) {
	data, err := json.Marshal(part(2, 501, 1000))
	require.NoError(t, err)
	second, err := decode(data)
	require.NoError(t, err)
	whole := part(1, 1, 500)
	require.NoError(t, whole.Merge(second))
	require.Equal(t, part(1, 1, 1000).Classes, whole.Classes)
	cores, _, processes := whole.Usage("")
	require.Equal(t, 0.5, cores, "a process that both parts saw counts once, and the benchmark not at all")
	require.Equal(t, 1, processes)

	require.ErrorContains(t, whole.Merge(second), "twice")
	require.ErrorContains(t, whole.Merge(New(Setup{To: 1}, 3)), "different runs")
}

func FuzzDecode(f *testing.F) {
	data, _ := json.Marshal(part(1, 1, 3))
	f.Add(data)
	f.Add([]byte(`{"run":{"version":1,"classes":{"panel":null},"slowest":[{}]}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := decode(data); err == nil {
			require.Equal(t, Version, r.Version)
			r.Print(io.Discard)
		}
	})
}

func TestARunFailsIfASenderOfAnyPartFellBehind(t *testing.T) {
	whole, part := New(Setup{}, 0), New(Setup{}, 1)
	whole.Writes.LagMillis = 5000
	require.NoError(t, whole.Pace())
	part.Writes.LagMillis = 5100
	require.NoError(t, whole.Merge(part))
	require.ErrorContains(t, whole.Pace(), "5.1 s behind")
}
