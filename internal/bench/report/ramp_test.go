package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARampClosesInOnTheLimit(t *testing.T) {
	search := func(limit float64, delay time.Duration) (r Ramp) {
		for rate := 4000.0; len(r) < 7; rate = r.Next() {
			s := Step{PerMinute: rate}
			s.Waits.Add(time.Duration(rate/limit*float64(time.Second)), "", false)
			s.SendDelay.Add(delay, "", false)
			r = append(r, s)
		}
		return r
	}
	require.Equal(t, "90510, not 107635", search(100_000, 0).String())
	require.Equal(t, "1477, not 1542", search(1500, 0).String())
	require.Equal(t, "under 62", search(1, 0).String())
	require.Equal(t, "at least 16384000", search(1e9, 0).String())
	require.Equal(t, "at least 90510: the benchmark was the limit", search(100_000, time.Second).String())
}

func TestAStepWithFailuresOrLateWritesDoesNotHold(t *testing.T) {
	var s Step
	for i := range 100 {
		s.Waits.Add(time.Millisecond, "", i == 0)
	}
	require.True(t, s.Held())
	s.WritesBehind = true
	require.Equal(t, "writes fell behind", s.Verdict())
	s.WritesBehind = false
	s.Waits.Add(time.Millisecond, "", true)
	require.Equal(t, "too slow", s.Verdict())
}
