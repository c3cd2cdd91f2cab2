// Package bubble runs tests on the simulated clock of testing/synctest.
package bubble

import (
	"testing"
	"testing/synctest"
)

// Test is synctest.Test, made safe for the race detector.
func Test(t *testing.T, f func(*testing.T)) {
	t.Helper()
	defer confine()()
	synctest.Test(t, f) //nolint:forbidigo // this is the one place
}
