package controlapi

import (
	"bytes"
	"testing"

	"harborline.example/tidemark/internal/cluster"
)

func FuzzDecode(f *testing.F) {
	f.Add(Encode(Beat{From: From{ID: "n"}, Report: &Report{Loads: map[cluster.ShardID]int64{1: 2}}}, []byte("telemetry")))
	f.Fuzz(func(t *testing.T, msg []byte) {
		var first, second Beat
		body, err := Decode(msg, &first)
		if err != nil {
			return
		}
		again, err := Decode(Encode(first, body), &second)
		if err != nil || !bytes.Equal(again, body) || first.ID != second.ID {
			t.Errorf("%+v came back as %+v: %v", first, second, err)
		}
	})
}
