package block

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/wire"
)

func TestChecksumsOfEveryLengthAreTheLibrarys(t *testing.T) {
	data := make([]byte, 700)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for from := range 8 {
		for to := from; to < len(data); to++ {
			require.Equal(t, wire.Checksum(data[from:to]), checksum(data[from:to]))
		}
	}
}

func BenchmarkChecksum(b *testing.B) {
	data := make([]byte, 1024)
	r := rand.New(rand.NewPCG(1, 2))
	pieces := make([][]byte, 1<<16)
	for i := range pieces {
		pieces[i] = data[r.IntN(512):][:10+r.IntN(200)]
	}
	for name, sum := range map[string]func([]byte) uint32{"library": wire.Checksum, "short": checksum} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				sum(pieces[i%len(pieces)])
			}
		})
	}
}
