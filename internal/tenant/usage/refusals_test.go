package usage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/tenant/usage"
)

func TestEachQuotasLastRefusalIsListedForAQuarterOfAnHour(t *testing.T) {
	now := time.UnixMilli(0)
	meter := usage.NewMeter(func() time.Time { return now }, func() string { return "anonymous" })
	meter.Refused("shop", "series", "first")
	meter.Refused("shop", "samples", "too fast")
	now = now.Add(10 * time.Minute)
	meter.Refused("shop", "series", "second")
	tooFast := usage.Refusal{Quota: "samples", At: 0, Why: "too fast"}
	second := usage.Refusal{Quota: "series", At: now.UnixMilli(), Why: "second"}
	require.Equal(t, []usage.Refusal{tooFast, second}, meter.Refusals("shop"))
	require.Empty(t, meter.Refusals("bank"))

	otherGateways := usage.Refusal{Quota: "series", At: 5, Why: "older"}
	require.Equal(t, []usage.Refusal{tooFast, second}, usage.Latest([]usage.Refusal{otherGateways, second, tooFast}))

	now = now.Add(6 * time.Minute)
	require.Equal(t, []usage.Refusal{second}, meter.Refusals("shop"))
}
