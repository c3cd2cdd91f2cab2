package usage

import (
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/tenant"
)

func TestReadsAreRememberedForOneOrTwoGenerations(t *testing.T) {
	now := time.Unix(1e9, 0)
	reads := NewReads(now)
	note := func(id tenant.ID, selector string, keepsAll bool, kept ...string) {
		ms, err := parser.NewParser(parser.Options{}).ParseMetricSelector(selector)
		require.NoError(t, err)
		ms, err = id.Select(ms)
		require.NoError(t, err)
		reads.Note(ms, kept, keepsAll)
	}
	note("a", `summed{job="x"}`, false, "code")
	note("a", `shown`, true)
	note("a", `{__name__=~"go_.*"}`, false)
	note("a", `{__name__=~".+"}`, true)
	note("a", `{job="x"}`, true)
	note("b", `unread`, true)
	note("b", `{__name__=~"un.*"}`, true)
	requireRead := func(remembered bool) {
		for use, want := range map[Use]bool{
			{"summed", ""}: true, {"summed", "job"}: true, {"summed", "code"}: true, {"summed", "pod"}: false,
			{"shown", "pod"}: true, {"go_threads", ""}: true, {"go_threads", "pod"}: false, {"unread", ""}: false,
		} {
			use.Metric, _ = tenant.ID("a").StoredName(use.Metric)
			read, _ := reads.WereRead("a", []Use{use})
			require.Equal(t, want && remembered, read[0], use)
		}
	}
	requireRead(true)
	for _, remembered := range []bool{true, false} {
		now = now.Add(generation + time.Hour)
		saved, _ := reads.Save(now, 0)
		reads = NewReads(now)
		require.NoError(t, reads.Load(saved))
		requireRead(remembered)
	}
}
