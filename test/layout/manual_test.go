package layout

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// operatorsWords bounds what an operator must read: the tutorial and all the guides.
const operatorsWords = 15_000

// manualsWords bounds all of docs/.
const manualsWords = 50_000

var (
	repository = os.DirFS("../..")
	link       = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`) // within the repository, since it has no colon
	heading    = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInSlug  = regexp.MustCompile(`[^\pL\d _-]`)
)

func pages(t *testing.T, patterns ...string) (names []string) {
	t.Helper()
	for _, pattern := range patterns {
		matches, err := fs.Glob(repository, pattern)
		if err != nil || len(matches) == 0 {
			t.Fatalf("no page matches %s: %v", pattern, err)
		}
		names = append(names, matches...)
	}
	return names
}

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

func wordsIn(t *testing.T, patterns ...string) (words int) {
	t.Helper()
	for _, page := range pages(t, patterns...) {
		words += len(strings.Fields(read(t, page)))
	}
	return words
}

func TestTheTutorialAndTheGuidesAreShort(t *testing.T) {
	if words := wordsIn(t, "docs/tutorial.md", "docs/guides/*.md"); words > operatorsWords {
		t.Errorf("they have %d words, and may have %d; move details to docs/reference, or simplify a procedure", words, operatorsWords)
	}
}

func TestTheManualIsShort(t *testing.T) {
	if words := wordsIn(t, "docs/*.md", "docs/*/*.md"); words > manualsWords {
		t.Errorf("it has %d words, and may have %d; drop a topic, and not the words that make a sentence clear", words, manualsWords)
	}
}

func TestTheIndexListsEveryPage(t *testing.T) {
	index := read(t, "docs/README.md")
	for _, page := range pages(t, "docs/[a-z]*.md", "docs/*/*.md") {
		if !strings.Contains(index, "("+strings.TrimPrefix(page, "docs/")+")") {
			t.Errorf("docs/README.md has no link to %s", page)
		}
	}
}

func TestEveryLinkInTheManualLeadsSomewhere(t *testing.T) {
	for _, page := range pages(t, "*.md", "docs/*.md", "docs/*/*.md", "spec/*.md") {
		for _, match := range link.FindAllStringSubmatch(read(t, page), -1) {
			target, section := page, match[2]
			if match[1] != "" {
				target = path.Join(path.Dir(page), match[1])
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s: %v", page, err)
			} else if section != "" && !slices.Contains(slugs(read(t, target)), section) {
				t.Errorf("%s: %s has no section #%s", page, target, section)
			}
		}
	}
}

// slugs returns the names by which links refer to a page's headings.
func slugs(text string) (all []string) {
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		all = append(all, strings.ReplaceAll(notInSlug.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return all
}
