package mirror

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/register"
)

// fixedShard has one register, and takes no puts.
type fixedShard struct {
	Shard
	register.Register
}

func (s fixedShard) Changes(context.Context, uint64) (register.Changes, error) {
	c := register.Changes{Revision: 1, Registers: []register.Register{s.Register}}
	c.Sum.Toggle(s.Key, s.Version)
	return c, nil
}

func TestACopyIsAsOldAsItsLastRead(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		shard := fixedShard{Register: register.Register{Key: "quotas", Version: register.Version(0).Next(time.Now(), 1), Value: []byte("{}")}}
		first, second := New(shard, func(string) {}), New(shard, func(string) {})
		require.NoError(t, first.Sync(t.Context()))
		old, mark := first.Save(0)

		time.Sleep(register.TombstoneLife + time.Hour)
		require.Error(t, second.Load(old))
		require.False(t, second.WasInStep())

		require.NoError(t, first.Sync(t.Context()))
		recent, _ := first.Save(mark)
		require.NoError(t, second.Load(recent))
		require.Equal(t, shard.Register, second.Get("quotas"))
		require.True(t, second.WasInStep())
	})
}
