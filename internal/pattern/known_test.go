package pattern_test

import (
	"testing"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/pattern"
)

func TestKnownAChoiceWithHundredsOfWideClassesIsRefused(t *testing.T) {
	knownbug.Open(t, "limits-refuse-what-prometheus-answers", new(pattern.Tally).Add(variable("svc%d-[^-]+-[^-]+", 300)))
}
