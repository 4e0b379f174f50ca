package layout

import (
	"io/fs"
	"regexp"
	"strings"
	"testing"
)

var (
	testName  = regexp.MustCompile(`\bTest[A-Z]\w+`)
	marksABug = regexp.MustCompile(`(known\.Bug|known\.BugByChance|showBug|showBugWithin|showViolation)\(t, \d`)
)

func TestTheKnownIssuesNameEveryTestThatIsExpectedToFailAndNoOther(t *testing.T) {
	listed := map[string]bool{}
	for _, name := range testName.FindAllString(read(t, "docs/known-issues.md"), -1) {
		listed[name] = true
	}
	err := fs.WalkDir(repository, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(repository, path)
		for _, function := range strings.Split(string(text), "\nfunc ") {
			if name, _, _ := strings.Cut(function, "("); strings.HasPrefix(name, "Test") && marksABug.MatchString(function) {
				if !listed[name] {
					t.Errorf("docs/known-issues.md does not name %s, of %s", name, path)
				}
				delete(listed, name)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	for name := range listed {
		t.Errorf("docs/known-issues.md names %s, which marks no bug", name)
	}
}
