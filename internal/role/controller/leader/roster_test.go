package leader

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
)

func TestAFleetThatStartsTogetherIsGivenTime(t *testing.T) {
	for _, c := range []struct {
		name           string
		nodes          int
		joined         bool
		later, silence time.Duration
		down           int
	}{
		{"a large cold start", 1000, false, 0, 30 * time.Second, 0},
		{"and nodes that stay silent", 1000, false, 0, time.Minute, 1000},
		{"once it is over", 1000, false, startingFor, DownAfter, 1000},
		{"after an election", 1000, true, 0, DownAfter, 1000},
		{"a small cold start", 50, false, 0, DownAfter, 50},
	} {
		l := New(Config{}, time.Now(), feed.Empty(), 0, nil)
		m := &cluster.Map{Members: map[cluster.ID]cluster.Member{}}
		for i := range c.nodes {
			mb := cluster.Member{ID: cluster.ID(fmt.Sprint("n", i)), Role: cluster.Node, State: cluster.Up}
			l.Beat(time.Now(), controlapi.Beat{From: controlapi.From{ID: mb.ID}, Member: mb, Joined: c.joined})
			m.Members[mb.ID] = mb
		}
		l.awake = time.Now().Add(c.later)
		l.roster(l.awake.Add(c.silence), m, nil)
		down := 0
		for id := range m.Members {
			if !m.Live(id) {
				down++
			}
		}
		require.Equal(t, c.down, down, c.name)
	}
}
