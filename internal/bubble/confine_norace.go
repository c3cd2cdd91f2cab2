//go:build !race

package bubble

func confine() (release func()) { return func() {} }
