package ruler

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/rules/alert"
	"harborline.example/tidemark/internal/rules/eval"
)

func TestAGatewayNeedsAGibibyteForAllTheAlertsThatARuleMayHave(t *testing.T) {
	const text = 300 // of labels and annotations
	all := eval.MaxAlerts * (alert.Alert{}.Bytes() + text)
	require.True(t, newAlertBudget(1<<30).reserve(alertAccount{}, 1, all))
	require.False(t, newAlertBudget(256<<20).reserve(alertAccount{}, 1, all))
}
