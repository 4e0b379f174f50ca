package operator

import (
	"regexp"
	"testing"
)

func TestInitTakesTheManualsExample(t *testing.T) {
	t.Parallel()
	example := regexp.MustCompile("(?s)```yaml\n(mcc:.*?)```").FindStringSubmatch(read(t, "../../docs/guides/deploy.md"))
	if example == nil {
		t.Fatal("docs/guides/deploy.md has no example of a federation file")
	}
	newSite(t).ok("init", "--from", write(t, example[1]))
}
