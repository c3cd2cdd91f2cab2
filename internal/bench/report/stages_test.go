package report

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/read/gateway/timing"
)

func TestTheTailIsCutAfterMerging(t *testing.T) {
	part := func(n, count int, group, header string) *Report {
		r, a := New(Setup{To: 1000, Of: 2}, n), client.Answer{Timing: timing.ParseHeader(header)}
		for range count {
			wait := a.Timing.Total() + time.Millisecond
			r.Class(Panel).Add(wait, "", false)
			r.AddStages(wait, StagesOf(a, wait, 0), a.Timing.Node, group)
		}
		data, err := json.Marshal(r)
		require.NoError(t, err)
		r, err = decode(data)
		require.NoError(t, err)
		return r
	}
	all := part(0, 98, "quick", `merge;dur=2, node;desc="n1"`)
	require.NoError(t, all.Merge(part(1, 2, "slow", `node_work;dur=200, node;desc="n2"`)))
	var out strings.Builder
	all.printStages(&out)
	require.Regexp(t, `(?m)^slow +2 +0.0 +1.0 .* 200.0 `, out.String())
	require.Regexp(t, `(?m)^n2 +2 +0.0 +0.0 +200.0$`, out.String())
	require.NotContains(t, out.String(), "quick")
}
