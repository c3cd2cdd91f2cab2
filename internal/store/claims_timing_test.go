package store_test

import (
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/storetest"
)

// BenchmarkClaims applies one OTLP export after another, each with a point for 1,000 series.
func BenchmarkClaims(b *testing.B) {
	sh := storetest.New(b)
	refs := sh.Write(func(w *batch.Builder) {
		for i := range 1000 {
			w.Define(labels.FromStrings("__name__", "m", "instance", strconv.Itoa(i/10), "le", strconv.Itoa(i%10)))
		}
	}).Refs
	sender := batch.Sender{Claim: &batch.Claim{Mended: true, Traits: batch.Anonymous | batch.TrueStart, Start: 1e9}}
	for at := int64(1e6); b.Loop(); at += 15_000 {
		sh.Write(func(w *batch.Builder) {
			w.From(sender)
			for _, ref := range refs {
				w.Float(ref, at, float64(at))
			}
		})
	}
}
