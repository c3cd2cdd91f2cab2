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
		first := p.Add(wire.AppendLabels(nil, lset))
		want[first] = lset
		for range r.IntN(4) {
			b := labels.NewBuilder(lset)
			sameNames := r.IntN(3) > 0
			lset.Range(func(l labels.Label) { b.Set(l.Name, []string{l.Value, text()}[r.IntN(2)]) })
			if !sameNames {
				b.Del(text()).Set("other", "x")
			}
			ref, shared := p.Rebase(p.Add(wire.AppendLabels(nil, b.Labels())).Base, first.Base)
			require.Equal(t, sameNames, shared)
			want[ref] = b.Labels()
		}
	}
	restored := NewRestorer(p.Text, p.Added)
	for ref, lset := range want {
		name := text()
		require.True(t, restored.Keep(ref))
		require.True(t, labels.Equal(lset, restored.Labels(ref)))
		require.True(t, restored.Equal(ref, lset))
		other := labels.NewBuilder(lset).Del(name).Set(text(), []string{"", text()}[r.IntN(2)]).Labels()
		require.Equal(t, labels.Equal(lset, other), restored.Equal(ref, other))
		require.Equal(t, lset.Get(name), restored.Get(ref, name))
	}
}

func TestSeriesShareTheirPairs(t *testing.T) {
	var p Pool
	for i := range 10_000 {
		p.Add(wire.AppendLabels(nil, labels.FromStrings("__name__", "http_requests_total", "code", fmt.Sprint(i%10), "pod", fmt.Sprint("a-long-name-", i/10))))
	}
	require.Less(t, len(p.Pairs)+len(p.Sets), 10*10_000)
}

func TestSiblingsTakeNoRoom(t *testing.T) {
	var p Pool
	addPod := func(pod string, codes int) (size int) {
		size = -len(p.Pairs) - len(p.Sets)
		var first Ref
		for code := range codes {
			ref := p.Add(wire.AppendLabels(nil, labels.FromStrings("code", fmt.Sprint(code), "pod", pod)))
			if code == 0 {
				first = ref
			}
			p.Rebase(ref.Base, first.Base)
		}
		return size + len(p.Pairs) + len(p.Sets)
	}
	addPod("a", 100)
	require.Equal(t, addPod("b", 1), addPod("c", 100))
}
