package leader_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

func TestEveryoneLearnsHowFarMostNodesClocksAreFromItsOwn(t *testing.T) {
	const day = 24 * time.Hour
	w := newWorld(t, 3)
	ahead := map[cluster.ID]time.Duration{"n0000": day, "n0001": day + time.Second, "n0002": -5 * day, "g": -2 * day}
	w.tune = func(b *controlapi.Beat) {
		b.Clock = w.now.Add(ahead[b.ID]).UnixMilli()
		if b.ID == "g" {
			b.Member.Role = cluster.Gateway
		}
	}
	w.ids, w.have["g"] = append(w.ids, "g"), w.log.Stamp()
	w.pass(3 * time.Second)
	for id, want := range map[cluster.ID]time.Duration{"n0000": 0, "n0001": 0, "g": 3 * day} {
		reply, _ := w.beat(id)
		require.Equal(t, want, reply.Skew, id)
	}
	require.Equal(t, day, w.Fleet().Skew)
}

func TestOneWrongClockOfTwoThatAnswerMovesNobody(t *testing.T) {
	w := newWorld(t, 3)
	w.tune = func(b *controlapi.Beat) {
		b.Clock = w.now.UnixMilli()
		if b.ID == "n0000" {
			b.Clock += (48 * time.Hour).Milliseconds()
		}
	}
	w.pass(3 * time.Second)
	w.ids = w.ids[:2]
	w.pass(time.Minute)
	reply, _ := w.beat("n0001")
	require.Zero(t, reply.Skew)
	reply, _ = w.beat("n0000")
	require.Equal(t, -48*time.Hour, reply.Skew)
}
