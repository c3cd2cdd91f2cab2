package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/tenant/limit"
)

func TestAGatewayThatIsStillStartingJudgesNoClaim(t *testing.T) {
	_, _, err := new(quotas).serveClaim(t.Context(), limit.Claim{Quota: 1}, shardapi.AppendKeys(nil, nil))
	require.ErrorIs(t, err, errUndecided)
}
