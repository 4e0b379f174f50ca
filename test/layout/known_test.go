package layout

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

var (
	testName  = regexp.MustCompile(`\bTest[A-Z]\w+`)
	marksABug = regexp.MustCompile(`(known\.Bug|showBug|showBugWithin)\(t, \d`)
)

func TestTheKnownIssuesNameEveryTestThatIsExpectedToFailAndNoOther(t *testing.T) {
	tree := os.DirFS("../..")
	readme, err := fs.ReadFile(tree, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	listed := map[string]bool{}
	for _, name := range testName.FindAllString(string(readme), -1) {
		listed[name] = true
	}
	err = fs.WalkDir(tree, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(tree, path)
		for _, function := range strings.Split(string(text), "\nfunc ") {
			if name, _, _ := strings.Cut(function, "("); strings.HasPrefix(name, "Test") && marksABug.MatchString(function) {
				if !listed[name] {
					t.Errorf("the README lacks %s, of %s", name, path)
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
		t.Errorf("the README names %s, which marks no bug", name)
	}
}
