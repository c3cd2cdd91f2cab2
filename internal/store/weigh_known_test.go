package store_test

import (
	"errors"
	"testing"
	"time"

	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestKnownATenantsBytesLackWhatIsOnlyInTheLog(t *testing.T) {
	sh := storetest.New(t)
	for i := range 1000 {
		sh.Append(ofTenant(t, "shop", "__name__", "m"), int64(i), float64(i))
	}
	var broken error
	sh.Weigh(func(s store.Scale) {
		for size := range s.Metrics("shop", 0, time.UnixMilli(1000)) {
			if size.Bytes == 0 {
				broken = errors.New("1,000 stored samples take no bytes")
			}
		}
	})
	knownbug.Open(t, "tenant-bytes-lack-log", broken)
}
