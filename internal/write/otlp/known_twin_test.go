package otlp

import (
	"fmt"
	"testing"

	"harborline.example/tidemark/internal/knownbug"
)

// A gateway gets the same from the series' own target, if it has forgotten that one's good scrapes.
func TestKnownADeadTwinOfAnotherClusterWithNoHostNameSpoilsUp(t *testing.T) {
	var broken error
	if got := deadTwinWithNoHostName(t, "cluster=b"); len(got) != 2 {
		broken = fmt.Errorf("a healthy target and a dead one have an up of %v", got)
	}
	knownbug.Open(t, "otlp-dead-twin-is-subset", broken)
}
