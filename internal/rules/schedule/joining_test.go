package schedule

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASilenceLastsWhileAnotherKeepsItsSendersFromTrying(t *testing.T) {
	first, second := FailedWrites(0, 20_000), FailedWrites(26_000, 66_000)
	joined, _ := Lasting([]Silence{first, second}, 70_000)
	require.Equal(t, Silence{0, second.Until}, joined)

	later := second.Shift(minute)
	joined, _ = Lasting([]Silence{first, later}, 130_000)
	require.Equal(t, later, joined, "its senders had had their time")

	var loop []Silence
	for at := int64(0); at < 60*minute; at += 40_000 {
		loop = append(loop, first.Shift(at))
		joined, _ = Lasting(loop, at+20_000)
		require.LessOrEqual(t, joined.Until-joined.Since, MaxJoined)
	}
}

func TestTheCalmBetweenOutagesProlongsNoHold(t *testing.T) {
	var u Uptime
	var at int64
	for _, calm := range []int64{8, 8, 15, 25, 35, 45, 60} {
		u.Outages = append(u.Outages, Outage{Start: at, End: at + 7*second})
		at += (7 + calm) * second
	}
	u.LastBeat = at
	require.Empty(t, u.Unsettled(0, at, false), "the last outage of 7 s was a minute ago")

	u.LastBeat = 40 * second
	u.Outages = u.Outages[:3]
	require.Equal(t, u.Outages[2].End, u.Unsettled(0, u.LastBeat, false)[0].End, "senders had no time between these")
}
