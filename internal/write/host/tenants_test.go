package host

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/write/quota"
)

func TestRoomIsSharedByTenant(t *testing.T) {
	t.Parallel()
	require.True(t, newRig(t, 1, 1, nil).host(0).exemplarRoom(0).ByTenant)
}

func TestAFullNodeRefusesNoSeriesThatHasMovedAway(t *testing.T) {
	s, now := storetest.NewStore(t), time.Now().UnixMilli()
	shards := []*storetest.Shard{storetest.Open(t, s, 0), storetest.Open(t, s, 1), storetest.Open(t, s, 2)}
	mover := storetest.Mover{
		Shard:     func(id cluster.ShardID) *storetest.Shard { return shards[id] },
		Directory: cluster.NewDirectory(placement.Layout{Shards: 3, Spread: 1}),
	}
	moved := labels.FromStrings("__name__", "moved", "pod", "a")
	home, _ := mover.Directory.ShardOf(moved)
	source := shards[home]
	source.Append(moved, now, 1)
	source.Entry(sampleEntry("first", now))
	source.Entry(sampleEntry("second", now))
	mover.Widen("moved", placement.Shape{Bands: 2, Rows: 1}, []cluster.ShardID{(source.ID + 1) % 3, (source.ID + 2) % 3})

	l, _ := limitOf(2, source.Shard)
	for name, isRefused := range map[string]bool{"third": true, "moved": false} {
		_, cut, _ := l.vet(source.Shard, sampleEntry(name, now+1), batch.Outline{Defines: 1}, quota.Ceiling{})
		require.Equal(t, isRefused, cut != nil, name)
	}
}
