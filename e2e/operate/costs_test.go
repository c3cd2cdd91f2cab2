package operate

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

func TestTheNamesInAReportOfCostsCountAsAQuerysMemory(t *testing.T) {
	for _, small := range []string{"node", "gateway"} {
		t.Run(small, func(t *testing.T) {
			rig.Parallel(t)
			c := rig.Start(t, rig.Options{Flags: map[string][]string{small: {"--memory", "128MiB"}}, Shards: 1, Spread: 1})
			now := rig.Now(rig.Second)
			for write := range 30 {
				var some []promql.Series
				for i := range 20 {
					name := fmt.Sprint("m", write, "_", i, strings.Repeat("a", 16000))
					some = append(some, rig.Series(name, now, now, 1, func(int) float64 { return 1 }))
				}
				c.Write(some...)
			}
			refusal := c.Get("/api/v1/tenants/costs")
			require.Equal(t, http.StatusUnprocessableEntity, refusal.Code)
			require.Contains(t, refusal.Body, small)
		})
	}
}
