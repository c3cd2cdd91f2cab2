package launch

import (
	"context"
	"fmt"
	"strings"
	"time"

	"harborline.example/tidemark/internal/bench/client"
)

const (
	// mergeTimeout ends the wait for a store that live writes keep merging.
	mergeTimeout = 3 * time.Minute
	// quietLooks is how many looks in a row, a second apart, must find no merge.
	quietLooks = 3
)

// awaitMerges waits until each vmstorage at these addresses has been seen to merge no files, or for mergeTimeout.
func awaitMerges(ctx context.Context, addresses []string) error {
	deadline := time.Now().Add(mergeTimeout)
	for _, address := range addresses {
		for quiet := 0; quiet < quietLooks && time.Now().Before(deadline); {
			merges, err := fileMerges(ctx, address)
			if err != nil {
				return fmt.Errorf("read the merges of vmstorage at %s: %w", address, err)
			}
			quiet++
			if merges > 0 {
				quiet = 0
			}
			client.SleepUntil(ctx, time.Now().Add(time.Second))
		}
	}
	return nil
}

func fileMerges(ctx context.Context, address string) (float64, error) {
	c, err := client.New(client.Config{QueryURLs: []string{"http://" + address}})
	if err != nil {
		return 0, err
	}
	defer c.Close()
	page, err := c.Metrics(ctx)
	if err != nil {
		return 0, err
	}
	// Parts in memory are merged for as long as anything is written.
	for series := range page {
		if strings.Contains(series, "inmemory") {
			page[series] = 0
		}
	}
	return page.Sum("vm_active_merges")
}
