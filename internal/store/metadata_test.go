package store_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/metadata"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestDescriptionsBeyondAFamilysLastMakeRoom(t *testing.T) {
	sh := storetest.New(t)
	describe := func(name string, help int) {
		var b batch.Builder
		b.Metadata(name, metadata.Metadata{Help: fmt.Sprint(help)})
		sh.Entry(batch.Stamp{MetadataCapacity: 20 * 135}.Append(nil, b.Append(nil)))
	}
	for i := range 40 {
		describe("busy", i)
	}
	sh.Reopen()
	for i := range 10 {
		describe(fmt.Sprint("new", i), 0)
	}
	require.Len(t, sh.Metadata(""), 11)
	require.Contains(t, sh.Metadata("")["busy"], metadata.Metadata{Help: "39"})
}
