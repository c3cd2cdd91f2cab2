//go:build !amd64

package snap

func hasFastLoop() bool { return false }

func fastLoop(_, _ []byte, d, s int) (nextD, nextS int) { return d, s }
