package host

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheLogsLimitFollowsTheSeriesAndFallsOnlyWithTheLog(t *testing.T) {
	const most = 6 << 30
	var l logLimit
	for _, step := range []struct{ series, size, want int64 }{
		{0, 0, minLogBytes},
		{0, 5 << 30, minLogBytes}, // a log that runs away does not raise it
		{12e6, 0, 12e6 * logBytesPerSeries},
		{1e9, 0, most},
		{0, 3 << 30, 2 << 30},
		{0, 1 << 20, minLogBytes},
	} {
		l.follow(step.series, step.size, most)
		require.Equal(t, step.want, l.Load(), "%+v", step)
	}
}
