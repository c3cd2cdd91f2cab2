package labelpool

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/wire"
)

func TestEverySetComesBack(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	text := func() string { return strings.Repeat("é", r.IntN(2)*r.IntN(200)) + fmt.Sprint(r.IntN(30)) }
	var p Pool
	want := map[Ref]labels.Labels{}
	for range 3000 {
		set := map[string]string{}
		for range r.IntN(1 + r.IntN(200)) {
			set[text()] = text()
		}
		lset := labels.FromMap(set)
		want[p.Add(wire.AppendLabels(nil, lset))] = lset
	}
	require.Len(t, want, p.Sets)
	for ref, lset := range want {
		name := text()
		require.True(t, labels.Equal(lset, p.Labels(ref)))
		require.Equal(t, lset.Get(name), p.Get(ref, name))
	}
}

func TestSeriesShareTheirPairs(t *testing.T) {
	var p Pool
	for i := range 10_000 {
		p.Add(wire.AppendLabels(nil, labels.FromStrings("__name__", "http_requests_total", "code", fmt.Sprint(i%10), "pod", fmt.Sprint("a-long-name-", i/10))))
	}
	require.Less(t, len(p.Text), 10*10_000)
}
