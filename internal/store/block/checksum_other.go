//go:build !amd64

package block

import "harborline.example/tidemark/internal/wire"

func checksum(p []byte) uint32 { return wire.Checksum(p) }
