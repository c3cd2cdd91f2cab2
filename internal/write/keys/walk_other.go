//go:build !amd64

package keys

func canWalkFast(int) bool { return false }

func walkFast(*Walker, int, int) int { panic("keys: no vector code for this processor") }
