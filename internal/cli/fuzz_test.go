package cli

import (
	"encoding/json"
	"testing"
)

func FuzzInput(f *testing.F) {
	f.Add([]byte("512MiB"))
	f.Add([]byte(`{"resultType":"scalar","result":[1,"2"]}`))
	f.Add([]byte(`{"resultType":"matrix","result":[{"metric":{"a":"b"},"values":[[1,"2"]]}]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		var s size
		if s.UnmarshalText(text) == nil && s < minMemory {
			t.Fatalf("accepted %d bytes of memory", s)
		}
		_, _ = new(address).UnmarshalText(text), new(instant).UnmarshalText(text)
		_ = json.Unmarshal(text, new(queryData))
	})
}
