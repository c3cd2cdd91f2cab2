package mirror

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/register"
)

type doubtingShard struct {
	fixedShard
	inDoubt bool
}

func (s *doubtingShard) Changes(ctx context.Context, since uint64) (register.Changes, error) {
	c, err := s.fixedShard.Changes(ctx, since)
	c.InDoubt = s.inDoubt
	return c, err
}

func TestAVersionInDoubtIsShownButNeverKept(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		confirmed := register.Register{Key: "group", Version: 1, Value: []byte("confirmed")}
		cutOff := register.Register{Key: "group", Version: 2, Value: []byte("cut off")}
		shard := &doubtingShard{fixedShard{Register: cutOff}, true}
		m := New(shard, func(string) {})
		require.NoError(t, m.Sync(t.Context()))
		require.Equal(t, []register.Register{cutOff}, m.List(""))
		require.True(t, m.WasInStep())
		saved, _ := m.Save(0)
		require.Empty(t, saved)

		shard.Register, shard.inDoubt = confirmed, false
		require.NoError(t, m.Sync(t.Context()))
		require.Equal(t, confirmed, m.Get("group"))
		select {
		case put := <-m.queued:
			t.Fatalf("it writes %q again", put.Value)
		case <-time.After(time.Minute):
		}
	})
}
