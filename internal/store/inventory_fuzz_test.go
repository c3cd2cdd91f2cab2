package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/remote"
)

// Every replica follows the same inventory, so one that caused a panic would end them all. The input changes a sound one's bytes.
func FuzzFollowingAnInventory(f *testing.F) {
	f.Add(uint16(0), []byte{})
	f.Add(uint16(90), []byte{1})
	f.Fuzz(func(t *testing.T, at uint16, flips []byte) {
		a := newArchive(t, 0, store.Options{})
		for i := range 2 {
			a.Write(func(b *batch.Builder) { b.Float(b.Define(archivePod(i, 0)), int64(i), 1) })
			a.Offload(a.bucket, int64(i+1))
		}
		encoded := a.bucket.Latest.Append(nil)
		for i, flip := range flips {
			encoded[(int(at)+i)%len(encoded)] ^= flip
		}
		inv, err := remote.DecodeInventory(encoded)
		if err != nil {
			require.NotEmpty(t, flips)
			return
		}
		a.Remote().NoteMissing(a.Remote().Objects()[0])
		_, _ = a.Remote().Rebuild(t.Context(), inv, a.bucket) // Any of these may fail.
		_ = a.Remote().Recover(t.Context(), inv)
		_ = a.Remote().Follow(t.Context(), inv, true)
		_, _ = a.Remote().Snapshot(inv)
	})
}
