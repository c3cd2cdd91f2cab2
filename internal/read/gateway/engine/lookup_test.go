package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// podLists returns the encoded replies of nodes that each hold about half of the pods.
func podLists(nodes, pods int) (encoded [][]byte, all []string) {
	r := rand.New(rand.NewPCG(1, 0))
	for range nodes {
		var resp shardapi.LookupResponse
		for pod := range pods {
			if r.IntN(2) == 0 {
				resp.Strings = append(resp.Strings, fmt.Sprintf("manifest-api-%08d", pod))
			}
		}
		encoded, all = append(encoded, resp.Append(nil)), append(all, resp.Strings...)
	}
	slices.Sort(all)
	return encoded, slices.Compact(all)
}

func mergeEncoded(tb testing.TB, encoded [][]byte, limit int) []string {
	replies := make([]*shardapi.LookupResponse, len(encoded))
	for i := range replies {
		replies[i] = new(shardapi.LookupResponse)
		require.NoError(tb, replies[i].Decode(encoded[i]))
	}
	return mergeSorted(replies, limit, strings.Compare, func(r *shardapi.LookupResponse) []string { return r.Strings })
}

func TestListsMergeAsIfSorted(t *testing.T) {
	require.Equal(t, []string{}, mergeEncoded(t, nil, 0))
	for nodes := 1; nodes < 8; nodes++ {
		encoded, all := podLists(nodes, 60)
		require.Equal(t, all, mergeEncoded(t, encoded, 0))
		require.Equal(t, all[:6], mergeEncoded(t, encoded, 5))
	}
}

// BenchmarkAllPods is the gateway's part in listing the values of pod at full load.
func BenchmarkAllPods(b *testing.B) {
	encoded, _ := podLists(133, 27_000)
	b.ReportAllocs()
	for b.Loop() {
		mergeEncoded(b, encoded, 0)
	}
}
