package console_test

import (
	"fmt"
	"strings"
	"testing"

	"baton/internal/operator/api/access"
)

func TestAnUnansweredTopUpOutlastsSigningOut(t *testing.T) {
	t.Parallel()
	f := startFake(t, 2, nil)
	b := f.open(t, access.Admin)
	b.Type("#search", "001010000000007")
	b.Shows("#facts", "001010000000007")
	f.with(func() { f.homeDown = true })
	b.Type("#megabytes", "20\r")
	b.Shows("#outcome", "did not answer")
	b.Click("#sign-out")
	b.Type("#token", "")
	b.Shows("#strays", "1 top-up.")
	if page := b.Eval("document.body.textContent"); strings.Contains(page, "001010000000007") || strings.Contains(page, "20 MB") {
		t.Errorf("with no token, the page has %s", page)
	}

	f.with(func() { f.homeDown = false })
	b.Type("#token", f.token(t, access.Admin)+"\r")
	b.Shows("#strays button", "Send")
	f.hasBalance(t, 7, 5e6)
	b.Click("#strays button")
	b.Shows("#elsewhere", "001010000000007: Added 20 MB")
	b.Has("#strays li", 0)
	f.hasBalance(t, 7, 25e6)
}

func TestADoubleClickOpensTheSubscriberUnderIt(t *testing.T) {
	t.Parallel()
	b := startFake(t, 2, nil).open(t, access.Admin)
	for row := 5; row <= 8; row++ {
		b.Type("#search", "00101000000002")
		b.Has("#found tr", 10)
		b.DoubleClick(fmt.Sprintf("#found tr:nth-child(%d) button", row))
		b.Shows("#facts", fmt.Sprint("00101000000002", row-1))
	}
}

func TestAnAmountIsAddedAsTypedAndToWhomItWasTypedFor(t *testing.T) {
	t.Parallel()
	f := startFake(t, 2, nil)
	b := f.open(t, access.Admin)
	b.Click("#found button")
	for _, amount := range []string{"1,5", "1.000", "1 5", "1e3"} {
		b.Eval(`document.getElementById("outcome").textContent = ""`)
		b.Type("#megabytes", amount+"\r")
		b.Shows("#outcome", "whole megabytes")
	}
	f.hasBalance(t, 0, 5e6)
	b.Click("#found tr:nth-child(2) button")
	b.Until("`<${document.getElementById('megabytes').value}>`", "<>")
}
