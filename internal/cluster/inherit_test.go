package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARestoreKeepsALongerRetentionThatACommandHasSet(t *testing.T) {
	const day = 24 * time.Hour
	for command, want := range map[time.Duration]time.Duration{0: 2 * day, day: 2 * day, 7 * day: 7 * day, 400 * day: 400 * day} {
		m := new(Map)
		m.SettleRetention(nil)
		if command > 0 {
			m.SetRetention(command, UndoLowering)
		}
		m.Inherit(Settings{Retention: (2 * day).Milliseconds()})
		require.Equal(t, want.Milliseconds(), m.Retention, command)
		require.Zero(t, m.Lowering)
	}
}

func TestARestoreKeepsAPendingLoweringAsFarAsTheFlagsAllow(t *testing.T) {
	for flag, want := range map[int64]Lowering{0: {To: 30, Due: 9}, 90: {To: 90, Due: 9}, 400: {}} {
		m := &Map{Members: map[ID]Member{"a": {RetentionFlag: flag}}}
		m.Inherit(Settings{Retention: 400, Lowering: Lowering{To: 30, Due: 9}})
		require.EqualValues(t, 400, m.Retention)
		require.Equal(t, want, m.Lowering)
	}
}
