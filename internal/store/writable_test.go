package store_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestTheSumsOfWritableSeriesAreThoseOfTheirDefines(t *testing.T) {
	hash := func(name, value string) store.LabelSum {
		h := xxh3.HashString128(name + "=" + value)
		return store.LabelSum{h.Hi, h.Lo}
	}
	var defined []labels.Labels
	sh := storetest.New(t)
	res := sh.Write(func(b *batch.Builder) {
		for i := range 9000 {
			lset := labels.FromStrings("__name__", fmt.Sprint("m", i/4%3), "instance", fmt.Sprint(i/4), "le", fmt.Sprint(i%4))
			if i%7 == 0 {
				lset = labels.NewBuilder(lset).Set(batch.StreamLabel, "a").Labels()
			}
			b.Float(b.Define(lset), 1, 1)
			defined = append(defined, lset)
		}
	})
	got := map[batch.Ref]store.LabelSum{}
	for first := uint32(0); first < 2*sh.Slots(); first += 5000 {
		sh.SumWritable(first, first+5000, hash, func(ref batch.Ref, sum store.LabelSum) { got[ref] = sum })
	}
	for i, lset := range defined {
		var want store.LabelSum
		lset.Range(func(l labels.Label) {
			h := hash(l.Name, l.Value)
			want = store.LabelSum{want[0] + h[0], want[1] + h[1]}
		})
		require.Equal(t, want, got[res.Refs[i]], "%v", lset)
	}
}
