//go:build interop

package interop

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/test/harness"
)

func TestDashboardAuditsAModeratorAndOffersOnlyWhatARoleMay(t *testing.T) {
	r := startSmallRelay(t)
	open := func(name, role string) *page {
		holder := *r.Node
		holder.Password = regexp.MustCompile(`dwo_\w+`).FindString(r.Do(t, "tokens", "add", name, "--role", role))
		harness.Await(t, func() error { _, err := holder.Cluster(t.Context()); return err })
		p := openDashboard(t, &holder)
		p.await("#operator", name+" ("+role+")")
		return p
	}
	offered := func(p *page, action string) bool {
		return evaluate[bool](p, `document.querySelector('[data-action=%s]').checkVisibility()`, action)
	}

	moderator := open("alice", "moderator")
	require.False(t, offered(moderator, "redact"))
	moderator.act("[data-action=banDomain]", "subject", "spam.example.com", "reason", "<b>case 41</b>")
	moderator.await("#audit", "alice", "subs/banDomain", "spam.example.com", "<b>case 41</b>")
	moderator.act("#bans [data-action=unbanDomain]")
	moderator.await("#audit tbody tr:first-child", "subs/unbanDomain")
	require.NotContains(t, moderator.text("#audit tbody tr:first-child"), "case 41")

	viewer := open("bob", "viewer")
	require.False(t, offered(viewer, "banDomain"))
	viewer.fill("#acted", "token bob")
	viewer.await("#audit tbody tr:last-child", "tokens/add", "token bob", "role=viewer")
	viewer.screenshot("audit")
}
