package knownbug_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
)

type verdict struct {
	testing.TB
	failed bool
}

func (v *verdict) Errorf(string, ...any) { v.failed = true }

func TestATestFailsOnlyOnceItsBugIsGone(t *testing.T) {
	open, gone := &verdict{TB: t}, &verdict{TB: t}
	knownbug.Open(open, "example", errors.New("a sample is missing"))
	knownbug.Open(gone, "example", nil)
	require.False(t, open.failed)
	require.True(t, gone.failed)
}
