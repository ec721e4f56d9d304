//go:build interop

package interop

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// page is a tab of a real browser, which is worked with the mouse and the keyboard.
type page struct {
	t   *testing.T
	ctx context.Context
}

func newPage(t *testing.T) *page {
	cmd := chromium(t)
	options := []chromedp.ExecAllocatorOption{chromedp.ExecPath(cmd.Path), chromedp.Env(cmd.Env...)}
	for _, arg := range cmd.Args[1:] {
		if name, value, hasValue := strings.Cut(strings.TrimPrefix(arg, "--"), "="); hasValue {
			options = append(options, chromedp.Flag(name, value))
		} else {
			options = append(options, chromedp.Flag(name, true))
		}
	}
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	require.NoError(t, chromedp.Do(ctx, chromedp.EmulateViewport(1280, 800)))
	return &page{t, ctx}
}

func openDashboard(t *testing.T, n *harness.Node) *page {
	p := newPage(t)
	p.open(n)
	return p
}

func (p *page) beforeEachLoad(script string) {
	_, err := chromedp.Call(p.ctx, cdppage.AddScriptToEvaluateOnNewDocument, cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: script})
	require.NoError(p.t, err)
}

func (p *page) open(n *harness.Node) {
	p.do(chromedp.Navigate((&url.URL{Scheme: "http", User: url.UserPassword("admin", n.Password), Host: n.Listen, Path: "/admin/"}).String()))
	p.await("#figures", "Accounts")
}

func (p *page) do(steps ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, harness.Patience)
	defer cancel()
	require.NoError(p.t, chromedp.Do(ctx, steps...))
}

func evaluate[T any](p *page, format string, args ...any) T {
	p.t.Helper()
	value, err := chromedp.Run(p.ctx, chromedp.Evaluate[T](fmt.Sprintf(format, args...)))
	require.NoError(p.t, err)
	return value
}

func (p *page) text(selector string) string {
	p.t.Helper()
	return evaluate[string](p, `[...document.querySelectorAll(%q)].map((e) => e.innerText).join('\n')`, selector)
}

// await waits until the elements show each text.
func (p *page) await(selector string, texts ...string) {
	p.t.Helper()
	for _, text := range texts {
		harness.Await(p.t, func() error {
			if shown := p.text(selector); !strings.Contains(shown, text) {
				return fmt.Errorf("%s shows %q, and not %q", selector, shown, text)
			}
			return nil
		})
	}
}

// find scrolls to an element, and returns its middle.
func (p *page) find(selector string) (x, y float64) {
	p.t.Helper()
	var point []float64
	harness.Await(p.t, func() error {
		point = evaluate[[]float64](p, `[...document.querySelectorAll(%q)].slice(0, 1).flatMap((e) => {
			e.scrollIntoView({block: 'center'});
			const box = e.getBoundingClientRect();
			return [box.x + box.width / 2, box.y + box.height / 2];
		})`, selector)
		if len(point) == 0 {
			return fmt.Errorf("there is no %s", selector)
		}
		return nil
	})
	return point[0], point[1]
}

func (p *page) click(selector string) {
	p.t.Helper()
	p.do(chromedp.MouseClickXY(p.find(selector)))
}

// fill replaces what a field holds.
func (p *page) fill(selector, text string) {
	p.t.Helper()
	p.click(selector)
	p.do(chromedp.Evaluate[chromedp.Void](`document.activeElement.select()`), chromedp.KeyEvent("\b"+text))
}

// act clicks an action's button, fills the form with pairs of a name and a text, and submits it.
func (p *page) act(button string, fields ...string) {
	p.t.Helper()
	p.click(button)
	p.submit(fields...)
}

func (p *page) submit(fields ...string) {
	p.t.Helper()
	for i := 0; i < len(fields); i += 2 {
		p.fill("#action[open] [name="+fields[i]+"]", fields[i+1])
	}
	p.click("#action[open] #action-submit")
}

func (p *page) explain(subject string) {
	p.t.Helper()
	p.fill("#subject", subject+"\r")
	p.await("#explanation[open]", subject)
}

// awaitExplanation asks again until the explanation has each text.
func (p *page) awaitExplanation(subject string, texts ...string) {
	p.t.Helper()
	harness.Await(p.t, func() error {
		p.do(chromedp.Evaluate[chromedp.Void](`document.querySelector('#explanation').close()`))
		p.explain(subject)
		shown := p.text("#explanation[open]")
		for _, text := range texts {
			if !strings.Contains(shown, text) {
				return fmt.Errorf("the explanation is %q, without %q", shown, text)
			}
		}
		return nil
	})
}

// screenshot saves the whole page in the folder that SCREENSHOTS names, if it names one.
func (p *page) screenshot(name string) {
	if folder := os.Getenv("SCREENSHOTS"); folder != "" {
		image, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
		require.NoError(p.t, err)
		require.NoError(p.t, os.WriteFile(filepath.Join(folder, p.t.Name()+"-"+name+".png"), image, 0o600))
	}
}
