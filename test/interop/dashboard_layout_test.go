//go:build interop

package interop

import (
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

// holdAnswers keeps back the answers to the requests that match `held`, until letThrough is called.
const holdAnswers = `{
	const real = fetch;
	let open, gate;
	window.hold = (pattern) => { window.held = pattern; gate = new Promise((resolve) => { open = resolve; }); };
	window.letThrough = () => open();
	window.fetch = async (url, options) => {
		if (held.test(url.pathname)) await gate;
		return real(url, { ...options, signal: undefined });
	};
	hold(/(?<!\/admin\/cluster)$/);
}`

// places says where on the screen the elements are.
func (p *page) places(selector string) [][]float64 {
	p.t.Helper()
	return evaluate[[][]float64](p, `[...document.querySelectorAll(%q)].map((e) => e.getBoundingClientRect()).map((box) => [box.x, box.y])`, selector)
}

func TestDashboardMovesNoButtonAsAnswersCome(t *testing.T) {
	r := startSmallRelay(t)
	did := r.signUp(t, "author")
	r.Do(t, "hosts", "add", r.host.Name)
	r.AwaitCursor(t, r.host.URL, 1)
	r.Do(t, "accounts", "takedown", did)
	p := newPage(t)
	p.beforeEachLoad(holdAnswers)
	p.open(r.Node)
	const buttons = "h2 > button"
	p.find("main [data-action=takeDown]")
	aimedAt := p.places(buttons)
	requireStill := func(selector, when string) {
		t.Helper()
		for i, place := range p.places(selector) {
			require.InDeltaSlice(t, aimedAt[i], place, 1, when)
		}
	}

	p.do(chromedp.Evaluate[chromedp.Void](`letThrough()`))
	p.await("#takedowns", did)
	p.await("#hosts", r.host.Name)
	p.await("#bans", "No domain")
	requireStill(buttons, "after the first answers")
	r.Do(t, "hosts", "add", harness.NewHost(t).Name)
	p.await("#hosts-note", "2, busiest")
	requireStill(buttons, "after a table has grown")

	p.do(chromedp.Evaluate[chromedp.Void](`hold(/hosts$/)`))
	p.click("h2 [data-action=limit]")
	p.fill("#action [name=subject]", r.host.Name)
	const form = "#action input, #action button"
	aimedAt = p.places(form)
	p.do(chromedp.Evaluate[chromedp.Void](`letThrough()`))
	p.await("#action-present", "Now, accounts")
	requireStill(form, "after a form has learnt the present limits")
	p.click("#action-cancel")

	aimedAt = p.places(buttons)
	r.Kill()
	p.await("#problems", "This node does not answer.")
	requireStill(buttons, "after a problem has appeared")
	p.screenshot("problem")
}
