package gather_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/leaf"
	"harborline.example/tidemark/internal/rpc"
)

// offering is a fleet whose nodes offer their replies one after another.
type offering struct {
	*fleet
	sizes          []int // in the order of the calls
	calls, fetched atomic.Int32
}

func (o *offering) Start(addr string, m rpc.Method, frame []byte, offered func(rpc.Offer), done func([]byte, error)) func() {
	n := int(o.calls.Add(1))
	timer := time.AfterFunc(time.Duration(n)*time.Millisecond, func() {
		offered(rpc.Offer{Size: o.sizes[n-1], Fetch: func() {
			o.fetched.Add(1)
			o.fleet.Start(addr, m, frame, nil, done)
		}})
	})
	return func() { timer.Stop() }
}

func TestRepliesThatCannotFitAreNeverFetched(t *testing.T) {
	const mb, room = 1 << 20, 100 << 20
	for name, c := range map[string]struct {
		sizes []int
		fits  bool
	}{
		"small":               {[]int{mb, mb, mb}, true},
		"only the first huge": {[]int{90 * mb, mb, mb}, true},
		"too large together":  {[]int{40 * mb, 40 * mb, 40 * mb}, false},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, f *fleet) {
				pool, charged, g := &offering{fleet: f, sizes: c.sizes}, 0, leaf.Instant(1000)
				q := gather.Query{Reads: []gather.Read{{Leaf: sumOf("a"), Grid: g, Cover: g}}, Room: room, Charge: func(bytes int) error {
					if charged += bytes; charged > room {
						return fault.Limit("too large")
					}
					return nil
				}}
				answers, _, err := gather.New(gather.Config{Source: f, Pool: pool}).Leaves(t.Context(), f.Map(), f.p, q)
				require.Less(t, charged, mb, "a reservation was kept")
				require.GreaterOrEqual(t, charged, 0)
				if c.fits {
					require.NoError(t, err)
					require.EqualValues(t, whole, answers[0].Result.Matrix[0].Floats[0].F)
				} else {
					require.Equal(t, fault.KindLimit, fault.KindOf(err))
					require.Zero(t, pool.fetched.Load())
				}
			})
		})
	}
}
