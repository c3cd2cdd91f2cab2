package gather

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// mostOnAMachine returns the mean, over many wide reads, of the most shards that one machine of four nodes is asked for.
func mostOnAMachine(t *testing.T, machines, shards int, zoned bool) float64 {
	const reads = 200
	r, sum := rand.New(rand.NewPCG(1, 0)), 0
	peers, zones := make([]*peer, 4*machines), make([]int, 4*machines)
	for i := range peers {
		peers[i], zones[i] = (&peer{hash: r.Uint64(), name: string(rune(i / 4))}), i
		if zoned {
			zones[i] = i / 4
		}
	}
	for range reads {
		choices := make([]choice, shards)
		for i := range choices {
			choices[i] = choice{wide: true, seed: r.Uint64()}
			for _, m := range r.Perm(machines)[:3] {
				choices[i].options = append(choices[i].options, 4*m+r.IntN(4))
			}
		}
		nodes, asked := candidatesOf(choices, &routes{peers: peers, zones: zones}, 0), make([]int, machines)
		assign(choices, nodes)
		for _, c := range choices {
			require.Contains(t, c.options, c.node)
			asked[[]rune(nodes[c.node].peer.name)[0]]++
		}
		sum += slices.Max(asked)
	}
	return float64(sum) / reads
}

func TestAWideReadIsSpreadOverMachines(t *testing.T) {
	for _, size := range [][2]int{{100, 24}, {100, 48}, {25, 24}, {25, 48}} {
		machines, shards := size[0], size[1]
		blind, zoned := mostOnAMachine(t, machines, shards, false), mostOnAMachine(t, machines, shards, true)
		t.Logf("%d shards on %d machines: %.2f on one, and %.2f without zones", shards, machines, zoned, blind)
		require.Less(t, zoned, float64((shards+machines-1)/machines)+1)
		require.Less(t, zoned, 0.75*blind)
	}
}
