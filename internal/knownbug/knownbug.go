// Package knownbug marks a test as expected to fail, for a bug that README.md lists, or a limit that
// docs/internals/faults.md does.
package knownbug

import "testing"

// Open ends a test of the open bug called name. The test sets its case up as any other does, so a broken setup still
// fails it, and hands over how the system broke its promise. If broken is nil the bug is gone, and the test fails.
func Open(t testing.TB, name string, broken error) {
	t.Helper()
	if broken == nil {
		t.Errorf("the known bug %s is gone: assert the right behaviour here, and remove its row from README.md", name)
		return
	}
	t.Logf("expected failure, the known bug %s: %v", name, broken)
}

// Limit is Open for a case that the promises allow, or that lies outside their fault model. It keeps the manual true.
func Limit(t testing.TB, name string, effect error) {
	t.Helper()
	if effect == nil {
		t.Errorf("the limit %s is gone: assert the better behaviour here, and remove it from docs/internals/faults.md", name)
		return
	}
	t.Logf("as documented, the limit %s: %v", name, effect)
}
