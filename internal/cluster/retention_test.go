package cluster

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const day = 24 * time.Hour

// withFlags returns the map that follows old once the controllers a, b, ... have shown these flags.
func withFlags(old *Map, flags ...time.Duration) *Map {
	m := &Map{Members: map[ID]Member{}}
	if old != nil {
		m = old.Clone()
	}
	for i, flag := range flags {
		m.Members[ID(rune('a'+i))] = Member{Role: Controller, RetentionFlag: flag.Milliseconds()}
	}
	m.SettleRetention(old)
	return m
}

func kept(m *Map) time.Duration { return time.Duration(m.Retention) * time.Millisecond }

func TestAFlagSetsOrRaisesTheRetentionAndNeverLowersIt(t *testing.T) {
	require.Equal(t, DefaultRetention, kept(withFlags(nil, 0, 0, 0)))
	require.Equal(t, time.Hour, kept(withFlags(nil, 0, time.Hour, 0)))
	m := withFlags(nil, 6*time.Minute, 30*day, 30*day)
	require.Equal(t, 30*day, kept(m))
	require.Equal(t, 30*day, kept(withFlags(m, 6*time.Minute, time.Hour, 0)))
	require.Equal(t, 60*day, kept(withFlags(m, 0, 0, 60*day)))
}

func TestANewControllerWithTheOthersFlagDoesNotUndoACommand(t *testing.T) {
	m := withFlags(nil, 30*day, 30*day)
	m.SetRetention(7*day, 0)
	require.Equal(t, 7*day, kept(withFlags(m, 30*day, 30*day, 30*day)))
}

func TestALoweringWaitsForADayAndCanBeUndone(t *testing.T) {
	m := withFlags(nil, 30*day)
	m.Clock = 1_800_000_000_000
	m.SetRetention(7*day, UndoLowering)
	m.Clock += day.Milliseconds() - 1
	m = withFlags(m, 30*day)
	require.Equal(t, 30*day, kept(m))

	undone, softened := m.Clone(), withFlags(m, 10*day)
	undone.SetRetention(30*day, UndoLowering)
	for from, want := range map[*Map]time.Duration{m: 7 * day, undone: 30 * day, softened: 10 * day} {
		from.Clock++
		require.Equal(t, want, kept(withFlags(withFlags(from))))
	}
	require.Equal(t, 7*day, kept(withFlags(withFlags(m), 30*day)), "the flag that was left in place")

	m.Ballot = m.Ballot.Next(0) // an old log that has led since
	require.Equal(t, undone.Keeping, Merge(m, undone).Keeping)
}

func TestAnUpgradeKeepsAllThatTheClusterHad(t *testing.T) {
	for _, stored := range []string{`"retention":31536000000,`, ``} {
		var m Map
		require.NoError(t, json.Unmarshal([]byte(`{`+stored+`"members":{},"clock":1831536000000,"floor":1800000000000}`), &m))
		require.Equal(t, 365*day, kept(withFlags(&m, 0)))
		require.Equal(t, 365*day, kept(withFlags(&m, 6*time.Minute)))
		require.Equal(t, 400*day, kept(withFlags(&m, 0, 400*day)))
	}
}
