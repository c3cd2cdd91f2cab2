package report

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheTimelineOfPartsKeepsEachWaitAtItsTime(t *testing.T) {
	start := time.UnixMilli(1_000_000)
	setup := Setup{From: start.UnixMilli(), To: start.Add(time.Minute).UnixMilli(), Of: 2}
	whole, other := New(setup, 1), New(setup, 2)
	whole.Add(Panel, start.Add(9*time.Second), time.Millisecond, "summary", false)
	other.Add(Panel, start.Add(19*time.Second), time.Millisecond, "exact", false)
	other.Add(Panel, start.Add(20*time.Second), 0, "", true)

	data, err := json.Marshal(other)
	require.NoError(t, err)
	read, err := decode(data)
	require.NoError(t, err)
	require.NoError(t, whole.Merge(read))

	early, late := whole.During(Panel, 0, 20*time.Second), whole.During(Panel, 20*time.Second, 40*time.Second)
	require.Equal(t, []int{2, 0, 1, 1}, []int{early.Count, early.Failed, late.Count, late.Failed})
	require.InDelta(t, 0.5, early.Share("summary"), 1e-9)
	require.Equal(t, 3, whole.Class(Panel).Count)
}
