package gateway

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/register"
	"harborline.example/tidemark/internal/rules/repair"
	"harborline.example/tidemark/internal/tenant"
)

func TestAMarkIsWholeOnlyIfNothingHasBeenDeletedOrLost(t *testing.T) {
	logAt := func(epoch uint32) []byte {
		return shardapi.AppendAsks(nil, []shardapi.Ask{{Since: cluster.Position{Epoch: epoch, Index: 10 * uint64(epoch)}}})
	}
	for name, c := range map[string]struct {
		earlier            []byte
		epoch              uint32 // of the log
		view               cluster.View
		deleted            []repair.Deletion
		failure            error
		isWhole, isRefused bool
	}{
		"no change":                    {earlier: logAt(3), epoch: 3, view: cluster.View{Epoch: 3, LastFresh: 1}, isWhole: true},
		"a failover":                   {earlier: logAt(3), epoch: 5, view: cluster.View{Epoch: 5, LastFresh: 1}, isWhole: true},
		"a loss before the mark":       {earlier: logAt(5), epoch: 5, view: cluster.View{Epoch: 5, LastFresh: 4}, isWhole: true},
		"a loss of only later entries": {earlier: logAt(3), epoch: 5, view: cluster.View{Epoch: 5, LastFresh: 3}},
		"a deletion":                   {earlier: logAt(3), epoch: 3, view: cluster.View{Epoch: 3, LastFresh: 1}, deleted: []repair.Deletion{{}}},
		"no mark":                      {epoch: 3, view: cluster.View{Epoch: 3, LastFresh: 1}},
		"a map that may lack a loss":   {earlier: logAt(3), epoch: 5, view: cluster.View{Epoch: 3, LastFresh: 1}, isRefused: true},
		"a log that has not opened":    {earlier: logAt(3), epoch: 3, view: cluster.View{Epoch: 5, LastFresh: 4}, isRefused: true},
		"a shard that is down":         {earlier: logAt(3), failure: fault.Refused("no primary"), isRefused: true},
	} {
		m := &cluster.Map{Levels: cluster.Levels{Reached: level.Grown}, Shards: []cluster.Shard{{View: c.view}}}
		l := importLedgers{
			layout: func() *cluster.Map { return m },
			look: func(_ context.Context, _ string, watches []repair.Watch) []repair.Changes {
				require.Equal(t, c.earlier, watches[0].Cursor, name)
				return []repair.Changes{{Err: c.failure, Cursor: logAt(c.epoch), Deleted: c.deleted}}
			},
		}
		now, err := l.mark(t.Context(), tenant.Default, c.earlier)
		require.Equal(t, c.isRefused, err != nil, name)
		require.Equal(t, c.isWhole, now.IsWhole, name)
	}
}

func TestTheTenantWithTheMostLedgersGivesWay(t *testing.T) {
	now, content := time.UnixMilli(1_800_000_000_000), make([]byte, mostLedgerBytes)
	var all []register.Register
	save := func(key string, size int) (forgotten []string, fits bool) {
		now = now.Add(time.Second)
		forgotten, fits = makeRoom(all, ledgerPrefix+key, size, now)
		all = slices.DeleteFunc(all, func(one register.Register) bool {
			return slices.Contains(forgotten, one.Key) || (fits && one.Key == ledgerPrefix+key)
		})
		if fits {
			all = append(all, register.Register{Key: ledgerPrefix + key, Version: register.Version(0).Next(now, 0), Value: content[:size]})
		}
		return forgotten, fits
	}
	requireSaved := func(key string, size int, forgotten ...string) {
		t.Helper()
		gone, fits := save(key, size)
		require.True(t, fits, key)
		require.Equal(t, forgotten, gone, key)
	}
	const room = mostLedgersBytes / mostLedgerBytes
	requireSaved("bank/oldest", mostLedgerBytes)
	for i := range room - 1 {
		requireSaved(fmt.Sprint("shop/", i), mostLedgerBytes)
	}
	requireSaved("shop/0", mostLedgerBytes)
	requireSaved("shop/more", mostLedgerBytes, "import/shop/1")
	requireSaved("post/small", 6, "import/shop/2")
	requireSaved("bank/large", mostLedgerBytes, "import/shop/3")

	now = now.Add(ledgerLife)
	forgotten, _ := save("team0/only", mostLedgerBytes)
	require.Len(t, forgotten, room)
	for i := 1; i < room; i++ {
		requireSaved(fmt.Sprintf("team%d/only", i), mostLedgerBytes)
	}
	requireSaved("post/small", 6, "import/team0/only")
}
