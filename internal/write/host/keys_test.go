package host

import (
	"context"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/write/keys"
)

func useKeys(m *cluster.Map) {
	m.Reached = level.Grown
	m.KeySecret = "secret"
}

func keyOf(name string) batch.SeriesKey {
	return keys.NewHasher("secret").Labels(labels.FromStrings("__name__", name)).Series()
}

// keyedFrame has one sample of a metric's only series, for shard 0.
func keyedFrame(name string, t int64, v float64, lessons ...batch.Lesson) []byte {
	var b batch.Builder
	b.Float(batch.KeyedRef(keyOf(name).Short, 0), t, v)
	sent := batch.Keys{Checks: []uint64{keys.Term(keyOf(name).Tail, 0, 0)}, Lessons: lessons}
	return sent.Append(batch.Frame{{Data: b.Append(nil)}}.Append(nil))
}

func (r *rig) commitKeyed(frame []byte) batch.Outcome {
	var reply batch.Reply
	r.eventually("the keyed entry commits", func() bool {
		m := r.control.Map()
		b, err := r.pool.Call(context.Background(), m.Members[m.Shards[0].View.Primary].Address, batch.WriteMethod, frame)
		return err == nil && reply.Decode(b) == nil && reply[0].Status == batch.Committed
	})
	return reply[0]
}

func TestANewPrimaryRecallsKeysAndAsksForNewsUntilItIsTold(t *testing.T) {
	r := newRig(t, 3, 1, nil)
	r.control.edit(useKeys)
	r.write()
	unknown := []batch.Reject{{Cause: batch.UnknownRef}}
	first := r.commitKeyed(keyedFrame("m", 1, 1))
	require.Equal(t, unknown, first.Result.Rejects)
	require.True(t, first.StoredNothing())
	r.commit(batch.Entry{Data: sampleEntry("m", 1)})
	var load batch.Builder
	load.From(batch.Sender{Replica: batch.History})
	load.Float(load.Define(labels.FromStrings("__name__", "loaded")), 1, 1)
	r.commit(batch.Entry{Data: load.Append(nil)})

	for i, n := range r.nodes {
		if n.id == r.control.Map().Shards[0].View.Primary {
			r.kill(i)
			break
		}
	}
	out := r.commitKeyed(keyedFrame("m", 2, 2))
	require.Empty(t, out.Result.Rejects)
	require.NotZero(t, out.Recall)
	require.Equal(t, unknown, r.commitKeyed(keyedFrame("loaded", 2, 2)).Result.Rejects, "its first sender must meet the quota")
	require.Equal(t, []batch.Reject{{Cause: batch.Conflict}}, r.commitKeyed(keyedFrame("m", 1, 5)).Result.Rejects)

	require.NotZero(t, r.commitKeyed(keyedFrame("m", 3, 3, batch.Lesson{Recall: out.Recall + 2})).Recall)
	r.eventually("the primary of the moment has been told", func() bool {
		out = r.commitKeyed(keyedFrame("m", 4, 4, batch.Lesson{Recall: out.Recall}))
		return out.Recall == 0
	})
}

func TestAReturningNodeHasItsKeysBeforeItLeads(t *testing.T) {
	r := newRig(t, 3, 1, nil)
	r.control.edit(useKeys)
	r.write()
	r.commit(batch.Entry{Data: sampleEntry("m", 1)})
	r.kill(0)
	r.write()
	r.control.down.Store(true) // so that it cannot be given the lead
	r.start(0)
	r.eventually("it has recalled both series", func() bool { return r.host(0).knownKeys() == 2 })
	require.NotEqual(t, r.nodes[0].id, r.control.Map().Shards[0].View.Primary)

	r.control.down.Store(false)
	r.heal()
	out := r.commitKeyed(keyedFrame("m", 2, 2))
	require.Empty(t, out.Result.Rejects)
	require.NotZero(t, out.Recall)
}

func TestKeysThatWereRecalledAheadAreRecalledAgainIfTheShardHasGrown(t *testing.T) {
	r := newRig(t, 1, 1, nil)
	r.control.edit(useKeys)
	r.write()
	early := r.host(0).freshKeys(r.control.Map(), r.host(0).slots.find(0))
	require.Equal(t, 1, early.Len())
	r.commit(batch.Entry{Data: sampleEntry("m", 1)})
	require.Empty(t, r.commitKeyed(keyedFrame("m", 2, 2)).Result.Rejects)
}
