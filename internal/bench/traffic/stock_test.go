package traffic

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/suite"
)

// estateRates returns the requests a minute over three minutes, by class and by form.
func estateRates(t *testing.T, slice string, each func(Request)) map[string]float64 {
	e, err := estate.New(estate.Config{Seed: suite.Seed(t), Scale: 1, Slice: slice})
	require.NoError(t, err)
	start := time.UnixMilli(1_800_000_000_000)
	s := New(Config{Estate: e, Seed: e.Seed, Start: start, PerMinute: EstateRate})
	require.Len(t, s.dashboards, 4000)
	rates := map[string]float64{}
	for event := s.Next(); event.At.Sub(start) < 3*time.Minute; event = s.Next() {
		for _, r := range event.Requests {
			rates[string(r.Class)] += 1.0 / 3
			rates[string(r.Class)+": "+r.Form] += 1.0 / 3
			each(r)
		}
	}
	return rates
}

func TestTheEstateHasItsRatesAndASliceKeepsThem(t *testing.T) {
	suite.Large(t)
	whole := estateRates(t, "", func(r Request) {
		if strings.Count(r.Query.Expr, "$") > strings.Count(r.Query.Expr, "$1") {
			t.Fatalf("%s has an open variable", r.Query.Expr)
		}
	})
	require.InEpsilon(t, 100_000, whole[string(Alert)], 0.01)
	require.InEpsilon(t, 18_000, whole[string(Panel)]+whole[string(InstantPanel)], 0.1)
	require.InEpsilon(t, 2000, whole[string(AdHoc)], 0.05)

	slice := estateRates(t, "services", func(r Request) { require.NotContains(t, r.Query.Expr, "kube_") })
	require.Equal(t, whole["alert: error ratio"], slice["alert: error ratio"])
	require.Positive(t, slice["alert: error ratio"])
	require.Zero(t, slice["alert: throttling"])
}
