package widen

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/suite"
)

// ofJob returns series that each have their own instance, with an hour of samples.
func ofJob(job string, n int, end int64) (all []promql.Series) {
	for i := range n {
		name := fmt.Sprintf(`%s{job=%q,instance="i%d"}`, moving, job, i)
		all = append(all, rig.Series(name, end-rig.Hour, end, rig.Minute, func(k int) float64 { return float64(i + k) }))
	}
	return all
}

// copyNodes copies the nodes' folders. putBack starts the nodes from those, with some more flags.
func copyNodes(c *rig.Cluster) (putBack func(flags ...string)) {
	killAll := func() {
		for _, p := range c.Nodes {
			p.Kill()
		}
	}
	killAll()
	for _, p := range c.Nodes {
		require.NoError(c.T, os.CopyFS(p.Dir+".old", os.DirFS(p.Dir)))
	}
	c.Restart(c.Nodes...)
	return func(flags ...string) {
		killAll()
		for _, p := range c.Nodes {
			require.NoError(c.T, os.RemoveAll(p.Dir))
			require.NoError(c.T, os.Rename(p.Dir+".old", p.Dir))
			p.Args = append(p.Args, flags...)
			require.NoError(c.T, p.Start())
		}
		rig.Until(c.T, "the loss is named", func() bool { return strings.Contains(c.Run("status").Out, "accept-loss") })
	}
}

// The second move comes back to the first shards, which then have both their own series and those of others.
func TestAnAcceptedLossKeepsHistoryFromBeforeTwoMoves(t *testing.T) {
	rig.Parallel(t)
	c, end := rig.Start(t, rig.Options{Shards: 8, Spread: 2}), rig.Now(1)-rig.Minute
	c.Write(ofJob("stays", 60, end)...)
	deleted := map[int]string{3: "first", 5: "second"}
	for _, job := range deleted {
		rig.NewClient(t, c.URL).Write(ofJob(job, 10, end)...)
	}
	putBack := copyNodes(c)
	for _, shards := range []int{3, 5} {
		widen(c, moving, shards)
		rig.Until(t, "a deletion is acknowledged", func() bool {
			match := fmt.Sprintf("%s{job=%q}", moving, deleted[shards])
			return c.Post("/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {match}}).Code == http.StatusNoContent
		})
	}
	putBack()
	all := rig.Query{Expr: "sum_over_time(" + moving + "[1d])", End: end + rig.Minute}
	rig.Until(t, "the shards go on", func() bool {
		c.Run("accept-loss", "--yes")
		return c.Run("status").Code == 0 && c.Run("query", all.Expr).Code == 0
	})
	c.Check(all)
	c.Write(ofJob("first", 10, end+1)...)
	c.Restart(c.Nodes...)
	c.Check(all)
}

// The nodes come back with a series limit that the old copy alone takes over nine tenths of.
func TestASalvageThatCannotGoOnWaitsForTheOperator(t *testing.T) {
	suite.Large(t)
	t.Parallel()
	for _, givesUp := range []bool{false, true} {
		t.Run(fmt.Sprint("gives up: ", givesUp), func(t *testing.T) {
			rig.Parallel(t)
			const series = 21_000 // Their long labels alone take a third of 32 MiB.
			c, end := rig.Start(t, rig.Options{Shards: 8, Spread: 2}), rig.Now(1)
			var old []promql.Series
			for i := range series {
				old = append(old, rig.Series(fmt.Sprintf(`%s{job="old",instance="i%0150d"}`, moving, i), end, end, 1, func(int) float64 { return 1 }))
			}
			rig.NewClient(t, c.URL).Write(old...)
			putBack := copyNodes(c)
			widen(c, moving, 3)
			rig.NewClient(t, c.URL).Write(ofJob("lost", 30, end)...)
			putBack("--memory", "32MiB")
			rig.Until(t, "status names the cause", func() bool {
				c.Run("accept-loss", "--yes")
				return strings.Contains(c.Run("status").Out, "near its limit of series")
			})
			require.NotZero(t, c.Run("widen", moving, "--cancel").Code, "history is given up only with --yes")

			if !givesUp {
				for _, p := range c.Nodes {
					p.Args = p.Args[:len(p.Args)-2]
				}
				c.Restart(c.Nodes...)
			}
			rig.Until(t, "the salvage has ended", func() bool {
				c.Run("accept-loss", "--yes")
				if givesUp {
					c.Run("widen", moving, "--cancel", "--yes")
				}
				return c.Run("status").Code == 0 && c.Run("query", "count("+moving+")").Code == 0
			})
			c.Write(ofJob("later", 10, end)...)
			c.Check(rig.Query{Expr: moving + `{job="later"}`, End: end})
			if !givesUp {
				require.Equal(t, []float64{series}, c.Ask(rig.Query{Expr: "count(" + moving + `{job="old"})`, End: end}).Values())
			}
		})
	}
}
