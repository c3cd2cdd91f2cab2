package summary

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

func TestSummariesShareTheLabelsOfTheirGroupsHoweverFarApartTheyBegin(t *testing.T) {
	w := newWorld(t, 1, Config{})
	scrape := w.fleet(20, minute)
	for _, rate := range []bool{true, false} {
		w.add(sumOf(rate, "pod"), anHour())
		w.pass(internFor+2*idleEvery, minute, scrape)
	}
	texts := map[*byte]bool{}
	for _, p := range w.parts() {
		for _, g := range p.groups {
			texts[unsafe.StringData(g.labels.Get("pod"))] = true
		}
	}
	require.Len(t, texts, 20)
}
