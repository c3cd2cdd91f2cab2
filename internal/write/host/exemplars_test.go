package host

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/exemplar"
)

func TestEveryShardKeepsTheExemplarsThatItsSmallestHolderHasRoomFor(t *testing.T) {
	const budget, shards = 30_000, 3
	r := newRig(t, 3, shards, nil)
	r.heal()
	r.kill(0)
	r.nodes[0].maxExemplarBytes = budget
	r.start(0)
	r.heal()
	var now int64
	r.eventually("each shard has its part of the small node's budget", func() bool {
		fair := true
		for _, id := range r.shards() {
			series := exemplar.Series{Labels: labels.FromStrings("__name__", "m")}
			for range 2000 {
				now++
				series.Records = series.Records.Append(exemplar.Exemplar{T: now, V: 1}, 0)
			}
			var b batch.Builder
			b.Exemplars(series)
			r.send(batch.Frame{{Shard: id, Data: b.Append(nil)}})
			sh := r.held(0, id)
			require.NotNil(t, sh)
			fair = fair && sh.ExemplarBytes() <= budget/shards*11/10 && sh.ExemplarBytes() >= budget/shards/2
		}
		return fair
	})
}

func TestShardsThatFillInTurnGiveUpRoomBeforeTheirSweep(t *testing.T) {
	const budget, shards = 60_000, 16
	r := newRig(t, 1, shards, nil)
	r.heal()
	r.kill(0)
	r.nodes[0].maxExemplarBytes = budget
	r.start(0)
	r.heal()
	for _, id := range r.shards() {
		series := exemplar.Series{Labels: labels.FromStrings("__name__", "m")}
		for at := range int64(4000) {
			series.Records = series.Records.Append(exemplar.Exemplar{T: at, V: 1}, 0)
		}
		var b batch.Builder
		b.Exemplars(series)
		r.eventually("the shard has exemplars", func() bool {
			r.send(batch.Frame{{Shard: id, Data: b.Append(nil)}})
			return r.held(0, id).ExemplarBytes() > 0
		})
	}
	r.eventually("the node is near its budget", func() bool {
		var held int64
		for _, id := range r.shards() {
			held += r.held(0, id).ExemplarBytes()
		}
		return budget/2 <= held && held <= budget*5/4
	})
}
