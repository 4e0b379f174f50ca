package console_test

import (
	"testing"

	"baton/internal/operator/api/access"
)

// Bug 1510. A browser takes the focus from an inert field only when it next draws, so a second key can reach it before.
func TestTwoQuickEntersSendOneText(t *testing.T) {
	b := startFake(t, 2, nil).open(t, access.Admin)
	b.Click("#found button")
	b.Shows("#facts", "00101")
	posts := b.Eval(`(() => {
		let posts = 0;
		const fetchOthers = fetch;
		fetch = (url, ...rest) => String(url).endsWith("/texts") ? new Promise(() => posts++) : fetchOthers(url, ...rest);
		document.getElementById("text-from").append(new Option("123"));
		document.getElementById("text").value = "hello";
		document.getElementById("text-form").requestSubmit();
		document.getElementById("text-form").requestSubmit();
		return posts;
	})()`)
	if posts != "1" {
		t.Errorf("the page sent the text %s times", posts)
	}
}
