package remotewrite

import (
	"fmt"
	"slices"
	"testing"

	"harborline.example/tidemark/internal/knownbug"
)

func TestADescriptionThatOtherGatewaysPushedOutComesBack(t *testing.T) {
	var broken error
	if kept := keptAfter(t, func(help int) int { return min(help, 1) }, 0, 1, 2, 3, 4, 5, 6, 7, 8, 0); !slices.Contains(kept, "0") {
		broken = fmt.Errorf("description 0 was sent last, and the shard has %v", kept)
	}
	knownbug.Open(t, "write-small-edges", broken)
}
