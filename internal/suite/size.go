package suite

import (
	"flag"
	"os"
	"runtime"
	"strconv"
	"testing"
)

const fullVariable = "TIDEMARK_FULL"

// IsFull reports whether TIDEMARK_FULL is set, as it is in CI. Without it, the suite must pass on four cores in 15 minutes.
func IsFull() bool { return os.Getenv(fullVariable) != "" }

// Large skips a test that needs many cores or minutes, unless the suite is full.
func Large(t testing.TB) {
	t.Helper()
	if !IsFull() {
		t.Skip("needs a large machine; set " + fullVariable + "=1")
	}
}

// Size returns how much a test does, such as its number of seeds: small by default, and full in the full suite.
func Size[T any](small, full T) T {
	if IsFull() {
		return full
	}
	return small
}

// MostlyWaits is for the TestMain of a package whose parallel tests wait on the real clock. By default only one for each
// core would run, and a small machine would idle.
func MostlyWaits() {
	if err := flag.Set("test.parallel", strconv.Itoa(max(16, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
}
