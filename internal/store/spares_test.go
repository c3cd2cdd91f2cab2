package store_test

import (
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/tenant"
)

func TestADeletionPassesALaterOneOfOtherSeries(t *testing.T) {
	deletionOf := func(texts string) []byte {
		selectors, err := parser.NewParser(parser.Options{}).ParseMetricSelectors(strings.Fields(texts))
		require.NoError(t, err)
		selectors, err = tenant.ID("a").Scope().SelectAny(selectors)
		require.NoError(t, err)
		return (&batch.Deletion{Selectors: selectors, MaxT: 5}).Append(nil)
	}
	const one = `g{pod="slow"}`
	for other, passes := range map[string]bool{
		`{pod="quick"}`: true, `h`: true, `g{pod=~"q.*"}`: true, `g{pod=""}`: true, `h {pod="quick"}`: true,
		one: false, `g`: false, `{job="j"}`: false, `{pod=~"s.*"}`: false, `h g`: false,
	} {
		for _, order := range [][2]string{{one, other}, {other, one}} {
			sh := storetest.New(t)
			sh.Append(ofTenant(t, "a", "__name__", "g"), 1, 1)
			sh.Entry(batch.Stamp{Fence: sh.Fence()}.Append(nil, deletionOf(order[0])))
			_, spared := sh.Spares(deletionOf(order[1]), 0)
			require.Equal(t, passes, spared, order)
		}
	}
}

func TestADeletionOfOtherSeriesPassesAnExportThatEndsARenamedOne(t *testing.T) {
	own := ofTenant(t, "a", "__name__", "g")
	former, v := batch.EndOfFormer(ofTenant(t, "a", "__name__", "g", "old", "name"), 0)
	for _, end := range []*batch.Claim{former, {Act: batch.EndOtherVersions, Labels: own}} {
		for owner, passes := range map[tenant.ID]bool{"a": false, "b": true} {
			sh := storetest.New(t)
			var b batch.Builder
			b.From(batch.Sender{Claim: end})
			b.Float(0, 9, v)
			b.From(batch.Sender{Claim: &batch.Claim{Mended: true}})
			b.Float(sh.Append(own, 8, 1).Refs[0], 9, 1)

			selectors, err := parser.NewParser(parser.Options{}).ParseMetricSelectors([]string{"g"})
			require.NoError(t, err)
			selectors, err = owner.Scope().SelectAny(selectors)
			require.NoError(t, err)
			sh.Entry(batch.Stamp{Fence: sh.Fence()}.Append(nil, (&batch.Deletion{Selectors: selectors, MaxT: 5}).Append(nil)))
			_, spared := sh.Spares(b.Append(nil), 0)
			require.Equal(t, passes, spared, owner)
		}
	}
}
