package operate

import (
	"fmt"
	"io"
	"math"
	"net"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

// cuttable drops what is written to it once isCut is set.
type cuttable struct {
	io.Writer
	isCut *atomic.Bool
}

func (c cuttable) Write(data []byte) (int, error) {
	if c.isCut.Load() {
		return len(data), nil
	}
	return c.Writer.Write(data)
}

// relayTo returns an address whose connections lead to another, and fall silent once isCut is set.
func relayTo(t *testing.T, address string, isCut *atomic.Bool) string {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, listener.Close()) })
	pass := func(from, to net.Conn) {
		_, _ = io.Copy(cuttable{to, isCut}, from) // It ends when either member does.
		_ = to.Close()
	}
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			callee, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
			if err != nil {
				_ = caller.Close()
				continue
			}
			go pass(caller, callee)
			go pass(callee, caller)
		}
	}()
	return listener.Addr().String()
}

// Both gateways stay up in the map, so the one that is not the tenant's home stands in for as long as the partition lasts.
func TestAPartitionBetweenGatewaysCostsARolloutNothingAndHoldsARunaway(t *testing.T) {
	rig.Parallel(t)
	const quota = 100
	c := rig.Start(t, rig.Options{Nodes: 1, Gateways: 2})
	var isCut atomic.Bool
	for _, gateway := range c.Gateways {
		gateway.Args = append(gateway.Args, "--advertise", relayTo(t, gateway.Address, &isCut))
	}
	c.Restart(c.Gateways...)
	setQuota(c.Client, "shop", "--series", fmt.Sprint(quota))
	shop := func(turn int) rig.Client { return c.Of("shop").At(c.Gateways[turn%2].HTTP) }
	requireStored(shop(0), numbered("m", 0, quota, 1))

	isCut.Store(true)
	for release := 1; release <= 4; release++ {
		requireStored(shop(release), numbered("m", release*quota, quota, 1))
		requireStored(shop(release), numbered("m", (release-1)*quota, quota, math.Float64frombits(value.StaleNaN)))
		require.Equal(t, quota, seriesOf(shop(release), "m"))
	}
	for turn := range 2 {
		requireRejected(shop(turn), numbered("runaway", turn*10*quota, 10*quota, 1), `the metric "runaway"`)
	}
	// Each gateway may admit a runaway by a count that lacks the other's series.
	require.LessOrEqual(t, seriesOf(shop(0), "runaway"), 2*quota)
}
