// Package known marks the tests that show open bugs. Each bug has a row in docs/known-issues.md.
package known

import "testing"

// Bug ends a test that is expected to fail on every run. wrong says how the bug showed.
// If it did not show the test fails, so that the fix replaces this call with an assertion.
func Bug(t testing.TB, number int, wrong error) {
	t.Helper()
	if wrong == nil {
		t.Fatalf("known bug %d no longer shows: assert the right result, and take the bug out of docs/known-issues.md", number)
	}
	t.Skipf("known bug %d shows: %v", number, wrong)
}

// BugByChance is Bug for a test whose result depends on the machine or on timing. It never fails the test.
func BugByChance(t testing.TB, number int, wrong error) {
	t.Helper()
	if wrong != nil {
		Bug(t, number, wrong)
	}
	t.Logf("known bug %d did not show this time", number)
}
