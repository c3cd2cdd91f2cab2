package summary

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/plan/leaf"
)

func TestKnownAnErrorFromTheBucketCostsASummaryItsRecentStepsToo(t *testing.T) {
	w, bucket := remoteWorld(t)
	requests := bucket.Requests()
	bucket.OnOpen(func(context.Context) error { return errors.New("it is down") })
	l := overTime("sum_over_time(_[2h])", 2*hour, leaf.Sum)
	id := w.add(l, days(3))
	coversLocalSteps := func() bool { return w.read(id, l, w.last(10*hour, 10*minute)).whole() }

	w.tick(t.Context())
	hadCovered := false
	for bucket.Requests() == requests { // It warms from the newest step back.
		hadCovered = coversLocalSteps()
		require.True(t, w.warmOnce(t.Context()))
	}
	require.True(t, hadCovered)
	var broken error
	if !coversLocalSteps() {
		broken = errors.New("it no longer covers steps whose samples are all local")
	}
	knownbug.Open(t, "bucket-error-costs-coverage", broken)
}
