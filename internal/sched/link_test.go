package sched

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
)

// Panels of 10 MB and 200 MB ask 120 MB a second of a link that carries 100, and the small ones alone would fill it.
func TestAFullLinkStarvesNoReplyAndTellsItsBacklog(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const mb = 1_000_000
		type query struct {
			Transfer
			rank  Rank
			left  int
			began time.Time
		}
		var link Link
		var waiting []*query
		ask := func(size int) {
			q := &query{Transfer: link.Begin(Fresh), left: size, began: time.Now()}
			q.rank, waiting = q.Add(size, size), append(waiting, q)
		}
		for tick := range 3000 {
			if tick%10 == 0 {
				ask(10 * mb)
			}
			if tick%1000 == 0 {
				ask(200 * mb)
			}
			time.Sleep(10 * ms)
			q := slices.MinFunc(waiting, func(a, b *query) int { return cmp.Compare(a.rank.End, b.rank.End) })
			q.Arrived(mb)
			if q.left == mb {
				waiting = slices.DeleteFunc(waiting, func(o *query) bool { return o == q })
			}
			q.left -= mb
		}
		require.Less(t, time.Since(waiting[0].began), 25*time.Second, "the first large panel never came")
		require.InDelta(t, 6, link.Delay(Fresh, 200*mb).Seconds(), 0.1)
		require.Less(t, link.Delay(Fresh, mb), time.Second)
		require.Zero(t, link.Delay(Established, 200*mb))
		for _, q := range waiting {
			q.End()
		}
		require.Zero(t, link.queues[1].left+time.Duration(link.queues[1].jobs))
	})
}
