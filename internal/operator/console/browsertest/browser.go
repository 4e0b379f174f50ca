// Package browsertest drives headless Chromium for the tests of Baton's pages.
package browsertest

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/cdproto"
	"github.com/chromedp/cdproto/cdp"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/cdproto/target"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// Hostile is text that would run a script or add an element if a page took it for markup.
const Hostile = `"'></title></text></td><img id=injected src=x onerror="document.title='injected'">&amp;`

const patience = 30 * time.Second

// Browser is one tab. Each of its methods fails the test if it cannot do its job.
type Browser struct {
	t   *testing.T
	ctx context.Context

	mu     sync.Mutex
	errors []string
}

// Open starts a browser, or skips the test if Chromium is not installed.
func Open(t *testing.T, url string) *Browser {
	t.Helper()
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on the PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("no-sandbox", os.Geteuid() == 0)) // Chromium does not start as root with it
	allocator, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(allocator)
	t.Cleanup(closeTab)
	b := &Browser{t: t, ctx: ctx}
	messages := chromedp.Console(ctx)
	go func() {
		for m, err := range messages {
			if err != nil {
				return
			}
			b.mu.Lock()
			b.errors = append(b.errors, m.Text)
			b.mu.Unlock()
		}
	}()
	b.do(chromedp.EmulateViewport(1440, 900), chromedp.Navigate(url))
	return b
}

func (b *Browser) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	run(b, chromedp.Steps(steps...))
}

func run[T any](b *Browser, action chromedp.Action[T]) T {
	b.t.Helper()
	result, err := try(b, action)
	if err != nil {
		b.t.Fatal(err)
	}
	return result
}

func try[T any](b *Browser, action chromedp.Action[T]) (T, error) {
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	return chromedp.Run(ctx, action)
}

// Click clicks the first element that the selector finds, once it is visible.
func (b *Browser) Click(selector string) {
	b.t.Helper()
	b.do(chromedp.Click(chromedp.CSS(selector)))
}

// ClickToNewTab clicks an element, and returns the tab that it opens.
func (b *Browser) ClickToNewTab(selector string) *Browser {
	b.t.Helper()
	waiting, cancel := context.WithTimeout(b.ctx, 2*patience)
	defer cancel()
	opened := chromedp.WaitNewTarget(waiting, func(*target.Info) bool { return true })
	b.Click(selector)
	select {
	case id := <-opened:
		ctx, closeTab := chromedp.NewContext(b.ctx, chromedp.WithTargetID(id))
		b.t.Cleanup(closeTab)
		if _, err := chromedp.Run(ctx, chromedp.EmulateViewport(1440, 900)); err != nil { // the first run's context is the tab's life
			b.t.Fatal(err)
		}
		return &Browser{t: b.t, ctx: ctx}
	case <-waiting.Done():
		b.t.Fatal("no tab has opened")
		return nil
	}
}

// Resize gives the tab another size, in CSS pixels.
func (b *Browser) Resize(width, height int64) {
	b.t.Helper()
	b.do(chromedp.EmulateViewport(width, height))
}

// Go opens an address in the tab.
func (b *Browser) Go(url string) {
	b.t.Helper()
	b.do(chromedp.Navigate(url))
}

// ClickAgain is the second click of a double click, however long after the first.
func (b *Browser) ClickAgain(selector string) {
	b.t.Helper()
	x, y := b.middle(selector)
	b.do(chromedp.MouseClickXY(x, y, chromedp.ClickCount(2)))
}

// DoubleClick clicks twice where an element is, whatever the first click moves there.
func (b *Browser) DoubleClick(selector string) {
	b.t.Helper()
	b.Eval(fmt.Sprintf("document.querySelector(%q).scrollIntoView({block: 'nearest'})", selector))
	x, y := b.middle(selector)
	b.do(chromedp.MouseClickXY(x, y), chromedp.MouseClickXY(x, y, chromedp.ClickCount(2)))
}

func (b *Browser) middle(selector string) (x, y float64) {
	b.t.Helper()
	middle := b.Eval(fmt.Sprintf("(r => `${r.x + r.width/2} ${r.y + r.height/2}`)(document.querySelector(%q).getBoundingClientRect())", selector))
	if _, err := fmt.Sscan(middle, &x, &y); err != nil {
		b.t.Fatal(err)
	}
	return x, y
}

// Type replaces a field's text, key by key.
func (b *Browser) Type(selector, text string) {
	b.t.Helper()
	b.do(chromedp.WaitVisible(chromedp.CSS(selector)))
	b.Eval(fmt.Sprintf("(e => { e.value = ''; e.focus() })(document.querySelector(%q))", selector))
	for _, key := range text {
		b.Press(key, false)
	}
}

// Press presses a key, or lets a held one repeat. As from a keyboard, its character comes with
// the key's going down, so a page that cancels that event gets no character.
func (b *Browser) Press(key rune, repeat bool) {
	b.t.Helper()
	events := kb.Encode(key)
	down, up := events[0], events[len(events)-1]
	if len(events) == 3 {
		down.Text, down.UnmodifiedText = events[1].Text, events[1].UnmodifiedText
	}
	down.AutoRepeat = &repeat
	b.do(chromedp.Func(func(ctx context.Context, t *chromedp.Target) error {
		_, downErr := cdp.Call(ctx, t, input.DispatchKeyEvent, *down)
		_, upErr := cdp.Call(ctx, t, input.DispatchKeyEvent, *up)
		return errors.Join(downErr, upErr)
	}))
}

// Eval returns the value of a JavaScript expression, as a string.
func (b *Browser) Eval(expression string) string {
	b.t.Helper()
	return run(b, evaluate(expression))
}

func evaluate(expression string) chromedp.Action[string] {
	return chromedp.Evaluate[string]("String(" + expression + ")")
}

// Until waits for the value of an expression to contain some text. The page may reload meanwhile, which fails the evaluation under way.
func (b *Browser) Until(expression, want string) {
	b.t.Helper()
	deadline := time.Now().Add(patience)
	for {
		got, err := try(b, evaluate(expression))
		if err == nil && strings.Contains(got, want) {
			return
		}
		if _, ofBrowser := errors.AsType[*cdproto.Error](err); err != nil && !ofBrowser { // a script's exception is of another type
			b.t.Fatal(err)
		}
		if time.Now().After(deadline) {
			b.t.Fatalf("%s is %q (error: %v), want %q in it; the page logged %q", expression, got, err, want, b.Logged())
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// Shows waits for some text in a visible element that the selector finds.
func (b *Browser) Shows(selector, want string) {
	b.t.Helper()
	b.Until(fmt.Sprintf("[...document.querySelectorAll(%q)].filter(e => e.checkVisibility()).map(e => e.textContent).join('|')", selector), want)
}

// Has waits for the selector to find exactly n elements.
func (b *Browser) Has(selector string, n int) {
	b.t.Helper()
	b.Until(fmt.Sprintf("`<${document.querySelectorAll(%q).length}>`", selector), fmt.Sprintf("<%d>", n))
}

// Logged returns what the page has logged: exceptions, failed requests and refusals of its policy.
func (b *Browser) Logged() []string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.errors
}

// CheckClean fails the test if the page logged anything, took Hostile for
// markup, asked another origin for something, or is wider than its window.
// It leaves a screenshot among the test's artifacts (go test -artifacts).
func (b *Browser) CheckClean() {
	b.t.Helper()
	if err := os.WriteFile(filepath.Join(b.t.ArtifactDir(), "page.png"), run(b, chromedp.FullScreenshot(100)), 0o644); err != nil {
		b.t.Fatal(err)
	}
	if logged := b.Logged(); len(logged) > 0 {
		b.t.Errorf("the page logged %q", logged)
	}
	for what, expression := range map[string]string{
		"took text for markup":     `document.title === "injected" || document.getElementById("injected") !== null`,
		"asked another origin":     `performance.getEntriesByType("resource").some(r => new URL(r.name).origin !== location.origin)`,
		"is wider than its window": `document.documentElement.scrollWidth > innerWidth`,
	} {
		if b.Eval(expression) != "false" {
			b.t.Error("the page", what)
		}
	}
}
