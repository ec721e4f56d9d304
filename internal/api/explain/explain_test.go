package explain

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
)

func TestFirstObstacleIsNamed(t *testing.T) {
	const name = "pds.example.com"
	now := time.Unix(1_800_000_000, 0)
	type world struct {
		*model.Account
		Evidence
	}
	for _, c := range []struct {
		flowing bool
		says    string
		change  func(*world)
	}{
		{true, "in step", func(*world) {}},
		{true, "first valid commit", func(w *world) { w.Head = model.Head{} }},
		{true, "catching up", func(w *world) { w.Host.Report.Behind = true }},
		{true, "--accounts 0", func(w *world) { w.Host.Accounts, w.Host.Held, w.Host.Limits.Accounts = 2, 1, 1 }},
		{false, "--rate 0", func(w *world) { w.Host.Report.Throttle, w.Host.Limits.EventsPerSecond = model.ThrottleRate, 1 }},
		{true, "bad signature (now)", func(w *world) {
			w.Host.Report.LastRefusal = model.Refusal{At: now, DID: w.DID, Reason: "bad signature"}
		}},
		{false, "accounts restore", func(w *world) { w.TakenDown, w.Host.Banned = true, true }},
		{false, "accepted no event", func(w *world) { w.Identity = model.Identity{} }},
		{false, "no usable host", func(w *world) { w.Identity, w.Resolved = model.Identity{}, now }},
		{false, "domains unban example.com", func(w *world) { w.Host.Banned, w.Policy.BannedDomains = true, []string{"example.com"} }},
		{false, "hosts unban " + name, func(w *world) { w.Host.Banned, w.Policy.BannedDomains = true, []string{"ample.com"} }},
		{false, "closed to new hosts", func(w *world) { w.Host, w.Policy.CrawlClosed = nil, true }},
		{false, "feed is halted", func(w *world) { w.HeartbeatReply.Halted = true }},
		{false, "offline: timed out. It is dialled again 5 minutes from now", func(w *world) {
			w.Host.Report, w.Mark = model.HostReport{Problem: "timed out", NextDial: now.Add(5 * time.Minute)}, 1
		}},
		{false, "is fetching the repository", func(w *world) { w.Mark, w.Parked, w.Repair = 1, 2, &wire.Repair{Stage: "fetching the repository"} }},
		{false, "account is deactivated", func(w *world) { w.HostStatus = model.Status{Inactive: true, Reason: "deactivated"} }},
		{false, "not relayed: refused an event: bad signature", func(w *world) { w.Refused, w.Trouble = true, "refused an event: bad signature" }},
		{false, "not relayed: bad signature", func(w *world) {
			w.Host.Report.LastMismatch = model.Refusal{At: now, DID: w.DID, Reason: "bad signature", Rev: 2}
		}},
		{true, "in step", func(w *world) { w.Host.Report.LastMismatch = model.Refusal{At: now, DID: w.DID, Rev: 1} }},
		{false, "came from other.test, and the directory names " + name, func(w *world) {
			w.Mismatches = control.Mismatches{Accounts: 1, Newest: model.Refusal{Rev: 2}, From: "other.test"}
		}},
		{false, "too few stores", func(w *world) {
			w.View = &model.View{SyncCopies: 1, Nodes: []model.Node{{Roles: model.AllRoles, Full: true}}}
		}},
		{false, "could not be read: broken frame", func(w *world) { w.Host.Report.LastRefusal = model.Refusal{At: now, Reason: "broken frame"} }},
		{false, "were all refused: too old", func(w *world) {
			w.Host.Report.RefusedInARow, w.Host.Report.LastRefusal = 5, model.Refusal{DID: w.DID, Reason: "too old"}
		}},
		{true, "Nothing holds the account back. The last 5 events of pds.example.com were all refused: too old", func(w *world) {
			w.Host.Report.RefusedInARow, w.Host.Report.LastRefusal = 5, model.Refusal{DID: "did:plc:b", Reason: "too old"}
		}},
		{false, "hosts restore " + name, func(w *world) { w.TakenDown, w.WithHost = true, true }},
		{false, "its share of the stores' room. Its events come late, in order. Add room", func(w *world) { w.Host.Report.Throttle = model.ThrottleQuota }},
		{false, "until its host has given its status", func(w *world) { w.StatusUnknown, w.Mark = true, 1 }},
		{false, "that it is desynchronized", func(w *world) { w.Stalled, w.Mark = now, 1 }},
		{false, "higher rev", func(w *world) { w.Rewound = true }},
	} {
		w := world{
			&model.Account{DID: "did:plc:a", Identity: model.Identity{Host: name}, Head: model.Head{Rev: 1}},
			Evidence{Now: now, HostName: name, View: new(model.View), Host: &control.HostInfo{
				Host: model.Host{Name: name, Node: 1}, Report: model.HostReport{Connected: true},
			}},
		}
		c.change(&w)
		got := Account(w.Account, w.Evidence)
		require.Contains(t, fmt.Sprint(got), c.says)
		require.Equal(t, c.flowing, got.Flowing, c.says)
		require.Equal(t, w.Host != nil && w.Host.Report.Throttle != 0, got.Delayed, c.says)
	}
}

func TestAnAccountThatIsOnlyLateIsSaidToBe(t *testing.T) {
	const name = "pds.example.com"
	e := Evidence{Now: time.Unix(1_800_000_000, 0), HostName: name, View: new(model.View), Host: &control.HostInfo{
		Host: model.Host{Name: name, Node: 1}, Report: model.HostReport{Connected: true},
	}}
	a := model.Account{DID: "did:plc:a", Identity: model.Identity{Host: name}, Head: model.Head{Rev: 1}}
	e.HostRev = atptest.RevAt(e.Now.Add(-time.Minute))
	got := Account(&a, e)
	require.True(t, got.Delayed)
	require.Contains(t, got.State, "that the relay lacks")

	a.Refused, a.Trouble, a.Mark = true, "refused an event: the account is taken down", 1
	require.Equal(t, "The account wrote while it was taken down.", Account(&a, e).State)
}
