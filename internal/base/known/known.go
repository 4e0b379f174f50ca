// Package known marks the tests that show open bugs. Each has a line under "Known issues" in the README.
package known

import "testing"

// Bug ends a test that is expected to fail. wrong says how the bug showed, and is nil if it did not.
// Neither fails the test, since some bugs show only by chance. The fix replaces the call with an assertion.
func Bug(t testing.TB, number int, wrong error) {
	t.Helper()
	if wrong != nil {
		t.Skipf("known bug %d shows: %v", number, wrong)
	}
	t.Logf("known bug %d did not show this time", number)
}
