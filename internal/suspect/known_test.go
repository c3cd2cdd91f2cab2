package suspect

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/knownbug"
)

// Each series that is added copies the whole record, so its size is also the work for each.
func TestKnownARecordGrowsWithTheNamesOfLabels(t *testing.T) {
	size := func(names int) int {
		var table Table
		for i := range names {
			table.Add(labels.FromStrings("__name__", "m", fmt.Sprint("user_", i), "1"), 0)
		}
		return len(table.Append(nil))
	}
	var broken error
	if few, many := size(200), size(2000); many > 5*few {
		broken = fmt.Errorf("a record of %d bytes grows to %d", few, many)
	}
	knownbug.Open(t, "otlp-suspicion-hangs-shard", broken)
}
