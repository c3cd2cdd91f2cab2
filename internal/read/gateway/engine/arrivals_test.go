package engine_test

import (
	"fmt"
	"testing"

	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

// Series arrive a few at a time with their whole past, under cache entries, summaries and shared rounds.
func TestEveryPathFindsSeriesThatArriveLate(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistoryOn(t, seed, placement.Layout{Shards: 32, Spread: 3 + 3*int(seed%2)})
			all := h.pending
			h.r.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
			cached, uncached := h.gateway(engine.Config{HotReads: int(seed / 2 % 2)}), h.gateway(engine.Config{NoCache: true})
			seen := map[string]int{}
			for round := range 12 {
				h.pending = all[:len(all)*(round+1)*(round+1)/144]
				h.advance()
				pushed := h.replan()
				for _, p := range h.panels {
					h.compare(p, cached, uncached, pushed, seen)
				}
			}
			t.Log(seen)
			if seen["summary"] == 0 || seen["exact"] == 0 {
				t.Error("a path was never taken")
			}
		})
	}
}
