package store_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/storetest"
)

func TestLoadedReplicasAreNoneOfThoseThatAQuotaCounts(t *testing.T) {
	sh := storetest.New(t)
	load := storetest.Request{History: true}
	for i := range 110 {
		load.Samples = append(load.Samples, storetest.Sample{Labels: named("m"), Replica: fmt.Sprint("old-", i), T: int64(i) * 3_600_000, V: 1})
	}
	sh.Send(load)
	for i, name := range []string{"a", "b", "c"} {
		sh.Send(storetest.Request{Samples: []storetest.Sample{{Labels: named("m"), Replica: name, T: 120*3_600_000 + int64(i), V: 1}}})
	}
	var names []string
	sh.Weigh(func(s store.Scale) { names = s.Replicas(segment.KeyOf(named("m"))) })
	require.ElementsMatch(t, []string{"a", "b", "c"}, names)
}
