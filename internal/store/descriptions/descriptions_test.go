package descriptions_test

import (
	"fmt"
	"runtime"
	"strings"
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

func TestTheTenantWithTheMostDescriptionsMakesRoom(t *testing.T) {
	steady, reopened := storetest.New(t), storetest.New(t)
	describe := func(prefix string, families int) (kept int) {
		var b batch.Builder
		for i := range families {
			b.Metadata(fmt.Sprintf("%sm%03d", prefix, i), metadata.Metadata{Help: "about"})
		}
		entry := batch.Stamp{MetadataCapacity: 300 * 150}.Append(nil, b.Append(nil))
		entry = batch.ExemplarRoom{ByTenant: true}.Append(entry)
		steady.Entry(entry)
		reopened.Reopen()
		reopened.Entry(entry)
		require.Equal(t, steady.Metadata(""), reopened.Metadata(""))
		require.LessOrEqual(t, len(steady.Metadata("")), 300)
		return len(steady.MetadataWhere("", func(name string) bool { return strings.HasPrefix(name, prefix) }))
	}
	require.Equal(t, 300, describe("__tenant__/a/", 500))
	require.Equal(t, 20, describe("__tenant__/b/", 20))
	require.InDelta(t, 140, describe("__tenant__/c/", 500), 10)
	require.InDelta(t, 140, describe("__tenant__/a/", 500), 10)
	require.Equal(t, 20, describe("__tenant__/b/", 0))
}

func TestEvictingFromManyTenantsCostsInProportion(t *testing.T) {
	allocated := func(tenants int) uint64 {
		sh := storetest.New(t)
		entryOf := func(prefix string, helpBytes int) []byte {
			var b batch.Builder
			for i := range tenants {
				b.Metadata(fmt.Sprintf("__tenant__/%s%d/m", prefix, i), metadata.Metadata{Help: strings.Repeat("x", helpBytes)})
			}
			return batch.ExemplarRoom{ByTenant: true}.Append(batch.Stamp{MetadataCapacity: int64(tenants) * 230}.Append(nil, b.Append(nil)))
		}
		sh.Entry(entryOf("old", 100))
		entry := entryOf("new", 1)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		sh.Entry(entry)
		runtime.ReadMemStats(&after)
		require.Len(t, sh.MetadataWhere("", func(name string) bool { return strings.HasPrefix(name, "__tenant__/new") }), tenants)
		return after.TotalAlloc - before.TotalAlloc
	}
	require.Less(t, allocated(3000), 30*allocated(300))
}
