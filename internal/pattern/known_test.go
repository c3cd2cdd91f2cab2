package pattern_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/pattern"
)

func TestKnownHundredsOfDifferentChoicesWithWideClassesAreRefused(t *testing.T) {
	tally := func(format string) error {
		return new(pattern.Tally).AddMatchers(pattern.Factor(`{pod=~"` + variable(format, 300) + `"}`))
	}
	require.NoError(t, tally("svc%d-[^-]+-[^-]+"))
	knownbug.Open(t, "limits-refuse-what-prometheus-answers", tally("[^-]+-svc%d-[^-]+"))
}
